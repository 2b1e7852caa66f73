"""Busy processes that compete with the nodes for CPU time."""

import fcntl
import os
import subprocess
import tempfile
from collections.abc import Collection, Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path


@contextmanager
def reserve_core(core: int) -> Iterator[list[int]]:
    """Waits until no other test starves `core`, and yields it as a list of cores.

    Tests run in parallel and select their core by seed, so their busy processes could add up.
    """
    path = Path(tempfile.gettempdir()) / f"tallytree-starved-core-{core}.lock"
    descriptor = os.open(path, os.O_RDONLY | os.O_CREAT, 0o644)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield [core]
    finally:
        os.close(descriptor)


def set_affinity(pids: Iterable[int], cores: Collection[int]) -> None:
    """Applies to every thread of each process, and so to the threads that they start later."""
    for pid in pids:
        for thread_id in os.listdir(f"/proc/{pid}/task"):
            with suppress(ProcessLookupError):  # The thread ended after the listing.
                os.sched_setaffinity(int(thread_id), cores)


@contextmanager
def confine_processes(pids: Iterable[int], cores: Collection[int]) -> Iterator[None]:
    """On exit, each thread that is still running gets its own previous cores."""
    previous_cores = {}
    try:
        for pid in pids:
            for thread_id in map(int, os.listdir(f"/proc/{pid}/task")):
                with suppress(ProcessLookupError):
                    previous_cores[pid, thread_id] = os.sched_getaffinity(thread_id)
                    os.sched_setaffinity(thread_id, cores)
        yield
    finally:
        for (pid, thread_id), thread_cores in previous_cores.items():
            # The id of a thread that has ended may belong to another process now.
            if os.path.exists(f"/proc/{pid}/task/{thread_id}"):
                with suppress(ProcessLookupError):
                    os.sched_setaffinity(thread_id, thread_cores)


@contextmanager
def run_busy_processes(process_count: int, cores: Collection[int] | None = None,
                       start_new_session: bool = False) -> Iterator[None]:
    """The processes run on `cores`, by default the caller's, and end with the calling thread.

    With autogroups, Linux divides a session's weight among the cores by its load on each. Busy
    processes thus also starve their session's processes on other cores, once another session
    competes there. `start_new_session` prevents that. A process that shares `cores` then needs its
    own session too, to get the same share as a busy process.
    """
    processes: list[subprocess.Popen[bytes]] = []
    try:
        for _ in range(process_count):
            processes.append(subprocess.Popen(
                ["setpriv", "--pdeathsig", "KILL", "sh", "-c", "while :; do :; done"],
                start_new_session=start_new_session))
            if cores:
                os.sched_setaffinity(processes[-1].pid, cores)
        yield
    finally:
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()
