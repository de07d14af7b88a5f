#!/usr/bin/env python3
"""Finds the capacity of a new devnet of 4 validators, and then offers twice as much.

Members 0 to 2 send the load in equal shares, and member 3 sends 100 transfers a second. The rate rises
in steps until less than 90% is saved. The capacity is the most that a step saved. Prints one line of
JSON for each step, and one for the overload. Unknown arguments go to `devnet`. Needs Linux.
"""

from __future__ import annotations

import argparse
import csv
import json
import subprocess
import tempfile
import time
import urllib.request
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

SILVERBROOK = Path(__file__).parents[2] / "target/release/silverbrook"
LIGHT_RATE = 100
STEP_FACTOR = 1.25
WINDOW_SECONDS = 20
# No receipt can arrive before the first batches are proved.
WARM_UP_SECONDS = 3

parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
parser.add_argument(
    "--first-rate", type=int, default=30_000, help="transfers a second in the first step"
)
parser.add_argument(
    "--duration", type=int, default=300, help="seconds of overload, a multiple of 20"
)
options, devnet_arguments = parser.parse_known_args()
cleanup = ExitStack()
directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))


def start_command(*arguments: str) -> subprocess.Popen[bytes]:
    process = subprocess.Popen([SILVERBROOK, *arguments], stdout=subprocess.PIPE)
    cleanup.callback(process.wait)
    cleanup.callback(process.terminate)
    return process


def sample_validators(maxima: Counter[str]) -> None:
    """Raises each of `maxima` to the highest present value among the validators."""
    for validator in json.loads((directory / "cluster.json").read_text())["validators"]:
        with urllib.request.urlopen(validator["api_url"] + "/metrics", timeout=30) as response:
            lines = response.read().decode().splitlines()
        metrics = dict(line.rsplit(" ", 1) for line in lines if line.startswith("silverbrook_"))
        for name in ("term", "aggregation_lag_seconds", "pending_operations"):
            maxima[name] = max(maxima[name], round(float(metrics[f"silverbrook_{name}"])))
        status = Path(f"/proc/{validator['pid']}/status").read_text()
        maxima["resident_mib"] = max(
            maxima["resident_mib"], int(status.split("VmRSS:")[1].split()[0]) >> 10
        )


def offer_load(rate: int, seconds: int) -> int:
    """Returns the transfers of members 0 to 2 that were saved a second."""
    common = [
        "bench",
        f"--cluster={directory}",
        f"--duration={WARM_UP_SECONDS + seconds}",
        "--member-zipf=0",
    ]
    timeline = directory / f"timeline-{rate}.csv"
    # `--rate` counts all four members.
    heavy = start_command(
        *common, f"--rate={rate * 4 // 3}", "--members=0-2", f"--timeline={timeline}"
    )
    light = start_command(*common, f"--rate={LIGHT_RATE * 4}", "--members=3-3")
    maxima: Counter[str] = Counter()
    while heavy.poll() is None or light.poll() is None:
        sample_validators(maxima)
        time.sleep(1)
    heavy_report, light_report = (
        json.loads(process.communicate()[0]) for process in (heavy, light)
    )
    with timeline.open() as file:
        saved = [int(row["saved"]) for row in csv.DictReader(file)][WARM_UP_SECONDS:][:seconds]
    starts = range(0, seconds, WINDOW_SECONDS)
    disk_usage = subprocess.run(
        ["du", "-sm", directory / "validator-0"], capture_output=True, check=False
    )
    result = {
        "offered": rate,
        "saved_by_window": [
            sum(saved[start : start + WINDOW_SECONDS]) // WINDOW_SECONDS for start in starts
        ],
        "light_p99_ms": light_report["p99_ms"],
        **{
            name: heavy_report[name]
            for name in ("accepted_p99_ms", "max_send_delay_ms", "statuses")
        },
        "maxima": maxima,
        "disk_mib": int(disk_usage.stdout.split()[0]),
    }
    print(json.dumps(result), flush=True)
    return sum(saved) // seconds


with cleanup:
    devnet = start_command("devnet", f"--dir={directory}", "--validators=4", *devnet_arguments)
    assert devnet.stdout and devnet.stdout.readline(), "devnet did not start"
    step_rate, capacity = options.first_rate, 0
    while (capacity := max(capacity, offer_load(step_rate, WINDOW_SECONDS))) >= 0.9 * step_rate:
        step_rate = round(step_rate * STEP_FACTOR)
    offer_load(2 * capacity, options.duration)
