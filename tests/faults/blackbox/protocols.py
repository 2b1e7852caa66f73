"""Client-side encoding and decoding of HTTP/1.1 and RESP2. Performs no I/O."""

import json
from typing import Any
from urllib.parse import quote

from .history import Operation

Result = tuple[str, dict[str, Any]]  # An operation's outcome and reply.

_HTTP_ROUTES = {
    "claim": ("POST", "/claims"), "read": ("GET", ""), "subscribe": ("GET", "/events"),
    "lookup": ("GET", "/claims/{key}"), "void": ("POST", "/claims/{key}/void"),
    "pause": ("POST", "/pause"), "resume": ("POST", "/resume"), "close": ("POST", "/close"),
    "page": ("GET", "/seats?after={after}&limit={limit}"), "edit": ("PATCH", ""),
    "confirm": ("POST", "/claims/{key}/confirm"), "release": ("POST", "/claims/{key}/release"),
}
_ADMIN_KINDS = ("void", "pause", "resume", "close", "page", "edit")
_HTTP_STATUS_BY_CODE = {
    "unknown_sale": 404, "no_seat": 404, "not_open": 409, "sold_out": 410, "closed": 410,
    "voided": 410, "key_reused": 422, "overloaded": 429, "unavailable": 503, "data_loss": 500,
    "invalid_state": 409, "confirmed": 409, "hold_mismatch": 409, "released": 410, "expired": 410,
    "memory_full": 507,
}
_RESP_OUTCOME_BY_PREFIX = {
    "TRYAGAIN": "unavailable", "OVERLOADED": "overloaded", "NOSALE": "unknown_sale",
    "NOTOPEN": "not_open", "CLOSED": "closed", "VOIDED": "voided", "KEYREUSED": "key_reused",
    "DATALOSS": "data_loss", "CONFIRMED": "confirmed", "HOLDMISMATCH": "hold_mismatch",
    "RELEASED": "released", "EXPIRED": "expired", "NOSEAT": "no_seat", "NOSEATFINAL": "no_seat",
    "OOM": "memory_full",
}


class IncompleteReply(Exception):
    """The buffer ends before the reply does."""


class RespError(str):
    """A RESP error reply, as opposed to a string reply."""


def _find_delimiter(buffer: bytes, delimiter: bytes, offset: int) -> int:
    index = buffer.find(delimiter, offset)
    if index < 0:
        raise IncompleteReply
    return index


def _format_head(method: str, path: str, token: str) -> str:
    return f"{method} {path} HTTP/1.1\r\nHost: tallytree\r\nAuthorization: Bearer {token}\r\n"


def _encode_message(head: str, body: str) -> bytes:
    return f"{head}Content-Length: {len(body)}\r\n\r\n{body}".encode()


def _decode_batch_element(outcome: dict[str, Any], number: int | None = None) -> Result:
    reply = dict(outcome)
    code = reply.pop("code")
    if number is None:
        lacks_retry_after = code in ("unavailable", "overloaded") and "retry_after_ms" not in reply
        return ("malformed" if lacks_retry_after or code not in _HTTP_STATUS_BY_CODE else code,
                reply)
    name = {"granted": "seat", "waitlisted": "position"}.get(code) or reply.pop("number")
    return "ok" if code == "granted" else code, reply | {name: number}


class HttpCodec:
    def __init__(self, client_token: str, admin_token: str) -> None:
        self._client_token = client_token
        self._admin_token = admin_token

    def encode_handshake(self) -> bytes:
        return b""

    def encode_request(self, operation: Operation) -> bytes:
        method, suffix = _HTTP_ROUTES[operation.kind]
        is_admin = operation.kind in _ADMIN_KINDS and not operation.is_client_void
        path = (f"/v1/sales/{operation.sale}"
                + suffix.format(key=quote(operation.key, safe=""), **operation.query)
                + "&gaps=true" * operation.query.get("gaps", 0))
        head = _format_head(method, path, self._admin_token if is_admin else self._client_token)
        body = ""
        if operation.kind == "claim":
            head += f"Idempotency-Key: {operation.key}\r\n"
            if operation.quantity != 1:
                head += "Content-Type: application/json\r\n"
                body = json.dumps({"quantity": operation.quantity})
        elif operation.kind == "edit":
            head += "Content-Type: application/json\r\n"
            body = json.dumps({"capacity": operation.quantity})
        elif operation.kind == "confirm":
            body = json.dumps({"expires_at": operation.expires_at})
        return _encode_message(head, body)

    def encode_batch(self, operations: list[Operation]) -> bytes:
        first = operations[0]
        body: dict[str, object] = {"keys": [operation.key for operation in operations]}
        if first.kind == "confirm":
            body["expires_at"] = [operation.expires_at for operation in operations]
        elif first.kind == "claim" and any(operation.quantity != 1 for operation in operations):
            body["quantities"] = [operation.quantity for operation in operations]
        path = f"/v1/sales/{first.sale}/batch/{first.kind}"
        return _encode_message(_format_head("POST", path, self._client_token), json.dumps(body))

    def decode_batch(self, first: Operation, buffer: bytes,
                     offset: int) -> tuple[list[Result], int]:
        (outcome, reply), end = self.decode_reply(first, buffer, offset)
        if outcome != "ok":
            return [(outcome, reply)] * first.batch_size, end
        return [_decode_batch_element(reply["outcomes"][index], *number)
                for index, *number in reply["results"]], end

    def decode_reply(self, operation: Operation, buffer: bytes, offset: int) -> tuple[Result, int]:
        """Returns the result at `offset` and the offset after it. Raises IncompleteReply."""
        body_offset = _find_delimiter(buffer, b"\r\n\r\n", offset) + 4
        head = buffer[offset:body_offset].lower()
        status = int(head[9:12])
        if operation.kind == "subscribe" and status == 200:
            _find_delimiter(buffer, b"event: sold_out", body_offset)
            return ("ok", {}), len(buffer)
        end = body_offset + int(head.split(b"\r\ncontent-length:")[1].split(b"\r\n")[0])
        if end > len(buffer):
            raise IncompleteReply
        reply = json.loads(buffer[body_offset:end])
        if status == 200:
            return ("ok", reply), end
        if status == 202:
            return ("waitlisted", reply), end
        code = reply.get("code")
        lacks_retry_after = status in (429, 503) and (
            b"\r\nretry-after:" not in head or "retry_after_ms" not in reply)
        if _HTTP_STATUS_BY_CODE.get(code) != status or lacks_retry_after:
            return ("malformed", reply), end
        return (code, {name: reply[name] for name in ("final", "detail") if name in reply}), end


def encode_resp_command(*arguments: object) -> bytes:
    fields = "".join(f"${len(text)}\r\n{text}\r\n" for text in map(str, arguments))
    return f"*{len(arguments)}\r\n{fields}".encode()


def decode_resp_value(buffer: bytes, offset: int) -> tuple[Any, int]:
    line_end = _find_delimiter(buffer, b"\r\n", offset)
    marker, line, offset = buffer[offset:offset + 1], buffer[offset + 1:line_end], line_end + 2
    if marker == b"+":
        return line.decode(), offset
    if marker == b"-":
        return RespError(line.decode()), offset
    number = int(line)
    if marker == b":":
        return number, offset
    if marker not in (b"$", b"*"):
        raise ValueError(f"unknown RESP2 type marker {marker!r}")
    if number < 0:
        return None, offset
    if marker == b"$":
        if offset + number + 2 > len(buffer):
            raise IncompleteReply
        return buffer[offset:offset + number].decode(), offset + number + 2
    elements = []
    for _ in range(number):
        element, offset = decode_resp_value(buffer, offset)
        elements.append(element)
    return elements, offset


def _decode_resp_result(operation: Operation, value: Any) -> Result:
    """An error is a bulk string in a batch, and an error reply otherwise."""
    if isinstance(value, RespError) or (operation.batch_size and isinstance(value, str)):
        prefix, _, detail = value.partition(" ")
        if prefix == "WAITLISTED":
            return "waitlisted", {"position": int(detail)}
        return (_RESP_OUTCOME_BY_PREFIX.get(prefix, "malformed"),
                {"detail": value, "final": prefix == "NOSEATFINAL"})
    if operation.kind == "subscribe":
        is_alarm = value == ["message", f"soldout:{operation.sale}", "sold_out"]
        return ("ok", {}) if is_alarm else ("malformed", {"value": value})
    if operation.kind != "claim":
        return "ok", dict(zip(value[::2], value[1::2]))
    if value is None:
        return "sold_out", {}
    return "ok", dict(zip(("seat", "quantity", "expires_at"),
                          (value, 1) if isinstance(value, int) else value))


class RespCodec:
    def __init__(self, client_token: str) -> None:
        self._client_token = client_token

    def encode_handshake(self) -> bytes:
        return encode_resp_command("AUTH", self._client_token)

    def encode_request(self, operation: Operation) -> bytes:
        if operation.kind == "read":
            return encode_resp_command("SALE.GET", operation.sale)
        if operation.kind == "subscribe":
            return encode_resp_command("SUBSCRIBE", f"soldout:{operation.sale}")
        return self._encode_command("SALE.", [operation])

    def encode_batch(self, operations: list[Operation]) -> bytes:
        return self._encode_command("SALE.M", operations)

    @staticmethod
    def _encode_command(prefix: str, operations: list[Operation]) -> bytes:
        first = operations[0]
        name, fields = prefix + first.kind.upper(), ["key"]
        if first.kind == "confirm":
            fields.append("expires_at")
        elif first.kind == "claim" and any(operation.quantity != 1 for operation in operations):
            name += "N"
            fields.append("quantity")
        return encode_resp_command(name, first.sale, *(
            getattr(operation, field) for operation in operations for field in fields))

    def decode_reply(self, operation: Operation, buffer: bytes, offset: int) -> tuple[Result, int]:
        """Returns the result at `offset` and the offset after it. Raises IncompleteReply."""
        value, offset = self._skip_acknowledgements(operation, buffer, offset)
        return _decode_resp_result(operation, value), offset

    def decode_batch(self, first: Operation, buffer: bytes,
                     offset: int) -> tuple[list[Result], int]:
        value, offset = self._skip_acknowledgements(first, buffer, offset)
        elements = [value] * first.batch_size if isinstance(value, RespError) else value
        return [_decode_resp_result(first, element) for element in elements], offset

    @staticmethod
    def _skip_acknowledgements(operation: Operation, buffer: bytes, offset: int) -> tuple[Any, int]:
        value, offset = decode_resp_value(buffer, offset)
        while value in ("OK", ["subscribe", f"soldout:{operation.sale}", 1]):
            value, offset = decode_resp_value(buffer, offset)
        return value, offset
