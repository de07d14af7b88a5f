// Polls the validator once a second and renders the page.

import {
  CHART_SPAN_MS, computeMeanMs, computeQuantileMs, createElement, drawChart, formatNumber, parseMetrics,
} from "./charts.js";

const POLL_INTERVAL_MS = 1000;
const FETCH_TIMEOUT_MS = 5000;
const LATENCY_WINDOW_SAMPLES = 10;
const THROUGHPUT_WINDOW_SAMPLES = 3;
// Larger clusters list only the validators that have a role or a fault.
const MAX_FULLY_LISTED_VALIDATORS = 7;
const PIPELINE = {
  ordered: "Ordered", committed: "Committed", proved: "Proved",
  finalized: "Finalized", applied: "Readable", aggregated: "Aggregated",
};
const STAGES = {
  submit_to_ordered: "Submit to ordered", proposed_to_ordered: "Proposed to ordered",
  execution_ahead: "Execution at proposal", execution: "Execution at task",
  proving_queue: "Waiting for a prover", proving: "Proving", verification: "Verification",
  fsync: "Fsync", finality: "Proved to finalized", apply: "Apply",
};

let genesis = null;
let samples = [];

const getElement = (id) => document.getElementById(id);
const setText = (id, text) => { getElement(id).textContent = text; };
const getMemberName = (index) => genesis.members[index].name;

async function fetchText(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(FETCH_TIMEOUT_MS) });
  if (!response.ok) throw new Error((await response.json()).detail);
  return response.text();
}

const fetchJson = async (path) => JSON.parse(await fetchText(path));

function renderState(label, className, diagnoses) {
  Object.assign(getElement("state"), { textContent: label, className: `badge ${className}` });
  getElement("diagnoses").replaceChildren(...diagnoses.map((text) => createElement("li", "", text)));
}

function renderStatus(status) {
  const { diagnoses, disk, heights } = status;
  if (status.validators.quorum_margin < 0) renderState("No quorum", "bad", diagnoses);
  else if (!status.is_ready) renderState("Not ready", "warning", diagnoses);
  else if (diagnoses.length > 0) renderState("Needs attention", "warning", diagnoses);
  else renderState("Healthy", "good", diagnoses);

  setText("validator-index", status.validator);
  setText("member-name", getMemberName(status.validator));
  setText("genesis-root", status.genesis_root);
  setText("pipeline-summary", `term ${status.term} · round ${formatNumber(status.round)} · ` +
    `${formatNumber(status.pending_operations)} operations pending`);
  setText("host-summary", `Version ${status.version} · up ${formatNumber(status.uptime_ms / 60_000)} min · ` +
    `${formatNumber(disk.available_bytes / 2 ** 30)} of ${formatNumber(disk.total_bytes / 2 ** 30)} GiB free · ` +
    `${formatNumber(status.account_count)} accounts`);
  getElement("pipeline").replaceChildren(...Object.entries(PIPELINE).map(([stage, label]) => {
    const lag = heights.ordered - heights[stage];
    return createElement("li", "", label, createElement("strong", "", formatNumber(heights[stage])),
      createElement("span", "muted", lag > 0 ? `${formatNumber(lag)} behind` : "at the head"));
  }));
}

function renderValidators({ validators, leader, validator }) {
  const { count, quorum, quorum_margin: margin, missing, banned } = validators;
  setText("validator-summary", `${quorum + margin} of ${count} available · quorum ${quorum} · margin ${margin}`);
  const rows = genesis.members.map(({ name }, index) => {
    const fault = banned.includes(index) ? "banned" : missing.includes(index) ? "missing" : null;
    const labels = [fault, index === leader && "leader", index === validator && "this validator"].filter(Boolean);
    const className = { banned: "bad", missing: "warning" }[fault] ?? "good";
    return { title: `${index} · ${name}`, className, labels };
  });
  const describe = ({ labels }) => labels.join(", ") || "connected";
  getElement("validator-grid").replaceChildren(...rows.map((row) =>
    Object.assign(createElement("span", row.className), { title: `${row.title}: ${describe(row)}` })));
  const listed = rows.filter(({ labels }) => labels.length > 0 || count <= MAX_FULLY_LISTED_VALIDATORS);
  getElement("validator-list").replaceChildren(...listed.map((row) =>
    createElement("li", "", createElement("span", "", row.title), createElement("span", row.className, describe(row)))));
}

function addSample(metricsText, uptimeMs) {
  // The counters start again when the validator restarts.
  samples = samples.filter((sample) => sample.uptimeMs < uptimeMs && sample.uptimeMs >= uptimeMs - CHART_SPAN_MS);
  const sample = { uptimeMs, ...parseMetrics(metricsText) };
  const getEarlier = (count) => samples.at(-count) ?? samples[0] ?? sample;
  const start = getEarlier(THROUGHPUT_WINDOW_SAMPLES);
  const elapsedMs = uptimeMs - start.uptimeMs;
  sample.throughput = elapsedMs ? (1000 * (sample.operationCount - start.operationCount)) / elapsedMs : null;
  const before = getEarlier(LATENCY_WINDOW_SAMPLES).stages;
  const getQuantile = (stage, quantile) => computeQuantileMs(before[stage], sample.stages[stage], quantile);
  sample.savedP50 = getQuantile("submit_to_saved", 0.5);
  sample.savedP99 = getQuantile("submit_to_saved", 0.99);
  sample.batchP50 = getQuantile("proposed_to_finalized", 0.5);
  sample.getMean = (stage) => computeMeanMs(before[stage], sample.stages[stage]);
  samples.push(sample);
}

function renderMetrics() {
  const latest = samples.at(-1);
  const createSeries = (label, field) => ({
    label, points: samples.map((sample) => ({ ageMs: latest.uptimeMs - sample.uptimeMs, value: sample[field] })),
  });
  drawChart("throughput", [createSeries("Finalized", "throughput")]);
  drawChart("latency", [
    createSeries("Submit to saved p50", "savedP50"),
    createSeries("p99", "savedP99"),
    createSeries("Proposed to finalized p50", "batchP50"),
  ]);
  getElement("stages").replaceChildren(...Object.entries(STAGES).map(([stage, label]) => {
    const mean = latest.getMean(stage);
    return createElement("div", "", createElement("dt", "muted", label),
      createElement("dd", "", mean === null ? "–" : `${formatNumber(mean)} ms`));
  }));
}

async function refreshPage() {
  try {
    genesis ??= await fetchJson("v1/genesis");
    const [status, metricsText] = await Promise.all([fetchJson("v1/status"), fetchText("metrics")]);
    renderStatus(status);
    renderValidators(status);
    addSample(metricsText, status.uptime_ms);
    renderMetrics();
    document.body.classList.remove("stale");
  } catch (error) {
    renderState("Unreachable", "bad", [`The validator did not answer: ${error.message}`]);
    document.body.classList.add("stale");
  }
  setTimeout(refreshPage, POLL_INTERVAL_MS);
}

// The fragment holds the account, so that a look-up can be linked to.
async function lookUpAccount() {
  const id = /^#account=(\d+)$/.exec(location.hash)?.[1];
  if (id === undefined) return;
  getElement("account-id").value = id;
  const result = getElement("account-result");
  try {
    const { account, balance, owner, height } = await fetchJson(`v1/accounts/${id}?wait_ms=0`);
    const link = Object.assign(createElement("a", "", "Statement"), { href: `v1/accounts/${account}/statement` });
    result.replaceChildren(createElement("strong", "", `${formatNumber(balance)} credits`),
      `Account ${account} of ${getMemberName(owner)} (member ${owner}) at height ${formatNumber(height)} · `, link);
  } catch (error) {
    result.replaceChildren(createElement("span", "bad", error.message));
  }
}

getElement("account-form").addEventListener("submit", (event) => {
  event.preventDefault();
  history.replaceState(null, "", `#account=${getElement("account-id").value}`);
  lookUpAccount();
});
addEventListener("hashchange", lookUpAccount);
await refreshPage();
lookUpAccount();
