// Parses the validator's metrics and draws line charts of them.

export const CHART_SPAN_MS = 120_000;
const PLOT = { left: 52, right: 514, top: 10, bottom: 160 };

// Children that are strings become text nodes, so no value from the server is parsed as markup.
export function createElement(tag, className, ...children) {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children);
  return element;
}

// Accepts a decimal string too, which keeps every digit of a 64-bit amount.
export function formatNumber(value) {
  return (typeof value === "string" ? BigInt(value) : value).toLocaleString("en-US", {
    maximumFractionDigits: value < 10 ? 1 : 0,
  });
}

// Returns the operation count, and for each stage its sum, count and cumulative buckets.
export function parseMetrics(text) {
  const stages = {};
  const pattern = /^silverbrook_stage_seconds_(sum|count|bucket)\{(.*)\} (\S+)$/gm;
  for (const [, field, labels, value] of text.matchAll(pattern)) {
    const stage = (stages[/stage="(\w+)"/.exec(labels)[1]] ??= { buckets: [] });
    if (field === "bucket") {
      stage.buckets.push({ bound: Number(/le="(.*?)"/.exec(labels)[1]), count: Number(value) });
    } else {
      stage[field] = Number(value);
    }
  }
  const operationCount = Number(/^silverbrook_finalized_operations_total (\d+)$/m.exec(text)[1]);
  return { stages, operationCount };
}

// The mean of the observations between two samples of a stage, or null if there were none.
export function computeMeanMs(before, after) {
  const count = (after?.count ?? 0) - (before?.count ?? 0);
  return count > 0 ? (1000 * (after.sum - (before?.sum ?? 0))) / count : null;
}

// Like computeMeanMs for a quantile, interpolated within its bucket.
export function computeQuantileMs(before, after, quantile) {
  const rank = quantile * ((after?.count ?? 0) - (before?.count ?? 0));
  if (rank <= 0) return null;
  let lower = { bound: 0, count: 0 };
  for (const [index, bucket] of after.buckets.entries()) {
    const count = bucket.count - (before?.buckets[index].count ?? 0);
    if (!Number.isFinite(bucket.bound)) break;
    if (count >= rank) {
      const fraction = (rank - lower.count) / (count - lower.count);
      return 1000 * (lower.bound + fraction * (bucket.bound - lower.bound));
    }
    lower = { bound: bucket.bound, count };
  }
  return 1000 * lower.bound;
}

// Each series is { label, points }, and each point is { ageMs, value }. A null value leaves a gap.
export function drawChart(name, seriesList) {
  const values = seriesList.flatMap(({ points }) => points.map(({ value }) => value ?? 0));
  const highest = Math.max(4, ...values);
  const magnitude = 10 ** Math.floor(Math.log10(highest / 4));
  const step = [1, 2, 5, 10].map((factor) => factor * magnitude).find((size) => 4 * size >= highest);
  const toX = (ageMs) => PLOT.right - ((PLOT.right - PLOT.left) * ageMs) / CHART_SPAN_MS;
  const toY = (value) => PLOT.bottom - ((PLOT.bottom - PLOT.top) * value) / (4 * step);

  const shapes = [0, 1, 2, 3, 4].flatMap((tick) => {
    const y = toY(tick * step);
    return [
      createShape("line", { x1: PLOT.left, x2: PLOT.right, y1: y, y2: y }),
      createShape("text", { x: PLOT.left - 6, y: y + 4, "text-anchor": "end" }, formatNumber(tick * step)),
    ];
  });
  for (const [ageMs, anchor] of [[CHART_SPAN_MS, "start"], [CHART_SPAN_MS / 2, "middle"], [0, "end"]]) {
    const label = ageMs ? `${ageMs / 1000} s ago` : "now";
    shapes.push(createShape("text", { x: toX(ageMs), y: PLOT.bottom + 16, "text-anchor": anchor }, label));
  }
  const legend = seriesList.map(({ label, points }, index) => {
    const commands = points.map(({ ageMs, value }, position) => {
      const isStart = (points[position - 1]?.value ?? null) === null;
      return value === null ? "" : `${isStart ? "M" : "L"}${toX(ageMs)},${toY(value)}h0`;
    });
    shapes.push(createShape("path", { d: commands.join(""), class: `series-${index}` }));
    const latest = points.at(-1)?.value ?? null;
    return createElement("span", `series-${index}`, `${label}: ${latest === null ? "–" : formatNumber(latest)}`);
  });
  document.getElementById(`${name}-chart`).replaceChildren(...shapes);
  document.getElementById(`${name}-legend`).replaceChildren(...legend);
}

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.append(...children);
  return shape;
}
