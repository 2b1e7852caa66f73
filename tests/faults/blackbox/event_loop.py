"""A selector loop that also reports the earliest time at which received data can have arrived.

asyncio does not expose that bound, and the read and deadline checks are unsound without it.
"""

import heapq
import itertools
import queue
import selectors
import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import TypeVar

from .history import get_time

_MAX_POLL_SECONDS = 0.002
_MAX_TIMERS_PER_ITERATION = 500
Value = TypeVar("Value")


class EventLoop:
    """Runs callbacks on its own thread. Only `run_in_loop` and `stop_thread` are thread-safe."""

    def __init__(self) -> None:
        self.selector = selectors.DefaultSelector()
        # Invariant: data that is read now was not yet readable at this time.
        self.previous_poll_time = get_time()
        self._timers: list[tuple[float, int, Callable[[], object]]] = []
        self._sequence = itertools.count()
        self._calls: queue.SimpleQueue[Callable[[], None]] = queue.SimpleQueue()
        self._is_stopping = False
        self._exit: Future[None] = Future()
        self._thread = threading.Thread(target=self._run_thread, daemon=True)
        self._thread.start()

    def schedule_call(self, due_time: float, callback: Callable[[], object]) -> None:
        heapq.heappush(self._timers, (due_time, next(self._sequence), callback))

    def run_in_loop(self, function: Callable[[], Value]) -> Value:
        """Returns the result of `function`, or raises the exception that ended the loop."""
        future: Future[Value] = Future()
        self._calls.put(lambda: future.set_result(function()))
        while not self._exit.done():
            try:
                return future.result(timeout=0.1)
            except TimeoutError:
                continue
        raise RuntimeError("the client event loop has stopped") from self._exit.exception()

    def stop_thread(self) -> None:
        self._is_stopping = True
        self._thread.join()
        self.selector.close()

    def _run_thread(self) -> None:
        try:
            while not self._is_stopping:
                self._run_iteration()
            self._exit.set_result(None)
        except Exception as error:
            self._exit.set_exception(error)

    def _run_iteration(self) -> None:
        poll_time = get_time()
        timeout = self._timers[0][0] - poll_time if self._timers else _MAX_POLL_SECONDS
        for key, events in self.selector.select(min(timeout, _MAX_POLL_SECONDS)):
            key.data(events)
        self.previous_poll_time = poll_time
        while not self._calls.empty():
            self._calls.get()()
        now = get_time()
        for _ in range(_MAX_TIMERS_PER_ITERATION):
            if not self._timers or self._timers[0][0] > now:
                break
            heapq.heappop(self._timers)[2]()
