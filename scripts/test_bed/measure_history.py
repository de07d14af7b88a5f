#!/usr/bin/env python3
"""Measures readers, a mirror or pruning on a new devnet of 4 validators under load. Prints JSON lines.

readers   The payments' p99 without and with readers on the leader, alternately.
mirror    A mirror's lag through kills, and its answers against the replay. With --liar, the
          binary needs the feature `adversary`.
pruning   The disk use of a validator without archives, beside three archivists.

SILVERBROOK selects the binary. Needs Linux, and 32 cores for the default placement.
"""

from __future__ import annotations

import argparse
import asyncio
import contextlib
import csv
import json
import os
import random
import re
import shutil
import signal
import subprocess
import tempfile
import time
import urllib.request
from collections import Counter
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

BINARY = os.environ.get(
    "SILVERBROOK", str(Path(__file__).resolve().parents[2] / "target/release/silverbrook")
)
INITIAL_BALANCE = 10**9
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def print_result(**fields: object) -> None:
    print(json.dumps(fields, separators=(",", ":")), flush=True)


def fetch_json(url: str) -> Any:
    """Returns None if the server is down or refuses."""
    try:
        with HTTP.open(url, timeout=30) as response:
            return json.loads(response.read() or "{}")
    except OSError:
        return None


def wait_until(description: str, is_done: Callable[[], object]) -> None:
    deadline = time.monotonic() + 300
    while not is_done():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out waiting until {description}")
        time.sleep(0.05)


def get_cpu_seconds(process: subprocess.Popen[str]) -> float:
    fields = Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


class Ledger:
    def __init__(
        self,
        options: argparse.Namespace,
        cleanup: contextlib.ExitStack,
        settings: Sequence[str] = (),
    ) -> None:
        self.options, self.cleanup = options, cleanup
        self.urls = [f"http://127.0.0.1:{options.base_port + 2 * index}" for index in range(4)]
        devnet = self.start_command(
            f"devnet --dir net --validators 4 --accounts {options.accounts} --base-port {options.base_port}"
            + "".join(f" --set {setting}" for setting in [*settings, *options.set]),
            ",".join(options.validator_cores),
        )
        # It only creates the ledger. A validator sizes its thread pools by the cores with which it starts.
        assert devnet.stdout
        devnet.stdout.readline()
        devnet.terminate()
        read_result(devnet)

    def start_command(self, arguments: str, cores: str | None = None) -> subprocess.Popen[str]:
        command = ["taskset", "-c", cores or self.options.client_cores, BINARY, *arguments.split()]
        with open("log", "a") as log:
            process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, text=True)
        self.cleanup.callback(process.wait)
        self.cleanup.callback(process.kill)
        return process

    def run_command(self, arguments: str, cores: str | None = None) -> Any:
        return read_result(self.start_command(arguments, cores))

    def start_validators(self, last_flags: str = "") -> None:
        self.validators = [
            self.start_command(
                f"node --config net/validator-{index}/node.toml {last_flags * (index == 3)}", cores
            )
            for index, cores in enumerate(self.options.validator_cores)
        ]
        wait_until(
            "the validators vote",
            lambda: all(self.get_status(index).get("can_vote") for index in range(4)),
        )
        self.run_command(f"export-proof --url {self.urls[0]} --output bundle --timeout 600")

    def start_load(self, seconds: int, flags: str = "") -> subprocess.Popen[str]:
        load = f"--rate {self.options.rate} --duration {seconds} --member-zipf 1 --seed {random.getrandbits(32)}"
        return self.start_command(f"bench --cluster net {load} {flags}")

    def get_status(self, index: int) -> Any:
        return fetch_json(f"{self.urls[index]}/v1/status") or {}


def read_result(process: subprocess.Popen[str]) -> Any:
    output = process.communicate()[0]
    if process.returncode != 0:
        raise RuntimeError(
            f"{process.args!r} exited with {process.returncode}: {output}{Path('log').read_text()[-1500:]}"
        )
    return json.loads(output.splitlines()[-1]) if output.startswith("{") else None


async def read_pages(
    port: int, options: argparse.Namespace, last_height: int, counts: Counter[str]
) -> None:
    """Reads feeds and statements from random heights, on one connection and without a pause."""
    reader, writer = await asyncio.open_connection("127.0.0.1", port, limit=1 << 20)
    with contextlib.closing(writer):
        while True:
            height = random.randint(1, last_height)
            path = random.choice(
                [
                    f"members/{random.randrange(4)}/feed?cursor={height}-0",
                    f"accounts/{int(options.accounts ** random.random()) - 1}/statement?from_height={height}",
                ]
            )
            writer.write(
                f"GET /v1/{path}&to_height={last_height}&limit=1000 HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n".encode()
            )
            head = await reader.readuntil(b"\r\n\r\n")
            body = await reader.readexactly(int(re.findall(rb"content-length: (\d+)", head)[0]))
            counts.update({head.split()[1].decode(): 1, "bytes": len(body)})


async def run_readers(ledger: Ledger, status: Any, load: subprocess.Popen[str]) -> Counter[str]:
    counts, port = Counter[str](), ledger.options.base_port + 2 * status["leader"]
    readers = [
        asyncio.create_task(read_pages(port, ledger.options, status["heights"]["applied"], counts))
        for _ in range(ledger.options.readers)
    ]
    while load.poll() is None:
        await asyncio.sleep(0.1)
    counts["failed_readers"] = sum(reader.done() for reader in readers)
    return counts


def measure_readers(options: argparse.Namespace, cleanup: contextlib.ExitStack) -> None:
    ledger = Ledger(options, cleanup)
    ledger.start_validators()
    read_result(ledger.start_load(options.seconds))
    for has_readers in [False, True] * options.repeats:
        status = ledger.get_status(0)
        leader = ledger.validators[status["leader"]]
        load, cpu_seconds = ledger.start_load(options.seconds), get_cpu_seconds(leader)
        reads = asyncio.run(run_readers(ledger, status, load)) if has_readers else None
        report = read_result(load)
        print_result(
            **{key: report[key] for key in ("p50_ms", "p99_ms")},
            unsaved=report["submitted"] - report["saved"],
            new_terms=ledger.get_status(0)["term"] - status["term"],
            leader_cpu_seconds=round(get_cpu_seconds(leader) - cpu_seconds),
            reads=reads,
        )


def measure_mirror(options: argparse.Namespace, cleanup: contextlib.ExitStack) -> None:
    ledger = Ledger(options, cleanup)
    ledger.start_validators("--byzantine lying-reads" * options.liar)
    address = f"127.0.0.1:{options.base_port + 8}"

    def start_mirror() -> subprocess.Popen[str]:
        return ledger.start_command(
            f"mirror --cluster net --member 3 --data-dir mirror --listen {address} --archive-interval 10"
            " --trust-loopback",
            options.mirror_cores,
        )

    def get_lag_ms() -> int:
        """By how much its newest batch is older than validator 0's."""
        newest_ms = ledger.get_status(0)["finalized_timestamp_ms"]
        status = fetch_json(f"http://{address}/v1/status") or {}
        return max(0, int(newest_ms - status.get("finalized_timestamp_ms", 0)))

    mirror, load = start_mirror(), ledger.start_load(3 * options.seconds, "--verify")
    wait_until("the load has started", lambda: ledger.get_status(0)["heights"]["finalized"] > 2)
    for period in range(3):
        started_at = time.monotonic()
        wait_until("the mirror has caught up", lambda: get_lag_ms() < 500)
        caught_up_at, cpu_seconds = time.monotonic(), get_cpu_seconds(mirror)
        lags: list[int] = []
        while time.monotonic() < started_at + options.seconds or not lags:
            lags.append(get_lag_ms())
            time.sleep(0.1)
        print_result(
            catch_up_seconds=round(caught_up_at - started_at, 1),
            median_lag_ms=sorted(lags)[len(lags) // 2],
            max_lag_ms=max(lags),
            cores=round(
                (get_cpu_seconds(mirror) - cpu_seconds) / (time.monotonic() - caught_up_at), 2
            ),
        )
        if period < 2:
            mirror.kill()
            mirror.wait()
            mirror = start_mirror()
    report, height = read_result(load), ledger.get_status(0)["heights"]["finalized"]
    wait_until(
        "the mirror has the last height",
        lambda: fetch_json(f"http://{address}/v1/accounts/0?min_height={height}"),
    )

    # `bench --verify` has compared the validators' balances with a replay of its own schedule.
    ledger.run_command("balances --cluster net --output balances.csv")
    ledger.run_command("history dump --data-dir mirror --format csv --output transfers.csv")
    changes, transfer_count = Counter[str](), 0
    with open("transfers.csv") as file:
        for transfer_count, row in enumerate(csv.DictReader(file), 1):
            if row["status"] == "applied":
                changes[row["from"]] -= int(row["amount"])
                changes[row["to"]] += int(row["amount"])
    with open("balances.csv") as file:
        balances = {row["account"]: int(row["balance"]) for row in csv.DictReader(file)}
    assert transfer_count == report["saved"] == report["submitted"], (transfer_count, report)
    assert all(
        balance == INITIAL_BALANCE + changes[account] for account, balance in balances.items()
    )
    for account in random.sample(list(changes), 1000):
        assert (
            int(fetch_json(f"http://{address}/v1/accounts/{account}")["balance"])
            == balances[account]
        )
    print_result(
        transfers=transfer_count, equal_balances=len(balances), payments_p99_ms=report["p99_ms"]
    )


def measure_pruning(options: argparse.Namespace, cleanup: contextlib.ExitStack) -> None:
    ledger = Ledger(
        options, cleanup, ["storage.archive_interval_seconds=10", "storage.min_history_days=0"]
    )
    for index in range(3):
        config = Path(f"net/validator-{index}/node.toml")
        config.write_text(
            config.read_text().replace("[storage]", "[storage]\narchive_dir = 'archives'")
        )
        ledger.run_command(f"history init-archive --config {config}")
    ledger.start_validators()
    ledger.run_command(
        "change propose --cluster net --output change.json"
        + "".join(f" --add-archivist {index}" for index in range(3))
    )
    ledger.run_command("change apply change.json --cluster net")

    def measure_directories(index: int) -> dict[str, int]:
        # `du` exits with 1 if the validator deletes a file during the scan.
        usage = subprocess.run(
            ["du", "-m", "-d1"],
            cwd=f"net/validator-{index}/data",
            capture_output=True,
            text=True,
            check=False,
        )
        sizes = (line.split() for line in usage.stdout.splitlines())
        return {
            name.removeprefix("./"): int(mib) for mib, name in sizes if int(mib) > 1 or name == "."
        }

    load, started_at = ledger.start_load(options.seconds), time.monotonic()
    while load.poll() is None:
        time.sleep(options.seconds / 20)
        print_result(
            seconds=round(time.monotonic() - started_at),
            aggregation_lag_seconds=ledger.get_status(3)["aggregation_lag_seconds"],
            archivist_mib=measure_directories(0)["."],
            mib=measure_directories(3),
        )
    report = read_result(load)
    print_result(**{key: report[key] for key in ("submitted", "saved", "p99_ms")})


def main() -> None:
    measurements = {
        "readers": measure_readers,
        "mirror": measure_mirror,
        "pruning": measure_pruning,
    }
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("measurement", choices=measurements)
    parser.add_argument("--rate", type=int, default=30000)
    parser.add_argument("--accounts", type=int, default=2000000)
    parser.add_argument("--seconds", type=int, default=20, help="of each run, or between two kills")
    parser.add_argument("--readers", type=int, default=400)
    parser.add_argument(
        "--repeats", type=int, default=3, help="of the runs without and with readers"
    )
    parser.add_argument(
        "--liar", action="store_true", help="the mirror's own validator forges its answers"
    )
    parser.add_argument("--validator-cores", nargs=4, default=["0-5", "6-11", "12-17", "18-23"])
    parser.add_argument("--mirror-cores", default="24-27")
    parser.add_argument("--client-cores", default="28-31")
    parser.add_argument("--base-port", type=int, default=7400)
    parser.add_argument(
        "--set", action="append", default=[], metavar="KEY=VALUE", help="as for `devnet`"
    )
    options = parser.parse_args()
    # The readers run in this process, on the cores that no other one uses in their measurement.
    subprocess.run(
        ["taskset", "-pc", options.mirror_cores, str(os.getpid())], check=True, capture_output=True
    )
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with contextlib.ExitStack() as cleanup:
        directory = tempfile.mkdtemp()
        cleanup.callback(shutil.rmtree, directory)
        os.chdir(directory)
        measurements[options.measurement](options, cleanup)


if __name__ == "__main__":
    main()
