"""A preloaded library that changes the wall clock of single running processes."""

import struct
import subprocess
from pathlib import Path

YEAR_SECONDS = 365 * 86400
# libfaketime 0.9.10 cannot do this: it also shifts absolute timerfd deadlines on CLOCK_MONOTONIC.
OFFSET_LIBRARY_SOURCE = """
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec* time) {
  static const volatile long* const offset_us = static_cast<long*>(mmap(
      nullptr, sizeof(long), PROT_READ, MAP_SHARED, open(getenv("OFFSET_FILE"), O_RDONLY), 0));
  const int result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME) {
    const long time_us = time->tv_sec * 1000000 + time->tv_nsec / 1000 + *offset_us;
    *time = {time_us / 1000000, time_us % 1000000 * 1000};
  }
  return result;
}
"""


def set_clock_offset(cluster, seconds, *node_ids):
    for node_id in node_ids:
        with open(cluster.node_environments[node_id]["OFFSET_FILE"], "r+b") as file:
            file.write(struct.pack("l", round(seconds * 1e6)))


def build_offset_library(directory):
    path = Path(directory) / "clock_offset.so"
    subprocess.run(["g++", "-shared", "-fPIC", "-x", "c++", "-", "-o", path],
                   input=OFFSET_LIBRARY_SOURCE, text=True, check=True)
    return path


def preload_offset_library(cluster, library_path, *node_ids):
    """Makes the nodes obey set_clock_offset from their next start."""
    for node_id in node_ids:
        path = cluster.directory / f"{node_id}.offset"
        path.write_bytes(struct.pack("l", 0))
        cluster.node_environments[node_id] = {"LD_PRELOAD": library_path, "OFFSET_FILE": path}
