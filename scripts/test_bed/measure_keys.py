#!/usr/bin/env python3
"""Measures what idempotency keys cost, on a devnet of 4 validators in DIRECTORY.

measure_keys.py fill DIRECTORY COUNT     pays COUNT keys, and prints the validators' memory after each quarter
measure_keys.py recover DIRECTORY COUNT  times a gateway's rebuild of those keys, and then failovers
measure_keys.py post DIRECTORY COUNT     posts at least COUNT calls to a gateway, and then does as `submit`
measure_keys.py submit DIRECTORY COUNT   times a new host's first file, of COUNT rows

Further arguments go to `devnet`. Build first: cargo build --release --workspace --bins --example submit_keys
"""

from __future__ import annotations

import http.client
import json
import os
import random
import subprocess
import sys
import tempfile
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

BUILD = Path(__file__).parents[2] / "target/release"
CALLER_COUNT = 200
FAILOVER_COUNT = 5
POST_RATE = 24_000

mode, directory, key_count = sys.argv[1], Path(sys.argv[2]), int(sys.argv[3])
cleanup = ExitStack()


def start_command(*arguments: str | Path) -> tuple[subprocess.Popen[bytes], bytes]:
    """Returns the process and its first line of output."""
    process = subprocess.Popen([BUILD / "silverbrook", *arguments], stdout=subprocess.PIPE)
    cleanup.callback(process.wait)
    cleanup.callback(process.terminate)
    assert process.stdout
    return process, process.stdout.readline()


def read_balance() -> int:
    arguments = [str(BUILD / "silverbrook"), "balance", f"--cluster={directory}", "--account=1"]
    return int(json.loads(subprocess.check_output(arguments))["balance"])


class Gateway:
    def __init__(self, data_directory: str) -> None:
        self.process, line = start_command(
            "gateway",
            "--cluster",
            directory,
            "--member",
            "0",
            "--create",
            "--listen",
            "127.0.0.1:0",
            "--data-dir",
            data_directory,
            "--token-file",
            directory / "token",
        )
        self.address = json.loads(line)["url"].removeprefix("http://")
        self.token = (directory / "token").read_text().strip()
        while self.send_call("GET", "/ready")[0] != 200:
            time.sleep(0.05)

    def send_call(
        self, method: str, path: str, key: str = "", body: str | None = None
    ) -> tuple[int, bytes]:
        connection = http.client.HTTPConnection(self.address)
        headers = {
            "Authorization": f"Bearer {self.token}",
            "Idempotency-Key": key,
            "Content-Type": "application/json",
        }
        connection.request(method, path, body, headers)
        response = connection.getresponse()
        return response.status, response.read()

    def pay_key(self, key: str, reference: int = 0) -> None:
        body = json.dumps(
            {"transfers": [{"from": 0, "to": 1, "amount": "1", "reference": str(reference)}]}
        )
        status, response = self.send_call("POST", "/v1/transfers?wait_ms=60000", key, body)
        assert status == 200 and b"applied" in response, response


def fill_ledger() -> None:
    pids = [
        entry["pid"] for entry in json.loads((directory / "cluster.json").read_text())["validators"]
    ]
    start_balance, start = read_balance(), time.monotonic()
    load = subprocess.Popen([BUILD / "examples/submit_keys", directory, str(key_count)])
    for quarter in range(1, 5):
        while not load.poll() and read_balance() - start_balance < key_count * quarter // 4:
            time.sleep(1)
        statuses = [Path(f"/proc/{pid}/status").read_text() for pid in pids]
        memory = [int(status.split("RssAnon:")[1].split()[0]) >> 10 for status in statuses]
        print(
            f"{key_count * quarter // 4} keys, {time.monotonic() - start:.0f} s: validators use {memory} MiB"
        )
    assert load.wait() == 0


def time_failover(active: Gateway, standby: Gateway) -> float:
    """Returns the seconds from `kill -9` until the standby has answered every interrupted call."""

    def pay_until_failover(_: int) -> int:
        paid_count = 0
        time.sleep(random.random())
        while True:
            key, paid_count = str(uuid.uuid4()), paid_count + 1
            try:
                active.pay_key(key)
            except (OSError, http.client.HTTPException):
                standby.pay_key(key)
                return paid_count

    start_balance = read_balance()
    with ThreadPoolExecutor(CALLER_COUNT) as pool:
        counts = pool.map(pay_until_failover, range(CALLER_COUNT))
        time.sleep(2 + random.random())
        start = time.monotonic()
        active.process.kill()
        paid_count, seconds = sum(counts), time.monotonic() - start
    active.process.wait()
    assert read_balance() - start_balance == paid_count
    return round(seconds, 2)


def time_recovery() -> None:
    first, second = (
        cleanup.enter_context(tempfile.TemporaryDirectory(dir=directory)) for _ in range(2)
    )
    start_balance, start = read_balance(), time.monotonic()
    standby = Gateway(first)
    print(f"rebuild: {time.monotonic() - start:.1f} s")
    for index in random.sample(range(key_count), 1000):
        standby.pay_key(f"trade-{index}", index)
    assert read_balance() == start_balance
    print(
        "failover seconds:",
        [time_failover(Gateway(second), standby) for _ in range(FAILOVER_COUNT)],
    )


def post_calls() -> None:
    """`bench` posts 7 in 8 of member 0's transfers."""
    duration = key_count * 8 // 7 // POST_RATE + 2
    load = f"--gateway 0 --dominant-share 1 --rate {POST_RATE} --duration {duration}"
    subprocess.check_call([BUILD / "silverbrook", "bench", "--cluster", directory, *load.split()])
    time_first_file(2)


def time_first_file(row_count: int = key_count) -> None:
    host = Path(cleanup.enter_context(tempfile.TemporaryDirectory(dir=directory)))
    manifest = json.loads((directory / "cluster.json").read_text())
    (host / "profile.toml").write_text(
        f"genesis_root = '{manifest['genesis_root']}'\ngenesis_file = '../genesis.json'\n"
        "transfer_key_file = '../validator-0/transfer.key'\npreferred_validator = 0\n"
        f"validator_urls = {[entry['api_url'] for entry in manifest['validators']]}\n"
    )
    rows = (f"0,1,54321,Invoice {uuid.uuid4()},{uuid.uuid4()}\n" for _ in range(row_count))
    (host / "rows.csv").write_text("from,to,amount,reference,id\n" + "".join(rows))
    start = time.monotonic()
    arguments = ["submit", "--profile=profile.toml", "--transfers=rows.csv"]
    process = subprocess.Popen([BUILD / "silverbrook", *arguments], cwd=host)
    os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOWAIT)
    seconds, counters = time.monotonic() - start, Path(f"/proc/{process.pid}/io").read_text()
    assert process.wait() == 0
    written_mib = int(counters.split("wchar:")[1].split()[0]) / 2**20
    print(f"first submit: {seconds:.2f} s, {written_mib:.2f} MiB written")


with cleanup:
    start_command(
        "devnet", "--dir", directory, "--validators", "4", "--accounts", "8", *sys.argv[4:]
    )
    modes: dict[str, Callable[[], None]] = {
        "fill": fill_ledger,
        "recover": time_recovery,
        "post": post_calls,
        "submit": time_first_file,
    }
    modes[mode]()
