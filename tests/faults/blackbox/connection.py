"""One pipelined, non-blocking client connection that timestamps its operations."""

import secrets
import selectors
import socket
import ssl
import struct
from collections import deque
from collections.abc import Callable
from itertools import takewhile

from .deployment import Deployment, Node
from .event_loop import EventLoop
from .history import Operation, get_time
from .protocols import HttpCodec, IncompleteReply, RespCodec, Result

Callback = Callable[[Operation], object]
_WOULD_BLOCK = (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError)
_KEEPALIVE_SECONDS = 1
_READ_WRITE = selectors.EVENT_READ | selectors.EVENT_WRITE


class Connection:
    """Completes each operation exactly once. Confined to the thread of `loop`."""

    def __init__(self, loop: EventLoop, deployment: Deployment, gateway: Node,
                 protocol: str) -> None:
        self.is_closed = False
        self.pending: deque[tuple[Operation, Callback]] = deque()
        self._id = secrets.token_hex(8)
        self._loop = loop
        self._host = gateway.host
        self._codec: HttpCodec | RespCodec = (
            HttpCodec(deployment.client_token, deployment.admin_token) if protocol == "http"
            else RespCodec(deployment.client_token))
        self._tls_context = deployment.get_tls_context(gateway)
        self._input = b""
        self._output = bytearray(self._codec.encode_handshake())
        self._has_sent = False
        port = gateway.http_port if protocol == "http" else gateway.resp_port
        family, _, _, _, address = socket.getaddrinfo(gateway.host, port,
                                                      type=socket.SOCK_STREAM)[0]
        self._socket = socket.socket(family)
        self._socket.setblocking(False)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        # A host that loses power sends no RST, so an idle subscription would never reconnect.
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, _KEEPALIVE_SECONDS)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, _KEEPALIVE_SECONDS)
        self._socket.connect_ex(address)
        self._descriptor = self._socket.fileno()
        loop.selector.register(self._descriptor, _READ_WRITE, self._handle_events)

    def send_request(self, entries: list[tuple[Operation, Callback]]) -> None:
        """Sends one operation, or a batch of operations that have a nonzero `batch_size`."""
        operations, start = [operation for operation, _ in entries], get_time()
        for operation in operations:
            operation.start, operation.connection_id = start, self._id
            operation.batch_size = operation.batch_size and len(operations)
        self.pending += entries
        if not self._output:
            self._loop.selector.modify(self._descriptor, _READ_WRITE, self._handle_events)
        self._output += (self._codec.encode_batch(operations) if operations[0].batch_size
                         else self._codec.encode_request(operations[0]))

    def close_socket(self, outcome: str, reset: bool = False, detail: str = "") -> None:
        """Completes pending operations with `outcome`. `reset` sends RST instead of FIN."""
        if self.is_closed:
            return
        self.is_closed = True
        self._loop.selector.unregister(self._descriptor)
        if reset:
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        self._socket.close()
        self._complete_operations([(outcome if self._has_sent else "not_sent",
                                    {"detail": detail} if detail else {})] * len(self.pending))

    def _complete_operations(self, results: list[Result]) -> None:
        """Dequeues all of them first, because a callback can close the connection."""
        end = get_time()
        for (operation, callback), result in [(self.pending.popleft(), entry) for entry in results]:
            operation.outcome, operation.reply = result
            operation.earliest_end = max(operation.start, self._loop.previous_poll_time)
            operation.end = end
            callback(operation)

    def _handle_events(self, events: int) -> None:
        if self.is_closed:
            return
        try:
            if self._tls_context and not self._has_sent:
                self._advance_tls_handshake(self._tls_context)
            if events & selectors.EVENT_READ:
                self._read_replies()
            if self._output and not self.is_closed:
                self._write_requests()
        except _WOULD_BLOCK:
            pass
        except OSError as error:
            self.close_socket("lost", detail=str(error))

    def _advance_tls_handshake(self, context: ssl.SSLContext) -> None:
        if not isinstance(self._socket, ssl.SSLSocket):
            self._socket.getpeername()  # Raises if the TCP connection failed.
            self._socket = context.wrap_socket(self._socket, server_hostname=self._host,
                                               do_handshake_on_connect=False)
        self._loop.selector.modify(self._descriptor, selectors.EVENT_READ, self._handle_events)
        self._socket.do_handshake()
        self._loop.selector.modify(self._descriptor, _READ_WRITE, self._handle_events)

    def _write_requests(self) -> None:
        del self._output[:self._socket.send(self._output)]
        self._has_sent = True
        if not self._output:
            now = get_time()
            for operation, _ in takewhile(lambda entry: not entry[0].latest_start,
                                          reversed(self.pending)):
                operation.latest_start = now
            self._loop.selector.modify(self._descriptor, selectors.EVENT_READ, self._handle_events)

    def _read_replies(self) -> None:
        """Reads until the socket is empty, which EventLoop.previous_poll_time relies on."""
        while not self.is_closed:
            try:
                data = self._socket.recv(65536)
            except _WOULD_BLOCK:
                return
            if data:
                self._input += data
                self._decode_replies()
            else:
                self.close_socket("lost", detail="end of stream")

    def _decode_replies(self) -> None:
        offset = 0
        while self.pending:
            try:
                results, offset = self._decode_results(self.pending[0][0], offset)
            except IncompleteReply:
                break
            except (ValueError, LookupError, TypeError) as error:
                self.close_socket("malformed",
                                  detail=f"{error!r} in {self._input[offset:offset + 300]!r}")
                break
            self._complete_operations(results)
        self._input = self._input[offset:]

    def _decode_results(self, first: Operation, offset: int) -> tuple[list[Result], int]:
        if not first.batch_size:
            result, offset = self._codec.decode_reply(first, self._input, offset)
            return [result], offset
        results, offset = self._codec.decode_batch(first, self._input, offset)
        if len(results) != first.batch_size:
            raise ValueError(f"{len(results)} results for a batch of {first.batch_size} keys")
        return results, offset
