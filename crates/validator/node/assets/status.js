// Polls the validator once a second and renders the page.

import { startAccountLookup } from "./account.js";
import { CHART_SPAN_MS, drawChart } from "./charts.js";
import {
  createElement, fetchJson, formatCount, formatDuration, formatNumber, getElement, renderChildren,
} from "./common.js";

const POLL_INTERVAL_MS = 1000;
// Figures are stale once a call has been pending this long. Their age proves nothing: a background tab polls rarely.
const MAX_PENDING_MS = 3000;
// Larger clusters list only the validators that have a role or a fault.
const MAX_FULLY_LISTED_VALIDATORS = 10;
const PIPELINE = {
  ordered: "Ordered", committed: "Committed", proved: "Proved",
  finalized: "Finalized", applied: "Readable", aggregated: "Aggregated",
};
const STAGES = {
  submit_to_ordered: "Arrival to ordered", proposed_to_ordered: "Proposed to ordered",
  execution_ahead: "Execution at proposal", rehash_ahead: "Hashing between proofs", execution: "Execution at task",
  proving_queue: "Waiting for a prover", proving: "Proving", verification: "Verification",
  fsync: "Fsync", finality: "Proved to finalized", apply: "Apply",
};

let members = [];
let status = null;
let stages = {};
// Each sample has the `timeMs` of `performance.now()` at which the validator took it.
let samples = [];
let answeredAtMs = null;
let pendingSinceMs = null;
let lastError = null;

// Returns the badge, the colour and the headline.
function summarizeStatus({ problems, validators }) {
  const hasProblem = (kind) => problems.some((problem) => problem.kind === kind);
  if (validators.missing.length >= validators.quorum) return ["No quorum", "bad", "This validator cannot reach the ledger"];
  if (hasProblem("no_quorum")) return ["No quorum", "bad", "The ledger cannot save transfers"];
  if (hasProblem("ledger_time_ahead")) return ["Wrong clocks", "bad", "The ledger cannot save transfers"];
  const [main] = problems;
  if (main?.kind === "stalled") return ["Stalled", main.is_critical ? "bad" : "warning", "Transfers are waiting"];
  if (main?.is_critical) return ["Not ready", "bad", "This validator is not ready"];
  if (hasProblem("stalled")) return ["Stalled", "warning", "Transfers are waiting"];
  if (main) return ["Needs attention", "warning", "The ledger works, but needs attention"];
  return ["Healthy", "good", "The ledger works"];
}

function renderBanner([badge, colour, headline], ...lines) {
  getElement("state").className = `badge ${colour}`;
  getElement("banner").className = `wide ${colour}`;
  renderChildren("state", badge);
  renderChildren("headline", headline);
  renderChildren("diagnoses", ...lines.map((line) => createElement("li", {}, line)));
  document.title = `${badge} · Silverbrook validator ${status?.validator ?? ""}`;
}

function renderHealth() {
  const ageMs = performance.now() - answeredAtMs;
  const isStale = lastError !== null || performance.now() - (pendingSinceMs ?? Infinity) > MAX_PENDING_MS;
  document.body.classList.toggle("stale", isStale);
  if (isStale) {
    renderBanner(["Unreachable", "bad", "This validator does not answer"],
      status ? `Its last answer came ${formatDuration(ageMs)} ago. The figures below are from then.` : "It has not answered yet.",
      lastError?.status ? `The last call was refused: ${lastError.message}`
        : "The ledger may still work. Check the validator's process and your connection to it.");
  } else if (status) {
    const { voting, count, quorum_margin: margin } = status.validators;
    const summary = `${voting} of ${formatCount(count, "validator")} can vote, and ${margin} of those may stop.`;
    renderBanner(summarizeStatus(status), ...status.diagnoses, ...(margin >= 0 ? [summary] : []));
  }
}

function renderStatus() {
  const { disk, heights } = status;
  renderChildren("validator-index", status.validator);
  renderChildren("member-name", members[status.validator].name);
  renderChildren("genesis-root", status.genesis_root);
  renderChildren("pipeline-summary", `epoch ${status.epoch} · term ${status.term} · round ${formatNumber(status.round)} · ` +
    `${formatCount(status.pending_operations, "operation")} pending`);
  renderChildren("host-summary", `Version ${status.version}${status.commit ? ` (${status.commit})` : ""} · `,
    `up ${formatDuration(status.uptime_ms)} · `,
    `${formatNumber(disk.available_bytes / 2 ** 30)} of ${formatNumber(disk.total_bytes / 2 ** 30)} GiB free · `,
    formatCount(status.account_count, "account"));
  const head = Math.max(...Object.values(heights));
  const isHeadKnown = status.is_ready && status.validators.missing.length < status.validators.quorum;
  renderChildren("pipeline", ...Object.entries(PIPELINE).map(([stage, label]) => {
    const lag = head - heights[stage];
    const position = lag > 0 ? `${formatNumber(lag)} behind` : isHeadKnown ? "at the head" : "head unknown";
    return createElement("li", {}, label, createElement("strong", {}, formatNumber(heights[stage])),
      createElement("span", { class: "muted" }, position));
  }));
}

function renderValidators() {
  const { count, quorum, voting, quorum_margin: margin, impaired } = status.validators;
  renderChildren("validator-summary", `${voting} of ${count} can vote · quorum ${quorum} · margin ${margin}`);
  const faults = new Map(impaired.map((entry) => [entry.validator, entry]));
  const rows = members.flatMap(({ name, is_validator }, index) => {
    if (!is_validator) return [];
    const fault = faults.get(index);
    const roles = [index === status.leader && "leader", index === status.validator && "this validator"].filter(Boolean);
    const severity = !fault ? 0 : fault.can_vote ? 1 : 2;
    return {
      title: `${index} · ${name}`, description: [fault?.description ?? "can vote", ...roles].join(", "),
      severity, colour: ["good", "warning", "bad"][severity],
      isListed: fault || roles.length > 0 || count <= MAX_FULLY_LISTED_VALIDATORS,
    };
  });
  renderChildren("validator-grid", ...rows.map(({ title, description, colour }) =>
    createElement("span", { class: colour, title: `${title}: ${description}` })));
  const listed = rows.filter(({ isListed }) => isListed).sort((first, second) => second.severity - first.severity);
  renderChildren("validator-list", ...listed.map(({ title, description, colour }) =>
    createElement("li", {}, createElement("span", {}, title), createElement("span", { class: colour }, description))));
}

// The samples of an earlier process stay, so a restart shows as a gap.
function mergeSamples(activity) {
  const startMs = performance.now() - activity.uptime_ms;
  const earlier = samples.filter(({ timeMs }) => timeMs < startMs && performance.now() - timeMs < CHART_SPAN_MS);
  samples = [...earlier, ...activity.samples.map((sample) => ({ ...sample, timeMs: startMs + sample.uptime_ms }))];
  stages = activity.stages;
}

function renderCharts() {
  const nowMs = performance.now();
  const visible = samples.filter(({ timeMs }) => nowMs - timeMs < CHART_SPAN_MS);
  const createSeries = (label, getValue) => ({
    label, points: visible.map((sample) => ({ ageMs: nowMs - sample.timeMs, value: getValue(sample) ?? null })),
  });
  drawChart("throughput", [createSeries("Finalized", (sample) => sample.operations_per_second)]);
  drawChart("latency", [
    createSeries("Request p50", (sample) => sample.request_latency?.p50_ms),
    createSeries("Request p99", (sample) => sample.request_latency?.p99_ms),
    createSeries("Batch p50", (sample) => sample.batch_latency?.p50_ms),
  ]);
}

function renderStages() {
  renderChildren("request-count", `The last 10 s had ${formatCount(stages.submit_to_saved?.count ?? 0, "request")}.`);
  renderChildren("stages", ...Object.entries(STAGES).map(([stage, label]) =>
    createElement("div", {}, createElement("dt", { class: "muted" }, label),
      createElement("dd", {}, stages[stage] ? `${formatNumber(stages[stage].p50_ms)} ms` : "–"))));
}

async function pollValidator() {
  pendingSinceMs = performance.now();
  try {
    const [newStatus, activity] = await Promise.all([fetchJson("v1/status"), fetchJson("v1/status/activity")]);
    // Another ledger may have been started at this address.
    if (newStatus.genesis_root !== status?.genesis_root) samples = [];
    if (newStatus.genesis_root !== status?.genesis_root || newStatus.epoch !== status.epoch) members = await fetchJson("v1/members");
    [status, answeredAtMs, lastError] = [newStatus, performance.now(), null];
    mergeSamples(activity);
    renderStatus();
    renderValidators();
    renderStages();
  } catch (error) {
    lastError = error;
  }
  pendingSinceMs = null;
  renderTimeDependentParts();
  setTimeout(pollValidator, POLL_INTERVAL_MS);
}

function renderTimeDependentParts() {
  renderHealth();
  renderCharts();
}

setInterval(renderTimeDependentParts, POLL_INTERVAL_MS);
addEventListener("resize", renderCharts);
await pollValidator();
startAccountLookup(() => ({ members, status }));
