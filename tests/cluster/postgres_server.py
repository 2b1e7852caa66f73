"""Runs Debian's PostgreSQL on a Unix socket in a temporary directory."""

import json
import os
import signal
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest

from local_cluster import wait_until

NOBODY_ID = 65534


@dataclass
class PostgresServer:
    program_directory: Path
    # For libpq and node-postgres.
    environment: dict[str, str]

    def run_psql(self, query: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([self.program_directory / "psql", "-XAtc", query], text=True,
                              env=self.environment, capture_output=True, check=False)

    def select_rows(self, table: str) -> list[dict[str, Any]]:
        """Returns no rows if the table does not exist."""
        output = self.run_psql(f"SELECT row_to_json({table}) FROM {table}").stdout
        return [json.loads(line) for line in output.splitlines()]


@contextmanager
def run_postgres() -> Iterator[PostgresServer]:
    programs = sorted(Path("/usr/lib/postgresql").glob("*/bin/postgres"))
    if not programs:
        pytest.skip("PostgreSQL is not installed")
    # The server refuses to run as root, and another user cannot enter pytest's directories.
    with tempfile.TemporaryDirectory(dir="/tmp") as directory:
        launcher = ["setpriv", "--pdeathsig", "QUIT"]
        if os.geteuid() == 0:
            os.chown(directory, NOBODY_ID, NOBODY_ID)
            launcher += [f"--reuid={NOBODY_ID}", f"--regid={NOBODY_ID}", "--clear-groups"]
        environment = {name: value for name, value in os.environ.items() if name[:2] != "PG"}
        server = PostgresServer(programs[-1].parent, environment | {
            "PGHOST": directory, "PGDATA": f"{directory}/data", "PGUSER": "shop",
            "PGDATABASE": "postgres", "LC_ALL": "C"})
        subprocess.run([*launcher, server.program_directory / "initdb", "--no-sync", "--auth=trust",
                        "--username=shop"], env=server.environment, cwd=directory, check=True,
                       stdout=subprocess.DEVNULL)
        with subprocess.Popen([*launcher, programs[-1], "-F", "-h", "", "-k", directory],
                              env=server.environment, cwd=directory) as process:
            try:
                wait_until(lambda: server.run_psql("SELECT 1").returncode == 0, "PostgreSQL runs")
                yield server
            finally:
                process.send_signal(signal.SIGQUIT)
