"""Leader changes, aggregate lag and costs, from the validators' samples."""

import re
from collections import Counter
from collections.abc import Callable
from statistics import median, median_high

from plan import JsonObject


def find_validator_errors(validators: list[JsonObject]) -> list[str]:
    """Validators that make the run another one than was asked for."""

    def is_ready_at_start(validator: JsonObject) -> bool:
        return any(status["is_ready"] for status in validator["statuses"] if status["second"] <= 0)

    conditions: dict[str, Callable[[JsonObject], bool]] = {
        "were not ready when the load started": is_ready_at_start,
        "exited by themselves": lambda validator: (
            validator["is_running"] or validator["is_crashed"] or validator.get("is_removed", False)
        ),
    }
    errors = []
    for problem, is_expected in conditions.items():
        if indices := sorted(entry["index"] for entry in validators if not is_expected(entry)):
            errors.append(f"the validators {indices} {problem}")
    return errors


def summarize_validators(validators: list[JsonObject]) -> JsonObject:
    summary = {
        "validators": len(validators),
        "crashed": sum(validator["is_crashed"] for validator in validators),
        "byzantine": sum(validator["is_byzantine"] for validator in validators),
    }
    honest = [entry for entry in validators if entry["statuses"] and not entry["is_byzantine"]]
    return summary | (summarize_statuses(honest) | summarize_costs(honest) if honest else {})


def get_epoch_and_term(status: JsonObject) -> tuple[int, int]:
    """Terms start at 0 in each epoch."""
    return status.get("epoch", 0), status["term"]


def summarize_statuses(validators: list[JsonObject]) -> JsonObject:
    by_second: dict[int, list[JsonObject]] = {}
    for validator in validators:
        for status in validator["statuses"]:
            by_second.setdefault(status["second"], []).append(status)
    seconds = sorted(by_second)
    terms: list[JsonObject] = []
    for second in seconds:
        newest = max(by_second[second], key=get_epoch_and_term)
        if not terms or get_epoch_and_term(newest) > get_epoch_and_term(terms[-1]):
            keys = ("second", "epoch", "term", "leader")
            terms.append({key: newest.get(key, 0) for key in keys})
    last_terms = {term["epoch"]: term["term"] for term in terms}
    lags = [[status["aggregation_lag_seconds"] for status in by_second[key]] for key in seconds]
    return {
        "leader_changes": sum(last_terms.values()) - terms[0]["term"],
        "terms": terms,
        "aggregate_lag_s": {
            "max": max(map(median_high, lags)),
            "worst_validator": max(map(max, lags)),
            "final": median_high(lags[-1]),
        },
    }


def summarize_costs(validators: list[JsonObject]) -> JsonObject:
    """Covers the validators that were sampled at both ends of the load."""
    groups: dict[str, list[dict[str, float]]] = {}
    totals: Counter[str] = Counter()
    for validator in validators:
        if change := get_counter_change(validator):
            totals.update(change)
            groups.setdefault(classify_work(change), []).append(compute_cost(validator, change))
    summary: JsonObject = {name: summarize_group(costs) for name, costs in groups.items()}
    if batch_count := totals["finalized_batches_total"]:
        counts = sum_by_label(totals, "stage_seconds_count", "stage")
        times_s = sum_by_label(totals, "stage_seconds_sum", "stage")
        sent = {name: value for name, value in totals.items() if 'direction="sent"' in name}
        messages = sum_by_label(sent, "messages_total", "kind")
        sizes = sum_by_label(sent, "message_bytes_total", "kind")
        summary |= {
            "batches_per_second": round(batch_count / totals["time_s"], 1),
            "refused_calls": round(totals['http_responses_total{status="503"}']),
            "proofs": round(totals["proofs_produced_total"]),
            "mean_stage_ms": {key: round(1e3 * times_s[key] / counts[key], 1) for key in counts},
            "messages_per_batch_and_validator": scale_values(messages, 1 / batch_count),
            "mean_sent_mbit_s": scale_values(sizes, 8e-6 / totals["time_s"]),
        }
    return summary


def get_counter_change(validator: JsonObject) -> Counter[str]:
    """Empty unless `validator` was sampled at both ends of the load."""
    start, end = (validator["counters"].get(key) for key in ("start", "end"))
    names = end if start and end else {}
    return Counter({name: end[name] - start.get(name, 0) for name in names})


def classify_work(change: Counter[str]) -> str:
    if change["proofs_produced_total"]:
        return "prover"
    return "aggregator" if change['stage_seconds_count{stage="aggregation"}'] else "voter"


def compute_cost(validator: JsonObject, change: Counter[str]) -> dict[str, float]:
    sizes = sum_by_label(change, "message_bytes_total", "direction")
    return {
        "cores": change["cpu_s"] / change["time_s"],
        "peak_mib": max(status.get("resident_mib", 0) for status in validator["statuses"]),
        "sent_mbit_s": sizes["sent"] * 8e-6 / change["time_s"],
        "received_mbit_s": sizes["received"] * 8e-6 / change["time_s"],
    }


def summarize_group(costs: list[dict[str, float]]) -> JsonObject:
    summary: JsonObject = {"count": len(costs)}
    for key in costs[0]:
        values = [cost[key] for cost in costs]
        summary[key] = {"median": round(median(values), 2), "max": round(max(values), 2)}
    return summary


def sum_by_label(values: dict[str, int], metric: str, label: str) -> Counter[str]:
    """The sum of the positive series of `metric` for each value of `label`."""
    sums: Counter[str] = Counter()
    for name, value in values.items():
        if value > 0 and (match := re.match(rf'{metric}{{.*\b{label}="([^"]*)"', name)):
            sums[match[1]] += value
    return sums


def scale_values(values: Counter[str], factor: float) -> dict[str, float]:
    return {key: round(value * factor, 2) for key, value in values.most_common()}
