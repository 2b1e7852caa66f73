#!/usr/bin/python3
"""Kills and pauses nodes of a full-size cluster while `tallytree load` sells out a sale.

Black-box recorders share that sale, and also use one of their own, to which every rule applies.
"""

import argparse
import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from shutil import rmtree

from blackbox.deployment import MESSAGE_BOUND_PER_SECOND, Deployment, Node
from blackbox.history import FaultInterval, History, get_time
from harness.cluster import BINARY, wait_until
from harness.namespace import enter_network_namespace, find_missing_requirement
from harness.scenarios import FAULT_SECONDS
from harness.starvation import run_busy_processes

# Each round's action, and its targets in order. The last one fails at the sell-out.
ROUNDS = (("kill", ("combiner", "shard", "root")), ("pause", ("combiner", "shard", "root")),
          ("kill", ("root", "combiner", "shard")), ("pause", ("root", "combiner", "shard")),
          ("kill", ("shard", "root", "combiner")), ("pause", ("shard", "root", "combiner")))
# Fixed times from the load's start, because a read of the progress can fail under overload.
FAULT_OFFSET_SECONDS = (0.3, 0.8, 1.3)
SELL_OUT_SECONDS = 1.4
LOAD_SECONDS = 3
PLANNED_RATE = 3_000_000
RECORDERS_PER_SALE = 2
RECORDER_CLAIM_RATE = 500
_STARTUP_SECONDS = 3
_PREWRITE_SECONDS = 5  # Replicas prewrite their log segments while they are idle.
_INVALID_SCHEDULE_EXIT_CODE = 3
_BLACKBOX = (sys.executable, "-m", "blackbox")


def start_command(log_path: Path, *arguments: object) -> subprocess.Popen[bytes]:
    with log_path.open("wb") as log:
        return subprocess.Popen(["setpriv", "--pdeathsig", "KILL", *map(str, arguments)],
                                cwd=Path(__file__).parent, stdout=log, stderr=log)


@contextmanager
def run_supervisor(arguments: argparse.Namespace) -> Iterator[Deployment]:
    directory = arguments.out / "cluster"
    log_path = arguments.out / "up.log"
    supervisor = start_command(log_path, BINARY, "up", "--gateways", arguments.gateways,
                               "--peak-rate", PLANNED_RATE, "--dir", directory)
    try:
        wait_until(lambda: "curl" in log_path.read_text(), f"{log_path} reports readiness", 120)
        time.sleep(_PREWRITE_SECONDS)
        yield Deployment(directory / "cluster.toml")
    finally:
        supervisor.terminate()
        supervisor.wait()
        rmtree(directory / "data", ignore_errors=True)


def find_target(deployment: Deployment, role: str) -> tuple[Node, int]:
    """Returns a leader or the first combiner, and its process id."""
    def find_once() -> tuple[Node, int] | None:
        for node in deployment.get_nodes(role, 0 if role == "shard" else None):
            status = deployment.fetch_status(node, timeout=0.3)
            if status and status["raft_state"] in ("leader", None):
                # A restart resets the peak, so the final check would miss it.
                assert status["peak_messages_per_second"] <= MESSAGE_BOUND_PER_SECOND, status
                return node, status["pid"]
        return None
    return wait_until(find_once, f"a {role} can be targeted")


def inject_faults(deployment: Deployment, sale: str, start: float, action: str,
                  roles: tuple[str, ...]) -> list[FaultInterval]:
    """The supervisor restarts a killed node. A paused one resumes after FAULT_SECONDS."""
    faults, timers = [], []
    for role, offset in zip(roles, FAULT_OFFSET_SECONDS):
        node, pid = find_target(deployment, role)
        time.sleep(max(0.0, start + offset - get_time()))
        faults.append(FaultInterval(f"{action} {node.id}", get_time(), get_time() + FAULT_SECONDS))
        os.kill(pid, signal.SIGKILL if action == "kill" else signal.SIGSTOP)
        print(f"{sale}: {action} {node.id} at {get_time() - start:.3f} s", flush=True)
        if action == "pause":
            timers.append(threading.Timer(FAULT_SECONDS, os.kill, (pid, signal.SIGCONT)))
            timers[-1].start()
    for timer in timers:
        timer.join()
    return faults


def run_round(deployment: Deployment, directory: Path, rate: int, round_index: int) -> bool:
    """Returns whether the generator ran and every recording client got a final outcome."""
    directory.mkdir()
    config, name = deployment.config_path, directory.name
    scenario = directory / "scenario.toml"
    capacity = round(rate * SELL_OUT_SECONDS)
    scenario.write_text(
        f"[sales]\ncapacity = {capacity}\n"
        "[traffic]\ndouble_click_fraction = 0.01\nread_fraction = 0.0001\n"
        "[generator]\nflush_interval_ms = 4\npoll_interval_ms = 0.5\n"
        f"[[phase]]\nseconds = {LOAD_SECONDS}\nrate = {rate}\n")
    deployment.create_sale(f"{name}-shared", capacity)
    deployment.create_sale(f"{name}-own",
                           round(RECORDERS_PER_SALE * RECORDER_CLAIM_RATE * SELL_OUT_SECONDS))
    start = int(time.time()) + 1 + _STARTUP_SECONDS
    recorders = [
        start_command(directory / f"record-{kind}-{index}.log", "nice", "-n", -19, *_BLACKBOX,
                      "record", "--config", config, "--sale", f"{name}-{kind}", "--start-at", start,
                      "--seconds", LOAD_SECONDS, "--claim-rate", RECORDER_CLAIM_RATE,
                      "--recorder-index", index, "--recorder-count", RECORDERS_PER_SALE,
                      "--out", directory / f"{kind}-{index}.jsonl")
        for kind in ("shared", "own") for index in range(RECORDERS_PER_SALE)]
    load = start_command(directory / "load.log", BINARY, "load", scenario, "--config", config,
                         "--sale", f"{name}-shared", "--start-at", start,
                         "--history", directory / "load.history")
    time.sleep(start - time.time())
    faults = inject_faults(deployment, f"{name}-shared", start, *ROUNDS[round_index])
    History(faults=faults).write_file(directory / "faults.jsonl")
    recorder_codes = [recorder.wait() for recorder in recorders]
    print(f"{name}: load exited with {load.wait()}, recorders with {recorder_codes}", flush=True)
    wait_until(lambda: all(map(deployment.is_ready, deployment.nodes)), "every node is ready")
    return load.returncode in (0, _INVALID_SCHEDULE_EXIT_CODE) and not any(recorder_codes)


def check_history_files(deployment: Deployment, directory: Path, kind: str) -> bool:
    """`kind` is load, shared or own. Returns whether the history has no violation."""
    command: tuple[object, ...] = (BINARY, "check", directory / "load.history")
    if kind != "load":
        command = (*_BLACKBOX, "check", directory / "faults.jsonl",
                   *directory.glob(f"{kind}-*.jsonl"), *["--shared-sale"] * (kind == "shared"))
    log_path = directory / f"check-{kind}.log"
    code = start_command(log_path, *command, "--config", deployment.config_path).wait()
    print(f"{log_path}: {'FAILED' if code else 'passed'}", flush=True)
    return code == 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gateways", type=int, default=800, help="count")
    parser.add_argument("--rate", type=int, default=PLANNED_RATE, help="attempts per second")
    parser.add_argument("--rounds", type=int, default=len(ROUNDS), help="count",
                        choices=range(1, len(ROUNDS) + 1))
    parser.add_argument("--busy-processes", type=int, default=0,
                        help="count of processes that each compete for a core during the rounds")
    parser.add_argument("--out", type=lambda text: Path(text).resolve(), required=True,
                        help="new directory for the histories and logs")
    arguments = parser.parse_args()
    if reason := find_missing_requirement():
        sys.exit(reason)
    arguments.out.mkdir(parents=True)
    directories = [arguments.out / f"round-{index}" for index in range(arguments.rounds)]
    with enter_network_namespace(), run_supervisor(arguments) as deployment:
        with run_busy_processes(arguments.busy_processes):
            results = [run_round(deployment, directory, arguments.rate, index)
                       for index, directory in enumerate(directories)]
        with ThreadPoolExecutor(len(directories) + 2) as executor:
            checks = [executor.submit(check_history_files, deployment, directory, kind)
                      for kind in ("shared", "load", "own") for directory in directories]
        results += [check.result() for check in checks]
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
