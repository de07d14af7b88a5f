#!/usr/bin/env python3
"""Measures one token's payments through a gateway while another caller floods one route. Prints JSON lines.

The other caller is a second token of that gateway, or another member at the gateway's validator. It
keeps --connections calls open, and repeats each at once, or after 250 ms if it was refused.

SILVERBROOK selects the binary. Needs Linux.
"""

from __future__ import annotations

import argparse
import asyncio
import contextlib
import json
import math
import multiprocessing
import os
import re
import resource
import shutil
import signal
import tempfile
import time
import uuid
from pathlib import Path

from measure_history import Ledger, print_result, read_result, wait_until

TRANSFER = json.dumps({"transfers": [{"from": 0, "to": 1, "amount": "1"}]}).encode()
FUTURE_HEIGHT = "min_height=999999999&wait_ms=60000"
# The server, the path, and the body of a POST.
ROUTES = [
    ("gateway", f"/v1/accounts/0?{FUTURE_HEIGHT}", b""),
    ("gateway", f"/v1/transfers/dry-run?{FUTURE_HEIGHT}", TRANSFER.ljust(1 << 20)),
    ("gateway", "/v1/accounts/0", b""),
    ("gateway", "/v1/accounts", b""),
    ("gateway", "/v1/feed?limit=1000", b""),
    ("gateway", "/v1/accounts/0/statement?limit=1000", b""),
    ("validator", "/v1/members/1/lanes/keys", b""),
    ("validator", "/v1/members/1/feed/proof", b""),
    ("validator", "/v1/accounts/1/statement?format=csv", b""),
    ("validator", "/v1/accounts", b""),
    ("validator", "/v1/accounts/1/proof", b""),
]


async def send_call(port: int, path: str, token: str, body: bytes, source: str) -> int:
    """Returns the HTTP status, or 0 without a response."""
    head = (
        f"{'POST' if body else 'GET'} {path} HTTP/1.1\r\nhost: 127.0.0.1\r\nconnection: close\r\n"
        f"authorization: Bearer {token}\r\nidempotency-key: {uuid.uuid4()}\r\n"
        f"content-type: application/json\r\ncontent-length: {len(body)}\r\n\r\n"
    )
    try:
        reader, writer = await asyncio.open_connection("127.0.0.1", port, local_addr=(source, 0))
        with contextlib.closing(writer):
            writer.writelines([head.encode(), body])
            return int((await reader.read())[9:12] or 0)
    except OSError:
        return 0


def flood_route(options: argparse.Namespace, port: int, path: str, token: str, body: bytes) -> None:
    async def repeat_call() -> None:
        while True:
            if await send_call(port, path, token, body, "127.0.0.2") != 200:
                await asyncio.sleep(0.25)

    async def run_callers() -> None:
        callers = [asyncio.create_task(repeat_call()) for _ in range(options.connections)]
        await asyncio.wait(callers, timeout=options.seconds + 2)
        # It closes all connections at once, without cancelling each task.
        os._exit(0)

    os.sched_setaffinity(0, {options.flood_core})
    asyncio.run(run_callers())


async def measure_p99_ms(options: argparse.Namespace, port: int, token: str) -> float:
    """Pays at --payment-rate, from the scheduled times. A failed payment counts as infinite."""
    start = time.monotonic()

    async def measure_payment(offset: float) -> float:
        await asyncio.sleep(start + offset - time.monotonic())
        status = await send_call(port, "/v1/transfers", token, TRANSFER, "127.0.0.1")
        return time.monotonic() - start - offset if status == 200 else math.inf

    count = options.seconds * options.payment_rate
    payments = (measure_payment(index / options.payment_rate) for index in range(count))
    return round(sorted(await asyncio.gather(*payments))[int(0.99 * count)] * 1000, 0)


def read_peak_mib(pid: int) -> int:
    """The peak of the resident memory since the last call."""
    peak_kib = int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0])
    Path(f"/proc/{pid}/clear_refs").write_text("5")
    return peak_kib >> 10


def measure_routes(options: argparse.Namespace, cleanup: contextlib.ExitStack) -> None:
    ledger = Ledger(options, cleanup, ["access.trust_loopback=false"])
    ledger.start_validators()
    read_result(ledger.start_load(options.seconds))
    payer, reader = (
        ledger.run_command(f"token add --tokens tokens.toml --name {name}")["token"]
        for name in ("payer", "reader --read-only")
    )
    port = options.base_port + 8
    gateway = ledger.start_command(
        "gateway --cluster net --member 0 --data-dir gateway --create --tokens tokens.toml "
        f"--listen 127.0.0.1:{port}"
    )
    wait_until("the gateway is ready", lambda: is_ready(port))
    # `--cluster` signs as member 0, so the token of another member needs a profile.
    manifest = json.loads(Path("net/cluster.json").read_text())
    Path("profile.toml").write_text(
        f"genesis_root = '{manifest['genesis_root']}'\ngenesis_file = 'net/genesis.json'\n"
        f"transfer_key_file = 'net/validator-3/transfer.key'\nvalidator_urls = {ledger.urls}\n"
    )
    member = ledger.run_command("access token --profile profile.toml --validator 0")["token"]
    servers = {
        "gateway": (port, reader, gateway.pid),
        "validator": (options.base_port, member, ledger.validators[0].pid),
    }
    for server, path, body in ROUTES * options.repeats:
        server_port, token, pid = servers[server]
        read_peak_mib(pid)
        usual_ms = asyncio.run(measure_p99_ms(options, port, payer))
        usual_mib = read_peak_mib(pid)
        flood = multiprocessing.Process(
            target=flood_route, args=(options, server_port, path, token, body)
        )
        flood.start()
        time.sleep(2)
        flooded_ms = asyncio.run(measure_p99_ms(options, port, payer))
        flood.join()
        print_result(
            server=server,
            path=path,
            p99_ms=[usual_ms, flooded_ms],
            peak_mib=[usual_mib, read_peak_mib(pid)],
        )


def is_ready(port: int) -> bool:
    return asyncio.run(send_call(port, "/ready", "", b"", "127.0.0.1")) == 200


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--connections", type=int, default=1000)
    parser.add_argument("--payment-rate", type=int, default=50, help="calls a second")
    parser.add_argument(
        "--rate", type=int, default=10_000, help="of the load that fills the history"
    )
    parser.add_argument("--accounts", type=int, default=100_000)
    parser.add_argument("--seconds", type=int, default=10, help="of each run")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--validator-cores", nargs=4, default=["0-5", "6-11", "12-17", "18-23"])
    parser.add_argument("--client-cores", default="24-30", help="also of the gateway")
    parser.add_argument("--flood-core", type=int, default=31)
    parser.add_argument("--base-port", type=int, default=7400)
    parser.add_argument(
        "--set", action="append", default=[], metavar="KEY=VALUE", help="as for `devnet`"
    )
    options = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with contextlib.ExitStack() as cleanup:
        directory = tempfile.mkdtemp()
        cleanup.callback(shutil.rmtree, directory)
        os.chdir(directory)
        measure_routes(options, cleanup)


if __name__ == "__main__":
    main()
