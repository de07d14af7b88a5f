"""Samples one local validator each second, and crashes and restarts it on schedule."""

from __future__ import annotations

import http.client
import json
import os
import re
import signal
import ssl
import subprocess
import time
import urllib.request
from argparse import Namespace
from pathlib import Path
from threading import Event

from plan import JsonObject, count_validators, select_crashes
from usage import read_thread_counters

CALL_TIMEOUT_S = 0.8
LOG_TAIL_CHARACTERS = 200_000
TRACE_LINE = re.compile(r"^.* stage=(\w+) height=(\d+) unix_us=(\d+)\n", re.MULTILINE)
# The validator is this host's own process, so its self-signed certificate needs no check.
OPENER = urllib.request.build_opener(
    urllib.request.ProxyHandler({}),
    urllib.request.HTTPSHandler(context=ssl._create_unverified_context()),
)


class Validator:
    def __init__(self, entry: JsonObject, options: Namespace, log_path: Path) -> None:
        """`entry` is from cluster.json."""
        self.entry, self.options, self.log_path = entry, options, log_path
        self.pid = entry["pid"]
        self.restarted: subprocess.Popen[bytes] | None = None
        self.is_crashed = False
        self.is_removed = False
        self.statuses: list[JsonObject] = []
        self.counters: JsonObject = {}

    def run_schedule(self, end_second: int, stop_event: Event) -> JsonObject:
        """Returns the record of the seconds from just before the load until `end_second`."""
        options = self.options
        for second in range(-1, end_second):
            if stop_event.wait(options.start_at + second - time.time()):
                break
            if second == options.fault_at and options.crash:
                self.crash_if_selected()
            if second == options.fault_at and options.stall and self.is_running():
                os.kill(self.pid, signal.SIGSTOP)
                stop_event.wait(options.start_at + second + options.stall - time.time())
                os.kill(self.pid, signal.SIGCONT)
            if second == options.restart_at and self.is_crashed:
                self.restart_process()
            if second in (0, options.duration):
                self.counters["end" if second else "start"] = self.read_counters()
            self.sample_status(second)
        if self.restarted:
            self.restarted.kill()
            self.restarted.wait()
        return {
            "index": self.entry["index"],
            "is_byzantine": any(flag.startswith("--byzantine") for flag in self.entry["command"]),
            "is_crashed": self.is_crashed,
            "is_removed": self.is_removed,
            "is_running": self.is_running(),
            "statuses": self.statuses,
            "counters": self.counters,
        }

    def is_running(self) -> bool:
        return Path(f"/proc/{self.pid}").exists()

    def crash_if_selected(self) -> None:
        options = self.options
        leader = self.statuses[-1]["leader"] if self.statuses else None
        count = count_validators(options.hosts)
        selected = select_crashes(count, options.crash, leader, options.seed)
        if self.entry["index"] in selected and self.is_running():
            os.kill(self.pid, signal.SIGKILL)
            self.is_crashed = True

    def restart_process(self) -> None:
        with self.log_path.open("ab") as log:
            command = [*self.entry["command"], "--stop-on-stdin-eof"]
            self.restarted = subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=log, stderr=log
            )

    def fetch_text(self, path: str) -> str | None:
        try:
            with OPENER.open(self.entry["api_url"] + path, timeout=CALL_TIMEOUT_S) as response:
                return str(response.read(), "utf-8")
        except (OSError, http.client.HTTPException):
            return None

    def sample_status(self, second: int) -> None:
        if text := self.fetch_text("/v1/status"):
            status = json.loads(text)
            keys = ("is_ready", "term", "leader", "aggregation_lag_seconds", "heights", "diagnoses")
            sample = {key: status[key] for key in keys} | {"epoch": status.get("epoch", 0)}
            self.statuses.append({"second": second, **sample, **self.read_usage()})

    def read_usage(self) -> dict[str, float]:
        """The CPU time and memory of the first process, or nothing once it has exited."""
        try:
            fields = Path(f"/proc/{self.pid}/stat").read_text().rpartition(")")[2].split()
        except OSError:
            return {}
        user_ticks, system_ticks, resident_pages = (int(fields[index]) for index in (11, 12, 21))
        return {
            "cpu_s": (user_ticks + system_ticks) / os.sysconf("SC_CLK_TCK"),
            "resident_mib": resident_pages * os.sysconf("SC_PAGE_SIZE") >> 20,
        }

    def read_counters(self) -> dict[str, float] | None:
        usage, text = self.read_usage(), self.fetch_text("/metrics")
        if not (usage and text):
            return None
        lines = (line for line in text.splitlines() if line.startswith("silverbrook_"))
        pairs = (line.removeprefix("silverbrook_").rsplit(" ", 1) for line in lines)
        metrics = {name: float(value) for name, value in pairs if "_bucket{" not in name}
        return {"time_s": time.time(), **usage, **metrics, **read_thread_counters(self.pid)}

    def read_log(self) -> tuple[str, dict[str, list[tuple[int, int]]]]:
        """The end of the other lines, and each stage's heights with their ms since the start."""
        text = self.log_path.read_text(errors="replace")
        trace: dict[str, list[tuple[int, int]]] = {}
        for stage, height, unix_us in TRACE_LINE.findall(text):
            time_ms = round(int(unix_us) / 1000) - self.options.start_at * 1000
            trace.setdefault(stage, []).append((int(height), time_ms))
        return TRACE_LINE.sub("", text)[-LOG_TAIL_CHARACTERS:], trace
