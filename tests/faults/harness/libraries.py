"""Builds the driver programs of the client libraries."""

from functools import cache
from pathlib import Path

from blackbox.workload import Workload

from .namespace import run_command

_REPOSITORY = Path(__file__).parents[3]


@cache
def build_drivers() -> dict[str, list[str]]:
    """Returns each library's command. Needs the network, so call it outside a namespace."""
    run_command(_REPOSITORY / "tools/build_clients")
    go_driver = _REPOSITORY / "build/clients/driver"
    run_command("flock", go_driver.with_name("lock"), "env", "-C", _REPOSITORY / "clients/go",
                "CGO_ENABLED=0", "go", "build", "-buildvcs=false", "-o", go_driver,
                "./internal/driver")
    return {"go": [str(go_driver)],
            "typescript": ["node", str(_REPOSITORY / "clients/typescript/dist/test/driver.js")]}


def use_every_client(workload: Workload) -> None:
    """Spreads requests over single requests, batches and both libraries."""
    workload.batch_fraction = 0.5
    for protocol, command in build_drivers().items():
        workload.start_library(protocol, command)
