"""Checks the hosts' results by sequential replay, and prints the report as one line of JSON."""

from __future__ import annotations

import json
import lzma
import subprocess
import sys
import tempfile
from argparse import Namespace
from collections.abc import Iterator
from csv import DictReader
from pathlib import Path

from changes import find_change_errors
from host import RECEIPTS_FILE, RESULT_FILE, hash_file, list_workload_options
from plan import Host, JsonObject, count_validators
from stages import summarize_stages
from summary import find_validator_errors, summarize_validators
from usage import summarize_usage

COLD_START_S = 8
RECOVERY_S = 5
# Gate G4 judges the throughput in windows of this length.
THROUGHPUT_WINDOW_S = 20


def check_outputs(directories: list[Path], checker: str) -> int:
    paths = [directory / RESULT_FILE for directory in directories]
    results = [json.loads(lzma.decompress(path.read_bytes())) for path in paths if path.exists()]
    if not results or any(result["options"] != results[0]["options"] for result in results):
        sys.exit(f"expected the {RESULT_FILE} files of one run, with equal options on every host")
    options = Namespace(**results[0]["options"])
    options.hosts = [Host(*host) for host in options.hosts]
    validators = [validator for result in results for validator in result["validators"]]

    errors = [f"host {result['index']}: {text}" for result in results for text in result["errors"]]
    if missing := set(range(len(options.hosts))) - {result["index"] for result in results}:
        errors.append(f"no result of the hosts {sorted(missing)}")
    errors += find_validator_errors(validators)
    onsets_s = list_fault_onsets(options, results)
    summary = summarize_validators(validators)
    describe_leaders(summary.get("terms", []), options.hosts, results)
    windows = list_windows(options, onsets_s, summary.get("terms", []))
    with tempfile.TemporaryDirectory() as scratch:
        replay = Replay(options, checker, Path(scratch))
        report, replay_error = replay.check_run(directories, results, windows)
    errors += [replay_error] if replay_error else []

    benches = [result["bench"] for result in results if "bench" in result]
    report |= {"verified": not replay_error} | summary
    settled_s = max(COLD_START_S, min(onsets_s, default=0) + RECOVERY_S)
    report["stages"] = summarize_stages(results, replay.transfers, settled_s, options.duration)
    report["usage"] = summarize_usage(results)
    if onsets_s:
        report["fault_onset_s"] = [round(min(onsets_s), 1), round(max(onsets_s), 1)]
    if vars(options).get("changes"):
        changes = [change for result in results for change in result.get("changes", [])]
        report["changes"] = sorted(changes, key=lambda change: change["second"])
        errors += find_change_errors(report["changes"])
    report["gateway"] = next((bench["gateway"] for bench in benches if "gateway" in bench), None)
    delays_ms = [bench.get("max_send_delay_ms", 0) for bench in benches]
    report["max_send_delay_ms"] = max(delays_ms, default=None)
    if readers := [bench for bench in benches if bench.get("reads")]:
        report |= {key: sum(bench[key] for bench in readers) for key in ("reads", "failed_reads")}
        latencies = [bench["read_p99_ms"] for bench in readers]
        report["worst_host_read_p99_ms"] = None if None in latencies else max(latencies)
    print(json.dumps(report | {"devnet_options": options.devnet_options, "errors": errors}))
    return 1 if errors else 0


def list_fault_onsets(options: Namespace, results: list[JsonObject]) -> list[float]:
    onsets_s = [options.fault_at] if options.crash else []
    for result in results:
        if any(validator["is_byzantine"] for validator in result["validators"]):
            onsets_s.append(result["byzantine_onset_s"])
    return onsets_s


def list_windows(options: Namespace, onsets_s: list[float], terms: list[JsonObject]) -> list[str]:
    """The cold start, the time after recovery from each event, and each minute of a long run."""
    events_s = [min(onsets_s, default=None), options.restart_at]
    if onsets_s and options.byzantine:
        faulty_indices = [index for index, term in enumerate(terms[:-1]) if term.get("is_faulty")]
        ends_s = [terms[index + 1]["second"] for index in faulty_indices]
        events_s += [time_s for time_s in ends_s[-1:] if time_s > min(onsets_s)]
    starts_s = [round(time_s + RECOVERY_S, 1) for time_s in events_s if time_s is not None]
    windows = [
        (0, COLD_START_S),
        *((start, options.duration) for start in [COLD_START_S, *starts_s]),
    ]
    if options.duration > 60:
        windows += [(start, start + 60) for start in range(0, options.duration, 60)]
    return [f"--window={start}:{end}" for start, end in windows if 0 <= start < end]


def list_window_rates(saved_counts: list[int]) -> list[int]:
    """The transfers saved per second in each whole window. `saved_counts` has one per second."""
    ends = range(THROUGHPUT_WINDOW_S, len(saved_counts) + 1, THROUGHPUT_WINDOW_S)
    windows = (saved_counts[end - THROUGHPUT_WINDOW_S : end] for end in ends)
    return [sum(window) // THROUGHPUT_WINDOW_S for window in windows]


def describe_leaders(terms: list[JsonObject], hosts: list[Host], results: list[JsonObject]) -> None:
    """Adds the leader's host to each term, because its size and site move the latency."""
    for result in results:
        host = hosts[result["index"]]
        for validator in result["validators"]:
            is_faulty = validator["is_byzantine"] or validator["is_crashed"]
            for term in (term for term in terms if term["leader"] == validator["index"]):
                term |= {"host": host._asdict(), "is_faulty": is_faulty}


def compare_balances(results: list[JsonObject], height: int, expected_sha256: str) -> str | None:
    """Returns an error unless all balances read at `height` or later are the expected ones."""
    states = [result["balances"] for result in results if "balances" in result]
    digests = {state["sha256"] for state in states if state["height"] >= height}
    if not digests:
        return f"no host read the balances at height {height} or later"
    return None if digests == {expected_sha256} else "the final balances differ from the replay"


class Replay:
    def __init__(self, options: Namespace, checker: str, scratch: Path) -> None:
        self.options, self.checker, self.scratch = options, checker, scratch
        self.transfers: list[dict[str, str]] = []

    def check_run(
        self, directories: list[Path], results: list[JsonObject], windows: list[str]
    ) -> tuple[JsonObject, str | None]:
        """Returns the latency report, and an error unless all outcomes and balances agree."""
        options, scratch = self.options, self.scratch
        cluster, timeline, balances = (scratch / name for name in ("net", "timeline", "balances"))
        # The accounts and their owners do not depend on the keys.
        size = [f"--validators={count_validators(options.hosts)}", f"--accounts={options.accounts}"]
        generate = [self.checker, "devnet", "--generate-only", f"--dir={cluster}", *size]
        subprocess.run(generate, check=True)
        command = [
            self.checker,
            "replay",
            f"--cluster={cluster}",
            f"--timeline={timeline}",
            f"--latency-sample={scratch / 'sample'}",
            f"--expected-balances={balances}",
            *list_workload_options(options),
            *windows,
            # Colluders order invalid transfers of their own.
            *(["--allow-gaps"] if (options.byzantine or "").startswith("colluding:") else []),
            "--packed-receipts",
            *map(str, self.extract_receipts(directories)),
        ]
        replay = subprocess.run(command, capture_output=True, text=True, check=False)
        if not replay.stdout:
            return {}, replay.stderr.strip()
        report = json.loads(replay.stdout.splitlines()[-1])
        self.transfers = list(DictReader((scratch / "sample").read_text().splitlines()))
        rows = list(DictReader(timeline.read_text().splitlines()))[: options.duration]
        latencies = [round(float(row["p99_ms"])) if row["p99_ms"] else None for row in rows]
        report["p99_ms_by_second"] = latencies
        report["saved_per_second_by_20_s"] = list_window_rates([int(row["saved"]) for row in rows])
        if replay.returncode != 0:
            return report, replay.stderr.strip()
        return report, compare_balances(results, report["height"], hash_file(balances))

    def extract_receipts(self, directories: list[Path]) -> Iterator[Path]:
        for index, directory in enumerate(directories):
            if (directory / RECEIPTS_FILE).exists():
                path = self.scratch / f"receipts-{index}.csv"
                path.write_bytes(lzma.decompress((directory / RECEIPTS_FILE).read_bytes()))
                yield path
