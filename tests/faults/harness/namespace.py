"""Private network and mount namespaces, and packet filtering inside them."""

import ctypes
import os
import shutil
import subprocess
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from functools import cache

_CLONE_NEWNS = 0x00020000
_CLONE_NEWNET = 0x40000000
_LIBC = ctypes.CDLL(None, use_errno=True)
_NAMESPACE_PATH = "/proc/thread-self/ns/net"


def _check_result(result: int, function_name: str) -> None:
    if result != 0:
        raise OSError(ctypes.get_errno(), f"{function_name}: {os.strerror(ctypes.get_errno())}")


def run_command(*arguments: object, stdin: str | None = None) -> str:
    result = subprocess.run(list(map(str, arguments)), input=stdin, capture_output=True, text=True,
                            timeout=120)
    if result.returncode != 0:
        raise RuntimeError(f"{result.args} exited with {result.returncode}: "
                           f"{result.stdout}{result.stderr}")
    return result.stdout


@cache
def find_missing_requirement() -> str | None:
    """Returns the reason why this process cannot run the harness, if there is one."""
    for program in ("ip", "nft", "unshare", "setpriv", "mount"):
        if not shutil.which(program):
            return f"the program {program} is not on PATH"
    try:
        run_command("unshare", "--net", "--mount", "nft", "add table ip probe")
    except RuntimeError as error:
        return f"namespaces and nftables need CAP_SYS_ADMIN and CAP_NET_ADMIN: {error}"
    return None


@cache
def enter_mount_namespace() -> None:
    """Makes this thread's later mounts private, so that they end with the process."""
    _check_result(_LIBC.unshare(_CLONE_NEWNS), "unshare")
    run_command("mount", "--make-rprivate", "/")


class Firewall:
    """Drops packets between addresses of the network namespace in which it was constructed."""

    def __init__(self) -> None:
        self._namespace_inode = os.stat(_NAMESPACE_PATH).st_ino
        self._table_count = 0

    def drop_packets(self, routes: Iterable[tuple[str, str]], percent: int = 100,
                     min_size: int = 0) -> str:
        """Drops `percent` of the packets of each (source, destination). Returns a table name.

        Packets of fewer than `min_size` bytes pass.
        """
        self._table_count += 1
        table = f"fault{self._table_count}"
        elements = ", ".join(f"{source} . {destination}" for source, destination in routes)
        sampling = f"numgen random mod 100 < {percent}" if percent < 100 else ""
        # The input hook drops silently; the output hook would return EPERM to the sender.
        self._run_nft(f"table ip {table} {{ chain input {{ type filter hook input priority 0; "
                      f"ip saddr . ip daddr {{ {elements} }} meta length >= {min_size} "
                      f"{sampling} drop; }}; }}")
        return table

    def delete_table(self, table: str) -> None:
        self._run_nft(f"delete table ip {table}")

    def _run_nft(self, script: str) -> None:
        if os.stat(_NAMESPACE_PATH).st_ino != self._namespace_inode:
            raise RuntimeError("the calling thread is outside the firewall's network namespace")
        run_command("nft", "-f", "-", stdin=script)


@contextmanager
def enter_network_namespace() -> Iterator[Firewall]:
    """Moves this thread, and the threads and processes that it starts, to a new namespace.

    The namespace has only a loopback device. It has no name, so it ends with its last member.
    """
    with open(_NAMESPACE_PATH) as original:
        _check_result(_LIBC.unshare(_CLONE_NEWNET), "unshare")
        try:
            run_command("ip", "link", "set", "lo", "up")
            yield Firewall()
        finally:
            _check_result(_LIBC.setns(original.fileno(), _CLONE_NEWNET), "setns")
