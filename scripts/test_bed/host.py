"""One host's part of a measurement. Hosts coordinate only through their clocks."""

import hashlib
import json
import lzma
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from argparse import Namespace
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from changes import ChangeSchedule
from clock import measure_clock_offset, serve_time
from plan import JsonObject, assign_roles, list_validator_hosts
from usage import read_host_counters
from validator import Validator

RESULT_FILE = "host.json.xz"
RECEIPTS_FILE = "receipts.csv.xz"
# Validators run this long after the drain, so that the load hosts can read the balances.
BALANCES_TIMEOUT_S = 10
# The tables of node.toml that `devnet` fits to the hardware, and `init` leaves at their defaults.
SIZED_TABLES = ("[threads]", "[replica]")
LOG_FILTER = "info,fjall=warn,lsm_tree=warn,stages=debug"
# The clocks are compared this long before the load starts.
CLOCK_LEAD_S = 4


def run_host(options: Namespace) -> int:
    if not 0 <= options.index < len(options.hosts):
        sys.exit(f"--index is {options.index}, expected 0 to {len(options.hosts) - 1}")
    if options.start_at < time.time():
        sys.exit(f"--start-at {options.start_at} has passed")
    if (options.output / RESULT_FILE).exists():
        sys.exit(f"--output {options.output} holds an earlier run")
    for directory in (options.data, options.output):
        directory.mkdir(parents=True, exist_ok=True)
    local_options = ("index", "data", "output", "binary")
    shared = {name: value for name, value in vars(options).items() if name not in local_options}
    result: JsonObject = {"index": options.index, "options": shared, "validators": [], "errors": []}
    with ExitStack() as stack:
        cluster = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.data)))
        try:
            HostRun(options, cluster, stack, result).run_measurement()
        except (OSError, RuntimeError) as error:
            result["errors"].append(str(error))
    (options.output / RESULT_FILE).write_bytes(lzma.compress(json.dumps(result).encode()))
    print(json.dumps({key: result.get(key) for key in ("index", "bench", "errors")}))
    return 1 if result["errors"] else 0


def remove_sizing(config_text: str) -> str:
    lines, is_sized = [], False
    for line in config_text.splitlines(keepends=True):
        if line.startswith("["):
            is_sized = line.strip() in SIZED_TABLES
        if not is_sized:
            lines.append(line)
    return "".join(lines)


def hash_file(path: Path) -> str:
    return hashlib.sha256(path.read_bytes()).hexdigest()


class HostRun:
    def __init__(
        self, options: Namespace, cluster: Path, stack: ExitStack, result: JsonObject
    ) -> None:
        self.options, self.cluster, self.stack, self.result = options, cluster, stack, result
        self.roles = assign_roles(options.hosts, options.seed)
        self.role = self.roles[options.index]
        self.log = stack.enter_context((options.output / "commands.log").open("ab"))

    def run_measurement(self) -> None:
        options = self.options
        if options.index == 0:
            self.stack.enter_context(serve_time(options.base_port - 1))
        self.generate_cluster()
        validators = self.start_validators() if self.role.validators else []
        pool = self.stack.enter_context(ThreadPoolExecutor(len(validators) + 2))
        stop_event = threading.Event()
        self.stack.callback(stop_event.set)
        end_second = options.duration + options.drain + BALANCES_TIMEOUT_S
        records = [pool.submit(entry.run_schedule, end_second, stop_event) for entry in validators]
        samples = pool.submit(self.sample_host, stop_event)
        schedule = ChangeSchedule(self, validators)
        changes = pool.submit(schedule.run_changes, stop_event) if options.changes else None
        try:
            if self.role.members:
                self.send_load()
            self.result["changes"] = changes.result() if changes else []
        except RuntimeError as error:
            # The validators must outlast a failed client, or they would be a fault of the run.
            self.result["errors"].append(str(error))
        self.result["validators"] = [record.result() for record in records]
        self.result |= samples.result()
        for record, validator in zip(self.result["validators"], validators):
            log_tail, record["trace"] = validator.read_log()
            path = options.output / f"validator-{record['index']}.log.xz"
            path.write_bytes(lzma.compress(log_tail.encode()))

    def sample_host(self, stop_event: threading.Event) -> JsonObject:
        options = self.options
        stop_event.wait(options.start_at - CLOCK_LEAD_S - time.time())
        offset_ms = measure_clock_offset(options.hosts[0].name, options.base_port - 1)
        counters = []
        for second in (0, options.duration):
            stop_event.wait(options.start_at + second - time.time())
            counters.append(read_host_counters())
        return {
            "clock_offset_ms": offset_ms,
            "counters": counters,
            "cpus": os.cpu_count(),
            "members": list(self.role.members),
        }

    def generate_cluster(self) -> None:
        options = self.options
        names = list_validator_hosts(options.hosts, self.roles)
        # The start time makes the keys differ from those of any process left by an earlier run.
        self.run_command(
            "devnet",
            "--generate-only",
            f"--dir={self.cluster}",
            f"--validators={len(names)}",
            f"--accounts={options.accounts}",
            f"--seed=test-bed-{options.start_at}",
            f"--hosts={','.join(names)}",
            f"--base-port={options.base_port}",
            # Colluders choose the first leaders, which follow from genesis.
            *([f"--byzantine={options.byzantine}"] if options.byzantine else []),
            *options.devnet_options,
        )
        for index in self.role.validators:
            path = self.cluster / f"validator-{index}/node.toml"
            path.write_text(remove_sizing(path.read_text()))

    def start_validators(self) -> list[Validator]:
        options, indices = self.options, self.role.validators
        arguments = [f"--dir={self.cluster}", f"--only={indices[0]}-{indices[-1]}"]
        delay_s = max(0, int(options.start_at + options.fault_at - time.time()))
        if options.byzantine:
            arguments += [f"--byzantine={options.byzantine}", f"--byzantine-after={delay_s}"]
        devnet = self.start_command("devnet", *arguments, *options.devnet_options)
        while devnet.poll() is None:
            entries = json.loads((self.cluster / "cluster.json").read_text())["validators"]
            if entries[indices[0]]["pid"]:
                self.result["byzantine_onset_s"] = time.time() + delay_s - options.start_at
                return [
                    Validator(entries[index], options, self.cluster / f"validator-{index}/node.log")
                    for index in indices
                ]
            time.sleep(0.1)
        raise RuntimeError(f"`devnet` exited with {devnet.returncode}; see commands.log")

    def send_load(self) -> None:
        options, members = self.options, self.role.members
        receipts, balances = self.cluster / "receipts.csv", self.cluster / "balances.csv"
        bench = self.result["bench"] = self.run_command(
            "bench",
            f"--cluster={self.cluster}",
            f"--members={members[0]}-{members[-1]}",
            f"--start-at={options.start_at}",
            f"--timeout={options.drain}",
            f"--packed-receipts={receipts}",
            *([f"--gateway={options.gateway}"] if options.gateway in members else []),
            *list_workload_options(options),
            *options.bench_options,
        )
        try:
            state = self.run_command(
                "balances",
                f"--cluster={self.cluster}",
                f"--min-height={bench['height']}",
                f"--timeout={options.drain + BALANCES_TIMEOUT_S}",
                f"--output={balances}",
            )
            self.result["balances"] = {"height": state["height"], "sha256": hash_file(balances)}
        finally:
            target_path = options.output / RECEIPTS_FILE
            with receipts.open("rb") as source, lzma.open(target_path, "wb", preset=1) as target:
                shutil.copyfileobj(source, target)

    def start_command(self, *arguments: str) -> subprocess.Popen[str]:
        command = [self.options.binary, *arguments]
        environment = os.environ | {"RUST_LOG": LOG_FILTER}
        process = subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=self.log, text=True, env=environment
        )
        self.stack.enter_context(process)
        self.stack.callback(process.terminate)
        return process

    def run_command(self, *arguments: str) -> Any:
        """Returns the JSON result, if the command has one."""
        process = self.start_command(*arguments)
        lines = process.communicate()[0].splitlines()
        if process.returncode != 0:
            raise RuntimeError(
                f"`{arguments[0]}` exited with {process.returncode}; see commands.log"
            )
        return json.loads(lines[-1]) if lines else None


def list_workload_options(options: Namespace) -> list[str]:
    load = [f"--rate={options.rate}", f"--duration={options.duration}", f"--seed={options.seed}"]
    return [*load, *options.workload]
