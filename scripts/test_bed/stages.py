"""Where a transfer's time goes, from the validators' traces and a sample of the receipts."""

from __future__ import annotations

from collections import Counter, defaultdict
from statistics import mean

from plan import JsonObject
from summary import classify_work, get_counter_change
from usage import get_host_usage, get_time_per_batch

HEIGHT_STAGES = ("proposed", "ordered", "proved", "signed", "certified", "finalized")
STRAGGLER_COUNT = 8


def get_percentile(values: list[float], percent: float) -> float:
    return sorted(values)[min(int(len(values) * percent / 100), len(values) - 1)]


class Trace:
    """The honest validators' events, in ms since the start on the first host's clock."""

    def __init__(self, results: list[JsonObject]) -> None:
        # By stage, height and validator.
        self.times: dict[tuple[str, int], dict[int, list[float]]] = defaultdict(dict)
        self.member_offsets_ms: dict[int, float] = {}
        self.quorum_index = sum(len(result["validators"]) for result in results) * 2 // 3
        for result in results:
            if (offset_ms := result.get("clock_offset_ms")) is None:
                continue
            self.member_offsets_ms |= dict.fromkeys(result["members"], offset_ms)
            for validator in (entry for entry in result["validators"] if not entry["is_byzantine"]):
                for stage, events in validator["trace"].items():
                    for height, time_ms in events:
                        times = self.times[stage, height].setdefault(validator["index"], [])
                        times.append(time_ms + offset_ms)

    def list_times(self, stage: str, height: int) -> list[tuple[float, int]]:
        """When each validator first reached `stage`, and its index, earliest first."""
        return sorted((min(times), index) for index, times in self.times[stage, height].items())

    def get_quorum_time(self, stage: str, height: int) -> float:
        times = self.list_times(stage, height)
        return times[min(self.quorum_index, len(times) - 1)][0]

    def list_milestones(self, transfer: dict[str, str]) -> dict[str, float] | None:
        """The end of each step of a transfer. `None` if its member's validator did not trace it."""
        member, height = int(transfer["member"]), int(transfer["height"])
        try:
            scheduled_ms, receipt_ms = (
                int(transfer[key]) / 1000 + self.member_offsets_ms[member]
                for key in ("scheduled_us", "receipt_us")
            )
            # A height can hold several requests of the member.
            arrivals_ms = sorted(self.times["request_arrived", height][member])
            finished_ms, prover = self.list_times("proof_finished", height)[0]
            return {
                "scheduled": scheduled_ms,
                "arrival": next((ms for ms in arrivals_ms if ms >= scheduled_ms), arrivals_ms[-1]),
                "cut": self.list_times("proposed", height)[0][0],
                "proof_start": self.times["proof_started", height][prover][0],
                "proof_end": finished_ms,
                "quorum_proved": self.get_quorum_time("proved", height),
                "quorum_signed": self.get_quorum_time("signed", height),
                "first_certificate": self.list_times("certified", height)[0][0],
                # Another validator may supply the receipt first.
                "own_validator_finalized": min(
                    self.times["finalized", height][member][0], receipt_ms
                ),
                "receipt": receipt_ms,
            }
        except (KeyError, IndexError):
            return None


def summarize_transfers(trace: Trace, transfers: list[dict[str, str]]) -> JsonObject:
    """Each step's mean for the middle tenth of the transfers and for the slowest hundredth."""
    rows = [row for transfer in transfers if (row := trace.list_milestones(transfer))]
    rows.sort(key=lambda row: row["receipt"] - row["scheduled"])
    summary: JsonObject = {"traced": len(rows), "sampled": len(transfers)}
    for name, start, end in (("typical", 0.45, 0.55), ("slowest", 0.99, 1)):
        if group := rows[int(start * len(rows)) : int(end * len(rows))]:
            steps = list(group[0])
            summary[name] = {
                step: round(mean(row[step] - row[steps[index]] for row in group))
                for index, step in enumerate(steps[1:])
            }
    return summary


def summarize_heights(trace: Trace, cuts_ms: dict[int, float]) -> JsonObject:
    """The ms from a cut until a part of the validators has passed a stage: median and p99."""
    summary: JsonObject = {}
    for stage in HEIGHT_STAGES:
        parts: dict[str, list[float]] = defaultdict(list)
        for height, cut_ms in cuts_ms.items():
            if delays := [time_ms - cut_ms for time_ms, _ in trace.list_times(stage, height)]:
                for name, percent in (("first", 0), ("half", 50), ("90%", 90), ("last", 100)):
                    parts[name].append(get_percentile(delays, percent))
        summary[stage] = {
            name: [round(get_percentile(delays, percent)) for percent in (50, 99)]
            for name, delays in parts.items()
        }
    return summary


def describe_stragglers(
    trace: Trace, heights: list[int], results: list[JsonObject]
) -> list[JsonObject]:
    """The validators that were most often the last to sign a height, with their hosts' load."""
    times = (trace.list_times("signed", height) for height in heights)
    counts = dict(Counter(entry[-1][1] for entry in times if entry).most_common(STRAGGLER_COUNT))
    stragglers = []
    for result in results:
        for validator in (entry for entry in result["validators"] if entry["index"] in counts):
            change = get_counter_change(validator)
            costs = get_time_per_batch(change) if change["finalized_batches_total"] else {}
            stragglers.append(
                {
                    "index": validator["index"],
                    "last_percent": round(100 * counts[validator["index"]] / len(heights)),
                    "work": classify_work(change),
                    "host": result["options"]["hosts"][result["index"]],
                    "host_usage": get_host_usage(result),
                    "largest_ms_per_batch": {
                        name: round(costs[name])
                        for name in sorted(costs, key=costs.__getitem__)[-4:]
                    },
                }
            )
    return sorted(stragglers, key=lambda entry: -entry["last_percent"])


def summarize_stages(
    results: list[JsonObject], transfers: list[dict[str, str]], start_s: float, end_s: float
) -> JsonObject | None:
    """Covers the heights that were cut, and the transfers that were scheduled, in that period."""
    trace = Trace(results)
    heights = [height for stage, height in trace.times if stage == "proposed"]
    cuts_ms = {height: trace.list_times("proposed", height)[0][0] for height in heights}
    cuts_ms = {height: ms for height, ms in cuts_ms.items() if start_s <= ms / 1e3 < end_s}
    if not cuts_ms:
        return None
    transfers = [entry for entry in transfers if int(entry["scheduled_us"]) / 1e6 >= start_s]
    return {
        "transfer_ms": summarize_transfers(trace, transfers),
        "height_ms": summarize_heights(trace, cuts_ms),
        "stragglers": describe_stragglers(trace, list(cuts_ms), results),
    }
