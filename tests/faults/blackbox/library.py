"""Calls a client library through a driver, whose protocol is in tests/cluster/client_driver.py."""

import itertools
import json
import os
import re
import selectors
import subprocess
from datetime import datetime
from typing import IO, Any, cast

from .connection import Callback
from .deployment import Deployment, Node
from .event_loop import EventLoop
from .history import Operation, get_time
from .protocols import Result

_CALL_TIMEOUT_MS = 3_600_000  # The library's own retry timeout ends a call first.
_CANCELLATION_TIMEOUT_MS = 5
_GO_ZERO_TIME = "0001-01-01T00:00:00Z"


def _normalize_fields(message: dict[str, Any]) -> dict[str, Any]:
    """Converts names and times to the forms of the HTTP API."""
    fields = {re.sub(r"[A-Z]", r"_\g<0>", name).lower(): value for name, value in message.items()}
    for name, value in fields.items():
        if name.endswith("_at") and value:
            fields[name] = (None if value == _GO_ZERO_TIME else
                            datetime.fromisoformat(value).strftime("%Y-%m-%dT%H:%M:%S.%fZ"))
    return fields


def _decode_result(kind: str, message: dict[str, Any]) -> Result:
    if error := message.get("error"):
        # The driver reports "other" for a call that was cancelled before it was sent.
        return {"unknown_outcome": "abandoned", "other": "not_sent"}.get(error, error), message
    if kind == "read":
        return "ok", message
    reply = {name: value for name, value in message.items() if value}
    status = reply.pop("status")
    if status == "granted" or (kind, status) == ("void", "voided"):
        return "ok", reply
    if kind != "claim" and ("seat" in reply or "position" in reply):
        return "ok", reply | {"status": status}
    return status, reply


class LibraryClient:
    """Confined to the thread of `loop`. An operation of kind event is a subscription."""

    def __init__(self, loop: EventLoop, deployment: Deployment, gateways: list[Node],
                 command: list[str]) -> None:
        self.pending: dict[int, tuple[Operation, Callback]] = {}
        self._subscriptions: dict[int, tuple[Operation, Callback]] = {}
        self._loop = loop
        self._ids = itertools.count(1)
        self._input = b""
        self._process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self._stdin = cast(IO[bytes], self._process.stdin).fileno()
        self._stdout = cast(IO[bytes], self._process.stdout).fileno()
        self._output = bytearray()
        os.set_blocking(self._stdin, False)
        loop.selector.register(self._stdout, selectors.EVENT_READ, self._read_messages)
        self._write_line({
            "gateways": [f"http{'s' if deployment.get_tls_context(gateway) else ''}://"
                         f"{gateway.host}:{gateway.http_port}" for gateway in gateways],
            "token": deployment.client_token, "ca": deployment.read_ca_certificate()})

    def start_call(self, operation: Operation, callback: Callback) -> None:
        """Calls `callback` once, or for a subscription with a new operation for each event."""
        call_id, is_subscription = next(self._ids), operation.kind == "event"
        operation.start = operation.earliest_end = get_time()
        (self._subscriptions if is_subscription else self.pending)[call_id] = (operation, callback)
        self._write_line({
            "id": call_id, "operation": "subscribe" if is_subscription else operation.kind,
            "sale": operation.sale, "key": operation.key, "quantity": operation.quantity,
            "expires_at": operation.expires_at or None,
            "timeout_ms": _CANCELLATION_TIMEOUT_MS if operation.disconnects else _CALL_TIMEOUT_MS})

    def stop_process(self) -> None:
        self._loop.selector.unregister(self._stdout)
        if self._output:
            self._loop.selector.unregister(self._stdin)
        with self._process:
            self._process.kill()
        for call_id in list(self.pending):
            self._complete_call(call_id, {"error": "unknown_outcome"})

    def _write_line(self, document: dict[str, Any]) -> None:
        if not self._output:
            self._loop.selector.register(self._stdin, selectors.EVENT_WRITE, self._write_output)
        self._output += json.dumps(document).encode() + b"\n"

    def _write_output(self, _events: int) -> None:
        del self._output[:os.write(self._stdin, self._output)]
        if not self._output:
            self._loop.selector.unregister(self._stdin)

    def _read_messages(self, _events: int) -> None:
        data = os.read(self._stdout, 1 << 20)
        if not data:
            raise RuntimeError(f"{self._process.args!r} exited with {self._process.wait()}")
        *lines, self._input = (self._input + data).split(b"\n")
        for call_id, message in map(json.loads, lines):
            if call_id in self.pending:
                self._complete_call(call_id, _normalize_fields(message))
            elif call_id:  # Id 0 reports the late seat of a cancelled claim.
                subscription, callback = self._subscriptions[call_id]
                callback(Operation("event", subscription.sale, protocol=subscription.protocol,
                                   start=subscription.start, end=get_time(), outcome="ok",
                                   reply=_normalize_fields(message)))

    def _complete_call(self, call_id: int, message: dict[str, Any]) -> None:
        operation, callback = self.pending.pop(call_id)
        operation.outcome, operation.reply = _decode_result(operation.kind, message)
        operation.end = get_time()
        callback(operation)
