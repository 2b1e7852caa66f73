"""Damages the data directory of a stopped replica, and mounts file systems that can fail."""

import fcntl
import os
import random
import shutil
import struct
import subprocess
from pathlib import Path

from .namespace import enter_mount_namespace, run_command

_EXT4_IOC_SHUTDOWN = 0x8004587D
_EXT4_GOING_FLAGS_NOLOGFLUSH = 2


def clear_directory(directory: Path) -> None:
    for path in directory.iterdir():
        shutil.rmtree(path) if path.is_dir() else path.unlink()


def copy_directory(source: Path, destination: Path) -> None:
    """Replaces the contents of `destination`."""
    destination.mkdir(exist_ok=True)
    clear_directory(destination)
    run_command("cp", "--archive", "--sparse=always", f"{source}/.", destination)


def _get_written_sizes(directory: Path) -> dict[Path, int]:
    """Returns each file's size without trailing zeros, omitting files that hold only zeros."""
    sizes = {path: len(path.read_bytes().rstrip(b"\0"))
             for path in sorted(directory.rglob("*")) if path.is_file()}
    return {path: size for path, size in sizes.items() if size}


def _find_active_file(directory: Path) -> tuple[Path, int]:
    """Returns the most recently modified file with more than a header, and its written size."""
    return max(_get_written_sizes(directory).items(),
               key=lambda item: (item[1] > 8192, item[0].stat().st_mtime_ns))


def _flip_bit(path: Path, offset: int, generator: random.Random) -> None:
    with path.open("r+b") as file:
        value = os.pread(file.fileno(), 1, offset)[0] ^ (1 << generator.randrange(8))
        os.pwrite(file.fileno(), bytes([value]), offset)


def zero_log_tail(directory: Path, generator: random.Random) -> None:
    path, size = _find_active_file(directory)
    length = generator.randint(1, min(size, 4096))
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), bytes(length), size - length)


def truncate_log(directory: Path, generator: random.Random) -> None:
    path, size = _find_active_file(directory)
    os.truncate(path, generator.randrange(size))


def corrupt_log(directory: Path, generator: random.Random) -> None:
    path, size = _find_active_file(directory)
    _flip_bit(path, generator.randrange(size), generator)


def corrupt_all_files(directory: Path, generator: random.Random) -> None:
    for path, size in _get_written_sizes(directory).items():
        _flip_bit(path, generator.randrange(size), generator)


class Volume:
    """An ext4 file system on a loop device, mounted in a private mount namespace."""

    def __init__(self, mount_point: Path, size_bytes: int) -> None:
        enter_mount_namespace()
        self.mount_point = mount_point
        self._image = mount_point.with_name(mount_point.name + ".image")
        self._filler = mount_point / "filler"
        mount_point.mkdir(parents=True)
        run_command("truncate", "--size", size_bytes, self._image)
        run_command("mkfs.ext4", "-q", "-m", "0", "-E", "lazy_journal_init=1", self._image)
        self.mount_image()
        (mount_point / "lost+found").rmdir()

    def mount_image(self) -> None:
        run_command("mount", "-o", "loop,noinit_itable", self._image, self.mount_point)

    def unmount_image(self) -> None:
        if self.mount_point.is_mount():
            run_command("umount", self.mount_point)

    def cut_power(self) -> None:
        """Discards unsynced writes. All I/O then fails with EIO until the next mount."""
        self._require_mount()
        descriptor = os.open(self.mount_point, os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, _EXT4_IOC_SHUTDOWN,
                        struct.pack("I", _EXT4_GOING_FLAGS_NOLOGFLUSH))
        finally:
            os.close(descriptor)

    def freeze_writes(self, seconds: float) -> subprocess.Popen[bytes]:
        """Returns the process that thaws the file system, which it does even if this one dies."""
        self._require_mount()
        script = 'fsfreeze --freeze "$0" && sleep "$1" && fsfreeze --unfreeze "$0"'
        return subprocess.Popen(["sh", "-c", script, self.mount_point, str(seconds)],
                                start_new_session=True)

    def fill_free_space(self) -> None:
        self._require_mount()
        free_bytes = shutil.disk_usage(self.mount_point).free
        run_command("fallocate", "--length", max(1, free_bytes - 8192), self._filler)

    def release_free_space(self) -> None:
        self._filler.unlink()

    def _require_mount(self) -> None:
        if not self.mount_point.is_mount():
            raise RuntimeError(f"{self._image} is not mounted at {self.mount_point}")
