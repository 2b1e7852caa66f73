"""Records and checks histories of a running cluster: `python3 -m blackbox --help`."""

import argparse
import gc
import resource
import shlex
import sys
import time
from collections import Counter
from dataclasses import fields, replace
from pathlib import Path

from .checks import CheckOptions, check_history, format_violations
from .deployment import MESSAGE_BOUND_PER_SECOND, Deployment
from .history import LIBRARY_PROTOCOLS, History, merge_histories, read_history
from .measurements import get_alarm_delays, get_claim_latencies
from .workload import Traffic, Workload

_DEFAULT_TRAFFIC = Traffic(claim_rate=1000, replay_rate=100, read_rate=50, lookup_rate=20,
                           page_rate=2, leave_fraction=0.02)


def record_history(arguments: argparse.Namespace) -> int:
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    deployment = Deployment(arguments.config)
    if arguments.capacity:
        deployment.create_sale(arguments.sale, arguments.capacity, arguments.max_quantity)
    else:
        deployment.call_api("GET", f"/v1/sales/{arguments.sale}")
    gateways = deployment.gateways[arguments.recorder_index::arguments.recorder_count]
    workload = Workload(deployment, arguments.seed + arguments.recorder_index, gateways)
    workload.batch_fraction = arguments.batch_fraction
    for protocol in LIBRARY_PROTOCOLS:
        if command := getattr(arguments, f"{protocol}_driver"):
            workload.start_library(protocol, command)
    workload.subscribe_to_alarm(arguments.sale)
    time.sleep(max(0.0, arguments.start_at - time.time()))
    workload.start_traffic(arguments.sale, Traffic(
        **{field.name: getattr(arguments, field.name) for field in fields(Traffic)}))
    time.sleep(arguments.seconds)
    workload.stop_traffic()
    unfinished_count = workload.wait_for_clients(timeout=30)
    time.sleep(CheckOptions.alarm_bound + 0.5)  # A missing alarm becomes a violation.
    workload.close_connections()
    workload.history.write_file(arguments.out)
    print(f"recorded {len(workload.history.operations)} operations; "
          f"{unfinished_count} clients have no final outcome")
    return 1 if unfinished_count else 0


def print_statistics(history: History) -> None:
    counts = Counter((operation.kind, operation.outcome) for operation in history.operations)
    for (kind, outcome), count in sorted(counts.items()):
        print(f"{kind:10} {outcome:13} {count}")
    failed_gateways = {gateway for fault in history.faults for gateway in fault.failed_gateways}
    latencies = [entry.seconds for entry in get_claim_latencies(
        history, excluded_gateways=failed_gateways)]
    lags = [operation.latest_start - operation.scheduled for operation in history.operations
            if operation.kind == "read" and operation.latest_start]
    for name, values in (("claim latency", latencies), ("recorder's schedule lag", lags),
                         ("alarm delay", get_alarm_delays(history, failed_gateways))):
        if values:
            values.sort()
            print(f"{name}: median {values[len(values) // 2] * 1000:.1f} ms, "
                  f"maximum {values[-1] * 1000:.1f} ms, {len(values)} samples")


def check_message_bound(deployment: Deployment) -> bool:
    statuses = [status for status in map(deployment.fetch_status, deployment.nodes) if status]
    peak, node_id = max((status["peak_messages_per_second"], status["id"]) for status in statuses)
    print(f"peak messages/s: {peak} at {node_id} (bound {MESSAGE_BOUND_PER_SECOND}); "
          f"{len(statuses)} of {len(deployment.nodes)} nodes answered")
    return bool(peak <= MESSAGE_BOUND_PER_SECOND)


def check_files(arguments: argparse.Namespace) -> int:
    gc.disable()  # Ledger rows have no cycles, and each collection would scan millions of them.
    histories = [read_history(path) for path in arguments.histories]
    exact = merge_histories(histories, 0.0)
    if not exact.operations:
        raise ValueError("the histories contain no operations")
    deployment = Deployment(arguments.config) if arguments.config else None
    for sale in {operation.sale for operation in exact.operations} - set(exact.ledgers):
        if not deployment:
            raise ValueError(f"no history has the ledger of sale {sale}; pass --config")
        exact.ledgers[sale] = deployment.fetch_ledger(sale)
    options = CheckOptions(
        is_complete=not arguments.shared_sale, has_all_faults=not arguments.unlisted_faults,
        has_gateway_delays=False, clock_error=arguments.clock_error_ms / 1000,
        delivery_delay=arguments.delivery_delay_ms / 1000)
    violations = check_history(merge_histories([exact], options.clock_error), options)
    if options.clock_error:
        # The operations of one recorder share a clock, so their order needs no margin.
        for history in histories:
            violations += check_history(History(history.operations, exact.faults, exact.ledgers),
                                        replace(options, is_complete=False))
    print_statistics(exact)
    is_bound_kept = check_message_bound(deployment) if deployment else True
    print(format_violations(violations) or "no violations")
    return 1 if violations or not is_bound_kept else 0


def build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python3 -m blackbox")
    commands = parser.add_subparsers(required=True)
    formatter = argparse.ArgumentDefaultsHelpFormatter
    record = commands.add_parser("record", help="run clients and write their history",
                                 formatter_class=formatter)
    record.set_defaults(run=record_history)
    record.add_argument("--config", type=Path, required=True, help="cluster.toml, beside secrets/")
    record.add_argument("--sale", required=True)
    record.add_argument("--capacity", type=int, help="create the sale; omit to use an existing one")
    record.add_argument("--out", type=Path, required=True, help="history file to write")
    record.add_argument("--seconds", type=float, default=10, help="duration of the traffic")
    record.add_argument("--start-at", type=float, default=0,
                        help="Unix time at which the traffic starts; 0 is at once")
    record.add_argument("--seed", type=int, default=0, help="seed of the arrival process")
    record.add_argument("--recorder-index", type=int, default=0, help="first gateway to use")
    record.add_argument("--recorder-count", type=int, default=1, help="stride between gateways")
    record.add_argument("--batch-fraction", type=float, default=0,
                        help="fraction of the requests on keys that are sent in batches")
    for protocol in LIBRARY_PROTOCOLS:
        record.add_argument(f"--{protocol}-driver", type=shlex.split, metavar="COMMAND",
                            help="also send requests through this client library's driver")
    for field in fields(Traffic):
        default = getattr(_DEFAULT_TRAFFIC, field.name)
        record.add_argument("--" + field.name.replace("_", "-"), default=default,
                            type=int if field.name.startswith("max_") else float,
                            help="see Traffic in workload.py")
    check = commands.add_parser("check", help="merge histories and check them",
                                formatter_class=formatter)
    check.set_defaults(run=check_files)
    check.add_argument("histories", type=Path, nargs="+")
    check.add_argument("--config", type=Path, help="fetch ledgers and message peaks from here")
    check.add_argument("--shared-sale", action="store_true",
                       help="unrecorded clients used the same sale")
    check.add_argument("--unlisted-faults", action="store_true",
                       help="gateways failed, and no history has a fault record for them")
    check.add_argument("--clock-error-ms", type=float, default=0.1,
                       help="largest error of any recorder's or root replica's clock")
    check.add_argument("--delivery-delay-ms", type=float, default=10,
                       help="longest network delay from a gateway to a recorder")
    return parser


def main() -> int:
    arguments = build_parser().parse_args()
    try:
        return int(arguments.run(arguments))
    except (OSError, RuntimeError, ValueError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 2


if __name__ == "__main__":
    sys.exit(main())
