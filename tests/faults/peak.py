#!/usr/bin/python3
"""Kills, pauses and overloads nodes of a full-size cluster while `tallytree load` sells out a sale.

Black-box recorders share that sale, and also use one of their own, to which every rule applies.
The last line of the output is the verdict.
"""

import argparse
import os
import re
import shlex
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from operator import sub
from pathlib import Path
from shutil import rmtree
from typing import NamedTuple

from blackbox.deployment import MESSAGE_BOUND_PER_SECOND, Deployment, Node
from blackbox.history import FaultInterval, History, get_time
from harness.cluster import BINARY, Cluster, Shape, run_cluster, wait_until
from harness.libraries import build_drivers
from harness.namespace import enter_network_namespace, find_missing_requirement
from harness.peak_targets import list_missed_targets
from harness.scenarios import FAULT_SECONDS
from harness.starvation import confine_processes, run_busy_processes


class Round(NamedTuple):
    action: str
    roles: tuple[str, ...]  # The targets in order. The last one fails at the sell-out.
    has_overload: bool = False
    batch_size: int = 0  # Of `tallytree load`.


ROUNDS = (Round("kill", ("combiner", "shard", "root")),
          Round("pause", ("combiner", "shard", "root")),
          Round("kill", ("root", "combiner", "shard")),
          Round("pause", ("root", "combiner", "shard"), batch_size=100),
          Round("kill", ("shard", "root", "combiner"), batch_size=100),
          Round("pause", ("shard", "root", "combiner")),
          # Last, because a replica whose cores are changed from outside stops choosing its own.
          Round("kill", ("root", "combiner", "shard"), has_overload=True))
QUICK_ROUNDS = (ROUNDS[0], ROUNDS[3], ROUNDS[-1])
# Fixed times from the load's start, because a read of the progress can fail under overload.
FAULT_OFFSET_SECONDS = (0.3, 0.8, 1.3)
SELL_OUT_SECONDS = 1.4
LOAD_SECONDS = 3
OVERLOAD_SECONDS = 2
OVERLOAD_PROCESS_COUNT = 8
PLANNED_RATE = 3_000_000
# What `up` derives from PLANNED_RATE on one host.
GATEWAYS_PER_COMBINER = 50
SHARD_COUNT = 4
RECORDERS_PER_SALE = 2
RECORDER_CLAIM_RATE = 500
_STARTUP_SECONDS = 3
_PREWRITE_SECONDS = 5  # Replicas prewrite their log segments while they are idle.
_INVALID_SCHEDULE_EXIT_CODE = 3
_ATTEMPT_PATTERN = r"^attempts +(\d+)"
_OVERLOADED_PATTERN = r"^attempts .* (\d+) overloaded"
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
        wait_until(lambda: "curl" in log_path.read_text() or supervisor.poll() is not None,
                   f"{log_path} reports readiness", 120)
        if supervisor.returncode is not None:
            raise RuntimeError(f"tallytree up exited with {supervisor.returncode}; see {log_path}")
        time.sleep(_PREWRITE_SECONDS - _STARTUP_SECONDS)  # The first round also waits.
        yield Deployment(directory / "cluster.toml")
    finally:
        supervisor.terminate()
        supervisor.wait()
        rmtree(directory / "data", ignore_errors=True)


def restart_exited_nodes(cluster: Cluster, is_stopping: threading.Event) -> None:
    while not is_stopping.wait(0.1):
        for node in cluster.nodes:
            if node.role != "gateway" and cluster.processes[node].poll() == -signal.SIGKILL:
                cluster.wait_for_exit(node)
                cluster.start_node(node)


@contextmanager
def run_with_own_addresses(arguments: argparse.Namespace) -> Iterator[Deployment]:
    """Gives each node its own address, and restarts killed nodes as the supervisor does."""
    combiner_count = max(3, arguments.gateways // GATEWAYS_PER_COMBINER)
    is_stopping = threading.Event()
    with run_cluster(arguments.out / "cluster",
                     Shape(arguments.gateways, (combiner_count,), SHARD_COUNT)) as cluster:
        thread = threading.Thread(target=restart_exited_nodes, args=(cluster, is_stopping))
        thread.start()
        try:
            time.sleep(_PREWRITE_SECONDS - _STARTUP_SECONDS)
            yield cluster.deployment
        finally:
            is_stopping.set()
            thread.join()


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


@contextmanager
def overload_shards(deployment: Deployment) -> Iterator[None]:
    """Makes all shard replicas share one core with busy processes. A restarted one does not."""
    cores = [min(os.sched_getaffinity(0))]
    pids = [deployment.fetch_status(node)["pid"] for node in deployment.get_nodes("shard")]
    with confine_processes(pids, cores), run_busy_processes(OVERLOAD_PROCESS_COUNT, cores):
        yield


def run_round(deployment: Deployment, directory: Path, rate: int, plan: Round) -> list[str]:
    """Returns a description of each missed target, and each failure to run the round as planned."""
    directory.mkdir()
    config, name = deployment.config_path, directory.name
    scenario = directory / "scenario.toml"
    capacity = round(rate * SELL_OUT_SECONDS)
    scenario.write_text(
        f"[sales]\ncapacity = {capacity}\n"
        "[traffic]\ndouble_click_fraction = 0.01\nread_fraction = 0.0001\n"
        "[generator]\nflush_interval_ms = 4\npoll_interval_ms = 0.5\n"
        f"batch_size = {plan.batch_size}\n[[phase]]\nseconds = {LOAD_SECONDS}\nrate = {rate}\n")
    deployment.create_sale(f"{name}-shared", capacity)
    deployment.create_sale(f"{name}-own",
                           round(RECORDERS_PER_SALE * RECORDER_CLAIM_RATE * SELL_OUT_SECONDS))
    drivers = [f"--{protocol}-driver={shlex.join(command)}"
               for protocol, command in build_drivers().items()]
    start = int(time.time()) + 1 + _STARTUP_SECONDS
    recorders = [
        start_command(directory / f"record-{kind}-{index}.log", "nice", "-n", -19, *_BLACKBOX,
                      "record", "--config", config, "--sale", f"{name}-{kind}", "--start-at", start,
                      "--seconds", LOAD_SECONDS, "--claim-rate", RECORDER_CLAIM_RATE,
                      "--recorder-index", index, "--recorder-count", RECORDERS_PER_SALE,
                      "--batch-fraction", 0.5, *drivers,
                      "--out", directory / f"{kind}-{index}.jsonl")
        for kind in ("shared", "own") for index in range(RECORDERS_PER_SALE)]
    load = start_command(directory / "load.log", BINARY, "load", scenario, "--config", config,
                         "--sale", f"{name}-shared", "--start-at", start,
                         "--history", directory / "load.history")
    time.sleep(max(0.0, start - time.time()))
    with ExitStack() as overload:
        if plan.has_overload:
            overload.enter_context(overload_shards(deployment))
        faults = inject_faults(deployment, f"{name}-shared", start, plan.action, plan.roles)
        time.sleep(max(0.0, start + OVERLOAD_SECONDS - get_time()))
    History(faults=faults).write_file(directory / "faults.jsonl")
    failures = [f"{name}: a recorder exited with {recorder.returncode}"
                for recorder in recorders if recorder.wait()]
    if load.wait() not in (0, _INVALID_SCHEDULE_EXIT_CODE):
        failures.append(f"{name}: load exited with {load.returncode}")
    if plan.has_overload and not list_log_values([directory / "load.log"], _OVERLOADED_PATTERN):
        failures.append(f"{name}: the overload caused no refusal")
    report = (directory / "load.log").read_text()
    failures += [f"{name}: {miss}"
                 for miss in list_missed_targets(report, OVERLOAD_SECONDS * plan.has_overload)]
    for line in report.splitlines():
        if line.startswith(("rate ", "attempts ", "stall ", "alarm delay ")):
            print(f"{name}: {line}", flush=True)
    if load.returncode == _INVALID_SCHEDULE_EXIT_CODE:
        print(f"{name}: the generator missed its schedule, so these figures are approximate")
    wait_until(lambda: all(map(deployment.is_ready, deployment.nodes)), "every node is ready")
    return failures


def check_history_files(deployment: Deployment, directory: Path, kind: str) -> list[str]:
    """`kind` is load, shared or own. Returns a description of the failure, if the check has one."""
    command: tuple[object, ...] = (BINARY, "check", directory / "load.history")
    if kind != "load":
        # All recorders and nodes share one clock.
        command = (*_BLACKBOX, "check", "--clock-error-ms", 0, directory / "faults.jsonl",
                   *directory.glob(f"{kind}-*.jsonl"), *["--shared-sale"] * (kind == "shared"))
    log_path = directory / f"check-{kind}.log"
    code = start_command(log_path, *command, "--config", deployment.config_path).wait()
    print(f"{log_path}: {'FAILED' if code else 'passed'}", flush=True)
    rules = re.findall(r"^(\w+): \d+ violations", log_path.read_text(), re.MULTILINE)
    return [f"{directory.name} {kind}: {', '.join(rules) or f'exit code {code}'}"] if code else []


def list_log_values(paths: Iterable[Path], pattern: str) -> list[int]:
    """Returns the number in the only group of each match of `pattern`."""
    return [int(value) for path in paths
            for value in re.findall(pattern, path.read_text(), re.MULTILINE)]


def read_cpu_ticks() -> tuple[int, int]:
    """Returns the machine's steal time and its total CPU time."""
    ticks = [int(value) for value in Path("/proc/stat").read_text().split()[1:9]]
    return ticks[-1], sum(ticks)


def run_rounds(arguments: argparse.Namespace) -> tuple[list[str], str]:
    """Returns the failures and a summary of what was checked."""
    rounds = QUICK_ROUNDS if arguments.quick else ROUNDS[:arguments.rounds]
    directories = [arguments.out / f"round-{index}" for index in range(len(rounds))]
    failures = []
    build_drivers()
    run_nodes = run_with_own_addresses if arguments.own_addresses else run_supervisor
    with enter_network_namespace(), run_nodes(arguments) as deployment:
        start_ticks = read_cpu_ticks()
        with run_busy_processes(arguments.busy_processes):
            for directory, plan in zip(directories, rounds):
                failures += run_round(deployment, directory, arguments.rate, plan)
        steal_ticks, total_ticks = map(sub, read_cpu_ticks(), start_ticks)
        with ThreadPoolExecutor(len(directories) + 2) as executor:
            checks = [executor.submit(check_history_files, deployment, directory, kind)
                      for kind in ("shared", "load", "own") for directory in directories]
        failures += [failure for check in checks for failure in check.result()]
    load_logs = [directory / "load.log" for directory in directories]
    peaks = list_log_values(arguments.out.glob("*/check-*.log"), r"^peak messages/s: (\d+)")
    return failures, (
        f"{len(deployment.nodes)} nodes, {len(rounds)} rounds, "
        f"{sum(list_log_values(load_logs, _ATTEMPT_PATTERN)):,} attempts, "
        f"{sum(list_log_values(load_logs, _OVERLOADED_PATTERN)):,} overloaded, "
        f"at most {max(peaks, default=0):,} messages/s, steal {steal_ticks / total_ticks:.0%}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gateways", type=int, default=800, help="count")
    parser.add_argument("--rate", type=int, default=PLANNED_RATE, help="attempts per second")
    selection = parser.add_mutually_exclusive_group()
    selection.add_argument("--rounds", type=int, default=len(ROUNDS), help="count",
                           choices=range(1, len(ROUNDS) + 1))
    selection.add_argument("--quick", action="store_true",
                           help="one round each of kills, pauses, and kills under overload")
    parser.add_argument("--own-addresses", action="store_true",
                        help="give each node its own loopback address, as a container has")
    parser.add_argument("--busy-processes", type=int, default=0,
                        help="count of processes that each compete for a core during the rounds")
    parser.add_argument("--out", type=lambda text: Path(text).resolve(),
                        help="new directory for the histories and logs; default: under $TMPDIR")
    arguments = parser.parse_args()
    if reason := find_missing_requirement():
        sys.exit(f"FAILED: {reason}")
    if arguments.out:
        arguments.out.mkdir(parents=True)
    else:
        arguments.out = Path(tempfile.mkdtemp(prefix="peak-"))
    start = time.monotonic()
    try:
        failures, summary = run_rounds(arguments)
    except (AssertionError, LookupError, OSError, RuntimeError) as error:
        traceback.print_exc(file=sys.stdout)
        failures, summary = [repr(error)], "incomplete"
    verdict = f"FAILED: {'; '.join(failures)}" if failures else "PASSED: no violation"
    print(f"{verdict} ({summary}, {time.monotonic() - start:.0f} s; logs in {arguments.out})")
    sys.exit(1 if failures else 0)


if __name__ == "__main__":
    main()
