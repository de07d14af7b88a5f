"""Runs and checks one measurement on several Linux hosts. scripts/test_bed/README.md describes it."""

import argparse
import shlex
import signal
import sys
from pathlib import Path

from check import check_outputs
from driver import run_on_all_hosts
from host import run_host
from plan import parse_hosts

DEFAULT_BINARY = Path(__file__).resolve().parents[2] / "target/release/silverbrook"


def create_measurement_parser() -> argparse.ArgumentParser:
    """The options that must be equal on every host."""
    parser = argparse.ArgumentParser(add_help=False)
    add = parser.add_argument
    add("--hosts", required=True, type=parse_hosts, metavar="NAME[:VALIDATORS[:SITE]],...")
    add("--binary", default=str(DEFAULT_BINARY), help="the build to measure")
    add("--base-port", type=int, default=7400, help="validator i uses PORT + 2i and the next")
    add("--accounts", type=int, default=2_000_000)
    add("--rate", type=float, default=30_000, help="transfers per second, from all hosts together")
    add("--duration", type=int, default=60, help="seconds of load")
    add("--drain", type=int, default=15, help="seconds to wait for receipts after the load")
    add("--seed", type=int, default=0, help="of the placement, the crashes and the schedule")
    add("--workload", type=shlex.split, default="--member-zipf 0.7", help="load options of bench")
    add("--bench-options", type=shlex.split, default="", help="its other options, for each host")
    add("--devnet-options", type=shlex.split, default="", help="such as --set, for experiments")
    add("--gateway", type=int, metavar="MEMBER", help="send this member's load through a gateway")
    add("--crash", type=int, default=0, metavar="COUNT", help="kill the leader and random others")
    add("--byzantine", metavar="KIND:COUNT", help="needs a build with the adversary feature")
    add("--stall", type=int, default=0, metavar="SECONDS", help="pause every validator this long")
    add("--changes", action="store_true", help="change keys and members from --fault-at on")
    add("--fault-at", type=int, default=20, help="the second of the load at which faults start")
    add("--restart-at", type=int, help="the second at which the crashed validators start again")
    return parser


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="test_bed", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)

    host = commands.add_parser(
        "host", parents=[create_measurement_parser()], help="run one host's part"
    )
    host.add_argument("--index", required=True, type=int, help="of this host in --hosts")
    host.add_argument("--start-at", required=True, type=int, help="Unix time of the first transfer")
    host.add_argument("--data", required=True, type=Path, help="holds the ledger during the run")
    host.add_argument("--output", required=True, type=Path, help="receives this host's results")

    checker = argparse.ArgumentParser(add_help=False)
    checker.add_argument("--checker", default=str(DEFAULT_BINARY), help="the build that replays")
    check = commands.add_parser("check", parents=[checker], help="check and report one run")
    check.add_argument("outputs", nargs="+", type=Path, help="each host's --output directory")

    run = commands.add_parser("run", parents=[checker], help="run all hosts, collect and check")
    run.add_argument("--remote", default="ssh {host}", help="runs its last argument on {host}")
    run.add_argument("--startup", type=int, default=45, help="seconds until the load starts")
    run.add_argument("--data", required=True, type=Path, help="a directory on each host")
    run.add_argument("--output", required=True, type=Path, help="a new local directory")
    run.add_argument("options", nargs="+", help="after --, the measurement options of `host`")
    return parser


def main() -> int:
    options = create_parser().parse_args()
    # The exception stops the child processes and deletes the ledger.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    if options.command == "host":
        return run_host(options)
    if options.command == "run":
        hosts = create_measurement_parser().parse_args(options.options).hosts
        options.outputs = run_on_all_hosts(hosts, options)
    return check_outputs(options.outputs, options.checker)


if __name__ == "__main__":
    sys.exit(main())
