"""Times a settlement of 400 legs against 400 ordinary transfers, through a gateway.

Usage: python3 examples/market/measure_settlement.py BINARY [DEVNET_OPTION...]
"""

import json
import random
import statistics
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from datetime import UTC, datetime, timedelta
from pathlib import Path
from tempfile import TemporaryDirectory

from market import OPERATOR, Gateway, create_settlement, create_transfer

MEMBER_COUNT = 4
LEG_COUNT = 400
ROUND_COUNT = 40


def start_process(stack, directory, command):
    """Returns the first line of the output. The process is terminated when `stack` closes."""
    log = stack.enter_context((directory / "log").open("a"))
    process = subprocess.Popen(
        command, cwd=directory, stdout=subprocess.PIPE, stderr=log, text=True
    )
    stack.enter_context(process)
    stack.callback(process.terminate)
    line = process.stdout.readline()
    if not line:
        raise RuntimeError(f"{command} exited: {(directory / 'log').read_text()}")
    return line


def start_gateways(stack, binary, devnet_options):
    """Starts a ledger in which account `i` belongs to member `i % MEMBER_COUNT`."""
    directory = Path(stack.enter_context(TemporaryDirectory()))
    size = f"--validators {MEMBER_COUNT} --accounts {MEMBER_COUNT * LEG_COUNT}"
    devnet = f"devnet --dir ledger {size}"
    start_process(stack, directory, [binary, *devnet.split(), *devnet_options])
    for member in range(MEMBER_COUNT):
        name = f"gateway-{member}"
        gateway = (
            f"gateway --cluster ledger --member {member} --data-dir {name} --create "
            f"--token-file {name}.token --listen 127.0.0.1:0"
        )
        announcement = start_process(stack, directory, [binary, *gateway.split()])
        (directory / f"{name}.json").write_text(announcement)
    return [Gateway(directory, member) for member in range(MEMBER_COUNT)]


def create_mandate(gateways, account):
    grant = {
        "account": account,
        "grantee": OPERATOR,
        "expires_at": (datetime.now(UTC) + timedelta(days=1)).isoformat(),
        "is_locked": False,
    }
    owner = gateways[account % MEMBER_COUNT]
    (result,) = owner.submit_call("grants", grant, f"mandate-{account}")
    return {"account": account, "grant_id": result["grant_id"]}


def measure_calls(gateways):
    """Returns the latencies of each kind of call in milliseconds. The kinds alternate."""
    accounts = range(MEMBER_COUNT * LEG_COUNT)
    foreign = [account for account in accounts if account % MEMBER_COUNT != OPERATOR]
    debtors, payee = foreign[: LEG_COUNT - 1], foreign[-1]
    with ThreadPoolExecutor(32) as pool:
        debits = pool.map(lambda it: (create_mandate(gateways, it), 1), debtors)
    transfers = [
        create_transfer(account, payee, 1, reference="period")
        for account in accounts[OPERATOR::MEMBER_COUNT]
    ]
    bodies = {
        "settlement": create_settlement("period", debits, [(payee, len(debtors))]),
        "transfers": {"transfers": transfers},
    }
    latencies_ms = {kind: [] for kind in bodies}
    for number in range(ROUND_COUNT):
        for kind in sorted(bodies, reverse=number % 2 == 1):
            # Without a random delay, each call would wait for one whole batch interval.
            time.sleep(random.uniform(0, 0.1))
            start = time.perf_counter()
            gateways[OPERATOR].submit_call("transfers", bodies[kind], f"{kind}{number}")
            latencies_ms[kind].append(1000 * (time.perf_counter() - start))
    return latencies_ms


def main(binary, *devnet_options):
    with ExitStack() as stack:
        gateways = start_gateways(stack, Path(binary).resolve(), devnet_options)
        for kind, latencies_ms in measure_calls(gateways).items():
            percentiles = statistics.quantiles(latencies_ms, n=100)
            result = {f"p{it}_ms": round(percentiles[it - 1], 1) for it in (50, 90)}
            print(json.dumps({"kind": kind, **result}))


if __name__ == "__main__":
    main(*sys.argv[1:])
