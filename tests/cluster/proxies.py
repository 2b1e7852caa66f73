"""Runs nginx in front of a cluster's gateways."""

import shutil
import socket
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from local_cluster import wait_until


def is_listening(address: tuple[str, int]) -> bool:
    with socket.socket() as connection:
        return connection.connect_ex(address) == 0


@contextmanager
def run_nginx(http_directives: str, address: tuple[str, int], directory: Path) -> Iterator[None]:
    """http_directives must make nginx listen on address."""
    temporary_paths = "".join(f"{name}_temp_path {directory / name};"
                              for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    (directory / "nginx.conf").write_text(f"""
        daemon off; master_process off; pid {directory / "nginx.pid"}; error_log stderr; events {{}}
        http {{ access_log off; {temporary_paths} {http_directives} }}""")
    nginx = shutil.which("nginx") or "/usr/sbin/nginx"
    with subprocess.Popen(["setpriv", "--pdeathsig", "KILL", nginx, "-e", "stderr",
                           "-c", str(directory / "nginx.conf")]) as process:
        try:
            wait_until(lambda: is_listening(address), "nginx listens")
            yield
        finally:
            process.terminate()
