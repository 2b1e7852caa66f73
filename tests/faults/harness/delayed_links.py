"""Delays the packets between addresses of this network namespace, on a kernel without netem.

Policy routing sends those packets to a TUN device. This module, run as a program, reads them there
and writes them back after their delay.
"""

import fcntl
import heapq
import json
import os
import select
import socket
import struct
import subprocess
import sys
import time
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from itertools import count
from pathlib import Path

_DEVICE = "delay0"
_TUNSETIFF = 0x400454CA
_IFF_TUN_WITHOUT_HEADER = 0x1001
_MTU = 60_000


def _run_ip(*commands: str) -> None:
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


@contextmanager
def delay_links(round_trips_ms: Mapping[tuple[str, str], float]) -> Iterator[None]:
    """Each key is a pair of local IPv4 addresses outside 127.0.0.0/8."""
    delays = [(*route, round_trip / 2000) for pair, round_trip in round_trips_ms.items()
              for route in (pair, pair[::-1])]
    with open("/dev/net/tun", "r+b", buffering=0) as device:
        fcntl.ioctl(device, _TUNSETIFF,
                    struct.pack("16sH", _DEVICE.encode(), _IFF_TUN_WITHOUT_HEADER))
        for device_name in ("all", _DEVICE):
            Path(f"/proc/sys/net/ipv4/conf/{device_name}/accept_local").write_text("1")
            Path(f"/proc/sys/net/ipv4/conf/{device_name}/rp_filter").write_text("0")
        _run_ip(f"link set {_DEVICE} mtu {_MTU} txqueuelen 30000 up",
                f"route add default dev {_DEVICE} table 7",
                "rule add preference 100 table local", "rule delete preference 0",
                *(f"rule add preference 10 iif lo from {source} to {destination} table 7"
                  for source, destination, _ in delays))
        with subprocess.Popen(["setpriv", "--pdeathsig", "KILL", sys.executable, __file__,
                               json.dumps(delays)], stdin=device) as process:
            try:
                yield
            finally:
                process.kill()


def _forward_packets(device: int, delays: list[tuple[str, str, float]]) -> None:
    seconds_by_route = {socket.inet_aton(source) + socket.inet_aton(destination): seconds
                        for source, destination, seconds in delays}
    queue: list[tuple[float, int, bytes]] = []
    sequence = count()
    os.set_blocking(device, False)
    while True:
        select.select([device], [], [], max(queue[0][0] - time.monotonic(), 0) if queue else None)
        with suppress(BlockingIOError):
            while True:
                packet = os.read(device, _MTU)
                if seconds := seconds_by_route.get(packet[12:20]):
                    heapq.heappush(queue, (time.monotonic() + seconds, next(sequence), packet))
        now = time.monotonic()
        while queue and queue[0][0] <= now:
            os.write(device, heapq.heappop(queue)[2])


if __name__ == "__main__":
    _forward_packets(sys.stdin.fileno(), json.loads(sys.argv[1]))
