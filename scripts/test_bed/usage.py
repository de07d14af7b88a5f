"""How hosts and validators spend their time: running, waiting for a core, or on disk."""

from __future__ import annotations

import os
import re
from collections import Counter
from contextlib import suppress
from pathlib import Path
from statistics import median

from plan import JsonObject
from summary import classify_work, get_counter_change, sum_by_label

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


def read_host_counters() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    counters = {name: int(tick) / os.sysconf("SC_CLK_TCK") for name, tick in zip(CPU_STATES, ticks)}
    lines = Path("/proc/net/snmp").read_text().splitlines()
    tcp = dict(zip(*(line.split() for line in lines if line.startswith("Tcp:"))))
    return counters | {name: int(tcp[name]) for name in ("OutSegs", "RetransSegs")}


def read_thread_counters(pid: int) -> dict[str, float]:
    """The seconds for which each kind of thread has run, and has waited for a core."""
    counters: dict[str, float] = {}
    for task in Path(f"/proc/{pid}/task").glob("*"):
        # The thread may have ended.
        with suppress(OSError):
            name = re.sub(r"[-_]?\d+$", "", (task / "comm").read_text().strip())
            for metric, time_ns in zip(
                ("run", "runnable"), (task / "schedstat").read_text().split()
            ):
                key = f'thread_{metric}_seconds{{thread="{name}"}}'
                counters[key] = counters.get(key, 0) + int(time_ns) / 1e9
    return counters


def get_host_usage(result: JsonObject) -> dict[str, float]:
    """The vCPUs in each state during the load, and the percentage of repeated TCP segments."""
    start, end = result["counters"]
    change = {name: end[name] - start[name] for name in end}
    usage = {name: change[name] / result["options"]["duration"] for name in CPU_STATES}
    usage["retransmitted_percent"] = 100 * change["RetransSegs"] / max(change["OutSegs"], 1)
    return {name: round(value, 2) for name, value in usage.items()}


def get_time_per_batch(change: Counter[str]) -> dict[str, float]:
    times_s = {
        f"{prefix}.{name}": value
        for prefix, metric, label in (
            ("running", "thread_run_seconds", "thread"),
            ("runnable", "thread_runnable_seconds", "thread"),
            ("job", "job_seconds_sum", "kind"),
        )
        for name, value in sum_by_label(change, metric, label).items()
    }
    for stage in ("fsync", "fsync_history"):
        times_s[f"disk.{stage}"] = change[f'stage_seconds_sum{{stage="{stage}"}}']
    batch_count = change["finalized_batches_total"]
    return {name: 1000 * time_s / batch_count for name, time_s in times_s.items()}


def summarize_distributions(rows: list[dict[str, float]]) -> JsonObject:
    """The median, the 90th percentile and the maximum of each key whose maximum is significant."""
    summary = {}
    for key in sorted({key for row in rows for key in row}):
        values = sorted(row.get(key, 0) for row in rows)
        if values[-1] >= 0.05:
            points = (median(values), values[len(values) * 9 // 10], values[-1])
            summary[key] = [round(value, 2) for value in points]
    return summary


def summarize_usage(results: list[JsonObject]) -> JsonObject:
    groups: dict[str, list[dict[str, float]]] = {}
    for result in (result for result in results if "counters" in result):
        kind = "validator" if result["validators"] else "load"
        groups.setdefault(f"{kind}_host_{result['cpus']}_vcpus", []).append(get_host_usage(result))
        for validator in result["validators"]:
            change = get_counter_change(validator)
            if change["finalized_batches_total"] and not validator["is_byzantine"]:
                name = f"{classify_work(change)}_ms_per_batch"
                groups.setdefault(name, []).append(get_time_per_batch(change))
    return {name: summarize_distributions(rows) for name, rows in sorted(groups.items())}
