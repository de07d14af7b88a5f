// Draws line charts. One SVG unit is one pixel, so labels keep their size on a narrow screen.

import { createElement, createShape, formatNumber, getElement, renderChildren } from "./common.js";

export const CHART_SPAN_MS = 300_000;
// Samples come once a second. A longer interval is an outage, which is drawn as a gap.
const MAX_SAMPLE_INTERVAL_MS = 3000;
const PLOT = { left: 62, top: 10, bottom: 158 };

// Each series is { label, points }, and each point is { ageMs, value }. A null value leaves a gap.
export function drawChart(name, seriesList) {
  const right = getElement(`${name}-chart`).clientWidth - 2;
  const values = seriesList.flatMap(({ points }) => points.map(({ value }) => value ?? 0));
  const highest = Math.max(4, ...values);
  const magnitude = 10 ** Math.floor(Math.log10(highest / 4));
  const step = [1, 2, 5, 10].map((factor) => factor * magnitude).find((size) => 4 * size >= highest);
  const toX = (ageMs) => right - ((right - PLOT.left) * ageMs) / CHART_SPAN_MS;
  const toY = (value) => PLOT.bottom - ((PLOT.bottom - PLOT.top) * value) / (4 * step);

  const shapes = [0, 1, 2, 3, 4].flatMap((tick) => {
    const y = toY(tick * step);
    return [
      createShape("line", { x1: PLOT.left, x2: right, y1: y, y2: y }),
      createShape("text", { x: PLOT.left - 6, y: y + 4, "text-anchor": "end" }, formatNumber(tick * step)),
    ];
  });
  for (const [x, anchor, label] of [[PLOT.left, "start", `${CHART_SPAN_MS / 60_000} min ago`], [right, "end", "now"]]) {
    shapes.push(createShape("text", { x, y: PLOT.bottom + 17, "text-anchor": anchor }, label));
  }
  const legend = seriesList.map(({ label, points }, seriesIndex) => {
    const commands = points.map(({ ageMs, value }, index) => {
      const isConnected = getValueNear(points[index - 1], ageMs) !== null;
      return value === null ? "" : `${isConnected ? "L" : "M"}${toX(ageMs).toFixed(1)},${toY(value).toFixed(1)}h0`;
    });
    shapes.push(createShape("path", { d: commands.join(""), class: `series-${seriesIndex}` }));
    const current = getValueNear(points.at(-1), 0);
    const text = `${label}: ${current === null ? "–" : formatNumber(current)}`;
    return createElement("span", { class: `series-${seriesIndex}` }, text);
  });
  renderChildren(`${name}-chart`, ...shapes);
  renderChildren(`${name}-legend`, ...legend);
}

// The value of `point`, or null if an outage separates it from the later time `ageMs`.
function getValueNear(point, ageMs) {
  return point && point.ageMs - ageMs <= MAX_SAMPLE_INTERVAL_MS ? point.value : null;
}
