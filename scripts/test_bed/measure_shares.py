#!/usr/bin/env python3
"""Measures one token's payments through a gateway while another caller floods one route. Prints JSON lines.

It floods each documented route of the gateway with a second token, and each of the gateway's validator as another
member. A mirror is flooded at the same time as the validator. The caller keeps --connections calls open, with the
largest pages and bodies, and repeats each at once, or after 250 ms if it was refused.

Exits with 1 if a p99 exceeds twice the usual one, or a server's memory grows by more than its limits allow, or a
flood gets no response.
SILVERBROOK selects the binary. Needs Linux, and 32 cores for the default placement.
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
import statistics
import struct
import sys
import tempfile
import time
import uuid
from collections import Counter
from dataclasses import dataclass
from multiprocessing.connection import Connection
from pathlib import Path

from measure_history import Ledger, fetch_json, print_result, read_result, wait_until

WARM_UP_SECONDS = 1.0
REFUSAL_DELAY_SECONDS = 0.25
MAX_P99_RATIO = 2
# Unread responses and incomplete requests, and the bodies of running calls. A gateway also has open submissions.
MAX_GROWTH_MIB = {"validator": 192 + 128, "mirror": 192 + 128, "gateway": 192 + 128 + 1024}
FUTURE_HEIGHT = "min_height=999999999&wait_ms=60000"


def encode_transfers(count: int, amount: int = 1) -> bytes:
    return json.dumps({"transfers": [{"from": 4, "to": 1, "amount": str(amount)}] * count}).encode()


PAYMENT = json.dumps({"transfers": [{"from": 0, "to": 1, "amount": "1"}]}).encode()
JUNK = bytes(240 << 10)
TOMORROW = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 86_400))
GRANT = {"account": 4, "grantee": 1, "expires_at": TOMORROW, "is_locked": False}
ROWS = "from,to,amount,reference\n" + "".join(f"4,1,1,row-{index}\n" for index in range(1024))
# In Borsh: 2,048 accounts with the grants of member 1, 1,000 amounts to search, and all batches.
GRANT_QUERY = struct.pack("<BHHIQBI2048I", 0, 1, 0, 0, 1000, 1, 2048, *range(2048))
SEARCH = struct.pack("<QQI", 0, 0, 1000) + b"".join(
    struct.pack("<BIQQ", 1, account, 1, 0) for account in range(1000)
)
SYNC_REQUEST = struct.pack("<BQQ", 2, 1, 1000)
# The queries and bodies of the routes that need some. A route that is listed twice is flooded twice.
GATEWAY_CALLS = [
    ("GET /v1/accounts/{account}", "", b""),
    ("GET /v1/accounts/{account}", FUTURE_HEIGHT, b""),
    ("GET /v1/accounts", "limit=1000", b""),
    ("GET /v1/accounts/{account}/statement", "limit=1000", b""),
    ("GET /v1/feed", "limit=1000", b""),
    ("GET /v1/grants", "role=owner", b""),
    ("POST /v1/transfers/dry-run", FUTURE_HEIGHT, PAYMENT.ljust(1 << 20)),
    ("POST /v1/transfers/dry-run", "", encode_transfers(1024)),
    ("POST /v1/accounts", "", b""),
    ("POST /v1/grants", "", json.dumps(GRANT).encode()),
    ("POST /v1/grants/{grant_id}/end", "", b""),
    ("POST /v1/runs", "repeat=true", ROWS.encode()),
    ("POST /v1/transfers", "", encode_transfers(1024)),
]
READ_CALLS = [
    ("GET /v1/accounts/{account}", FUTURE_HEIGHT, b""),
    ("GET /v1/accounts/{account}/statement", "format=csv", b""),
    ("GET /v1/headers", "from=1", b""),
    ("GET /v1/heights", "time_ms={time_ms}", b""),
    ("GET /v1/history-path", "height=1&audited_height=2", b""),
    ("GET /v1/members/{member}/feed", "limit=1000", b""),
    ("GET /v1/transfers", "limit=10000", b""),
    ("POST /v1/changes", "", JUNK),
    ("POST /v1/grants/proof", "", GRANT_QUERY),
    ("POST /v1/history-path/by-evidence", "height=1&audited_height=2", JUNK),
    ("POST /v1/members/{member}/payments/search", "", SEARCH),
    ("POST /v1/requests", "", JUNK),
    ("POST /v1/sync", "", SYNC_REQUEST),
]


@dataclass(frozen=True)
class Server:
    name: str
    port: int
    token: str
    pid: int


@dataclass(frozen=True)
class Call:
    method: str
    path: str
    body: bytes = b""


async def send_call(port: int, token: str, call: Call, source: str = "127.0.0.1") -> int:
    """Returns the HTTP status, or 0 without a response."""
    head = (
        f"{call.method} {call.path} HTTP/1.1\r\nhost: 127.0.0.1\r\nconnection: close\r\n"
        f"authorization: Bearer {token}\r\nidempotency-key: {uuid.uuid4()}\r\n"
        f"content-type: application/json\r\ncontent-length: {len(call.body)}\r\n\r\n"
    )
    try:
        reader, writer = await asyncio.open_connection("127.0.0.1", port, local_addr=(source, 0))
        with contextlib.closing(writer):
            writer.writelines([head.encode(), call.body])
            status = int((await reader.readline())[9:12] or 0)
            while await reader.read(1 << 20):
                pass
            return status
    except OSError:
        return 0


def flood_route(
    options: argparse.Namespace, server: Server, call: Call, core: int, result: Connection
) -> None:
    """Sends the number of responses with each status to `result`."""
    # A new address has no ports in TIME_WAIT.
    statuses, source = Counter[int](), f"127.1.{os.getpid() >> 8 & 255}.{os.getpid() & 255}"

    async def repeat_call() -> None:
        while True:
            status = await send_call(server.port, server.token, call, source)
            statuses[status] += 1
            if status != 200:
                await asyncio.sleep(REFUSAL_DELAY_SECONDS)

    async def run_callers() -> None:
        callers = [asyncio.create_task(repeat_call()) for _ in range(options.connections)]
        await asyncio.wait(callers, timeout=WARM_UP_SECONDS + options.seconds)
        result.send(statuses)
        # It closes all connections at once, without cancelling each task.
        os._exit(0)

    os.sched_setaffinity(0, {core})
    asyncio.run(run_callers())


async def measure_p99_ms(options: argparse.Namespace, payer: Server) -> float:
    """Pays at --payment-rate, from the scheduled times. A failed payment counts as infinite."""
    start, call = time.monotonic(), Call("POST", "/v1/transfers", PAYMENT)

    async def measure_payment(offset: float) -> float:
        await asyncio.sleep(start + offset - time.monotonic())
        status = await send_call(payer.port, payer.token, call)
        return time.monotonic() - start - offset if status == 200 else math.inf

    count = options.seconds * options.payment_rate
    payments = (measure_payment(index / options.payment_rate) for index in range(count))
    return round(sorted(await asyncio.gather(*payments))[int(0.99 * count)] * 1000, 0)


def read_peak_mib(pid: int) -> int:
    """The peak of the resident memory since the last call."""
    peak_kib = int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0])
    Path(f"/proc/{pid}/clear_refs").write_text("5")
    return peak_kib >> 10


def list_calls(server: Server, values: dict[str, object]) -> list[Call]:
    """At least one for each route of the server's OpenAPI document. Those that write come last."""
    paths = fetch_json(f"http://127.0.0.1:{server.port}/openapi.json")["paths"]
    routes = [f"{method.upper()} {path}" for path in paths for method in paths[path]]
    listed = GATEWAY_CALLS if server.name == "gateway" else READ_CALLS
    unlisted = [route for route in routes if all(route != entry[0] for entry in listed)]
    if posts := [route for route in unlisted if route.startswith("POST")]:
        raise RuntimeError(f"no body is defined for {posts} of the {server.name}")
    calls = []
    for route, query, body in [(route, "", b"") for route in unlisted] + listed:
        if route in routes:
            method, path = f"{route}?{query}".rstrip("?").format(**values).split()
            calls.append(Call(method, path, body))
    return calls


def start_servers(options: argparse.Namespace, ledger: Ledger) -> tuple[Server, list[Server]]:
    """Returns the gateway with the payer's token, and the three servers with that of the other caller."""
    payer, other = (
        ledger.run_command(f"token add --tokens tokens.toml --name {name}")["token"]
        for name in ("payer", "other --manage-grants")
    )
    gateway_port, mirror_port = options.base_port + 8, options.base_port + 9
    gateway = ledger.start_command(
        "gateway --cluster net --member 0 --data-dir gateway --create --tokens tokens.toml "
        f"--listen 127.0.0.1:{gateway_port}"
    )
    mirror = ledger.start_command(
        f"mirror --cluster net --member 2 --data-dir mirror --listen 127.0.0.1:{mirror_port}",
        options.mirror_cores,
    )
    for port in gateway_port, mirror_port:
        wait_until(f"port {port} is ready", lambda port=port: is_ready(port))  # type: ignore[misc]
    # `--cluster` signs as member 0, so the token of another member needs a profile.
    manifest = json.loads(Path("net/cluster.json").read_text())
    Path("profile.toml").write_text(
        f"genesis_root = '{manifest['genesis_root']}'\ngenesis_file = 'net/genesis.json'\n"
        f"transfer_key_file = 'net/validator-3/transfer.key'\nvalidator_urls = {ledger.urls}\n"
    )
    member = ledger.run_command("access token --profile profile.toml --validator 0")["token"]
    return Server("gateway", gateway_port, payer, gateway.pid), [
        Server("validator", options.base_port, member, ledger.validators[0].pid),
        Server("mirror", mirror_port, Path("mirror/token").read_text().strip(), mirror.pid),
        Server("gateway", gateway_port, other, gateway.pid),
    ]


def measure_routes(options: argparse.Namespace, cleanup: contextlib.ExitStack) -> int:
    """Returns the number of misses."""
    ledger = Ledger(options, cleanup, ["access.trust_loopback=false"])
    # The flooded validator only votes, because the memory of proofs would hide that of calls.
    config = Path("net/validator-0/node.toml")
    config.write_text(re.sub(r"(?m)^(prover|aggregator) = \d+", r"\1 = 0", config.read_text()))
    ledger.start_validators()
    read_result(ledger.start_load(options.load_seconds))
    saved = ledger.run_command("transfer --cluster net --from 0 --to 1 --amount 2 --key saved")
    payer, servers = start_servers(options, ledger)
    values: dict[str, object] = {
        "account": 0,
        "member": 0,
        "lane": "keys",
        "height": 1,
        "time_ms": int(time.time() * 1000),
        "position": f"{saved['height']}-{saved['index']}",
        "id": saved["request_id"],
        "key": "saved",
        "grant_id": "0" * 32,
    }
    floods: dict[tuple[bool, Call], list[Server]] = {}
    for server in servers:
        for call in list_calls(server, values):
            if re.search(options.routes, f"{server.name} {call.method} {call.path}"):
                floods.setdefault((server.name == "gateway", call), []).append(server)

    usual_runs = [asyncio.run(measure_p99_ms(options, payer)) for _ in range(3)]
    usual_ms, miss_count = statistics.median(usual_runs), 0
    usual_mib = {server.name: read_peak_mib(server.pid) for server in servers}
    print_result(usual_p99_ms=usual_runs, usual_peak_mib=usual_mib)
    for (_, call), targets in floods.items():
        processes = []
        for server, core in zip(targets, options.flood_cores):
            read_peak_mib(server.pid)
            receiver, sender = multiprocessing.Pipe(duplex=False)
            process = multiprocessing.Process(
                target=flood_route, args=(options, server, call, core, sender)
            )
            process.start()
            processes.append((process, receiver))
        time.sleep(WARM_UP_SECONDS)
        p99_ms = asyncio.run(measure_p99_ms(options, payer))
        statuses, growth_mib = {}, {}
        for server, (process, receiver) in zip(targets, processes):
            statuses[server.name] = receiver.recv()
            process.join()
            growth_mib[server.name] = read_peak_mib(server.pid) - usual_mib[server.name]
        is_met = p99_ms <= MAX_P99_RATIO * usual_ms and all(
            growth <= MAX_GROWTH_MIB[name] for name, growth in growth_mib.items()
        )
        # Without a response, only a flood of waiting calls has reached its server.
        is_met &= all(statuses.values()) or FUTURE_HEIGHT in call.path
        miss_count += not is_met
        print_result(
            route=f"{call.method} {call.path}",
            is_met=is_met,
            p99_ms=p99_ms if p99_ms < math.inf else None,
            growth_mib=growth_mib,
            statuses=statuses,
        )
    print_result(flood_count=len(floods), miss_count=miss_count)
    return miss_count


def is_ready(port: int) -> bool:
    return asyncio.run(send_call(port, "", Call("GET", "/ready"))) == 200


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--routes", default="", metavar="REGEX", help="of `SERVER METHOD PATH`")
    parser.add_argument("--connections", type=int, default=1000)
    parser.add_argument("--payment-rate", type=int, default=200, help="calls a second")
    parser.add_argument(
        "--rate", type=int, default=10_000, help="of the load that fills the history"
    )
    parser.add_argument("--load-seconds", type=int, default=10, help="of that load")
    parser.add_argument("--accounts", type=int, default=100_000)
    parser.add_argument("--seconds", type=int, default=2, help="of payments beside each flood")
    parser.add_argument("--validator-cores", nargs=4, default=["0-4", "5-9", "10-14", "15-19"])
    parser.add_argument("--mirror-cores", default="20-23")
    parser.add_argument("--client-cores", default="24-29", help="also of the gateway")
    parser.add_argument("--flood-cores", type=int, nargs=2, default=[30, 31])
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
        miss_count = measure_routes(options, cleanup)
    sys.exit(miss_count > 0)


if __name__ == "__main__":
    main()
