// Element construction, number formats and API calls.

const FETCH_TIMEOUT_MS = 5000;

export const getElement = (id) => document.getElementById(id);

// Children that are strings become text nodes, so no value from the server is parsed as markup.
export function createElement(tag, attributes, ...children) {
  return populateElement(document.createElement(tag), attributes, children);
}

export function createShape(tag, attributes, ...children) {
  return populateElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

// Replaces only the nodes that differ, so a refresh keeps the selection, the focus and open lists.
export function renderChildren(id, ...children) {
  patchChildren(getElement(id), createElement("div", {}, ...children));
}

// Accepts a decimal string too, which keeps every digit of a 64-bit amount.
export function formatNumber(value) {
  return (typeof value === "string" ? BigInt(value) : value).toLocaleString("en-US", {
    maximumFractionDigits: value < 10 ? 1 : 0,
  });
}

export function formatCount(count, noun) {
  return `${formatNumber(count)} ${noun}${Number(count) === 1 ? "" : "s"}`;
}

export function formatDuration(durationMs) {
  const units = [["days", 86_400_000], ["h", 3_600_000], ["min", 60_000]];
  const [unit, unitMs] = units.find(([, unitMs]) => durationMs >= 2 * unitMs) ?? ["s", 1000];
  return `${formatNumber(Math.round(durationMs / unitMs))} ${unit}`;
}

export async function fetchJson(path) {
  return (await fetchResponse(path, {}, FETCH_TIMEOUT_MS)).json();
}

// Throws an error with the HTTP `status` and the `code` of the problem, or with neither if no answer came.
export async function fetchResponse(path, headers, timeoutMs) {
  const response = await fetch(path, { headers, signal: AbortSignal.timeout(timeoutMs) });
  if (response.ok) return response;
  const { code, detail, first_height: firstHeight } = await response.json().catch(() => ({}));
  throw Object.assign(new Error(detail ?? `HTTP status ${response.status}`), { status: response.status, code, firstHeight });
}

function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

function patchChildren(target, source) {
  const nodes = [...source.childNodes];
  while (target.childNodes.length > nodes.length) target.lastChild.remove();
  for (const [index, node] of nodes.entries()) {
    const current = target.childNodes[index];
    if (!current) target.append(node);
    else if (current.cloneNode().isEqualNode(node.cloneNode())) patchChildren(current, node);
    else current.replaceWith(node);
  }
}
