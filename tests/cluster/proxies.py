"""Runs nginx and HAProxy in front of a cluster's gateways."""

import os
import shutil
import socket
import subprocess
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from local_cluster import REPOSITORY, wait_until

Address = tuple[str, int]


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
            # Without a master process, nginx misses a SIGTERM that arrives just before it polls.
            process.kill()


@contextmanager
def run_nginx_example(gateways: Sequence[Address], address: Address,
                      directory: Path) -> Iterator[None]:
    """Runs examples/nginx.conf on address, in front of two gateways' HTTP addresses."""
    directives = (REPOSITORY / "examples/nginx.conf").read_text()
    for example, (host, port) in zip(("8080", "10.0.0.1:7400", "10.0.1.1:7400"),
                                     (address, *gateways), strict=True):
        directives = directives.replace(example, f"{host}:{port}")
    with run_nginx(directives, address, directory):
        yield


@contextmanager
def run_haproxy_example(gateways: Sequence[tuple[Address, Address]], http_address: Address,
                        resp_address: Address) -> Iterator[None]:
    """Runs examples/haproxy.cfg in front of two gateways, each with an HTTP and a RESP address."""
    addresses = {"HTTP_ADDRESS": http_address, "RESP_ADDRESS": resp_address}
    environment = dict(os.environ)
    for index, (gateway_http_address, gateway_resp_address) in enumerate(gateways):
        addresses[f"GATEWAY_{index}_HTTP_ADDRESS"] = gateway_http_address
        addresses[f"GATEWAY_{index}_RESP_ADDRESS"] = gateway_resp_address
        environment[f"GATEWAY_{index}_HTTP_PORT"] = str(gateway_http_address[1])
    environment |= {name: f"{host}:{port}" for name, (host, port) in addresses.items()}
    haproxy = shutil.which("haproxy") or "/usr/sbin/haproxy"
    with subprocess.Popen(["setpriv", "--pdeathsig", "KILL", haproxy, "-db", "-n", "200", "-f",
                           str(REPOSITORY / "examples/haproxy.cfg")], env=environment) as process:
        try:
            wait_until(lambda: is_listening(http_address) and is_listening(resp_address),
                       "HAProxy listens")
            yield
        finally:
            process.terminate()
