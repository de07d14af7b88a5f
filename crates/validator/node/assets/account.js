// The account look-up. The URL fragment holds the id, so that a look-up can be linked to.

import { createElement, fetchJson, formatCount, formatNumber, getElement } from "./common.js";

const LOOKUP_TIMEOUT_MS = 20_000;
const MAX_ACCOUNT_ID = 2 ** 32 - 1;
const TOKEN_STORAGE_KEY = "access-token";

// `getLedger` returns the `genesis` and the `status`, which are null before the first answer.
export function startAccountLookup(getLedger) {
  const lookUpFragment = () => {
    const text = new URLSearchParams(location.hash.slice(1)).get("account");
    if (text === null) return;
    getElement("account-id").value = text;
    lookUpAccount(text, getLedger());
  };
  getElement("account-form").addEventListener("submit", (event) => {
    event.preventDefault();
    const token = getElement("access-token").value.trim();
    if (token) sessionStorage.setItem(TOKEN_STORAGE_KEY, token);
    history.replaceState(null, "", `#${new URLSearchParams({ account: getElement("account-id").value.trim() })}`);
    lookUpFragment();
  });
  getElement("account-id").addEventListener("input", () => replaceOutput());
  addEventListener("hashchange", lookUpFragment);
  lookUpFragment();
}

// Each look-up writes to its own element, so a late answer changes nothing on the page.
function replaceOutput(...children) {
  const output = createElement("p", {}, ...children);
  getElement("account-result").replaceChildren(output);
  return output;
}

function fetchWithToken(path) {
  const token = sessionStorage.getItem(TOKEN_STORAGE_KEY);
  return fetchJson(path, token ? { Authorization: `Bearer ${encodeURI(token)}` } : {}, LOOKUP_TIMEOUT_MS);
}

async function lookUpAccount(text, { genesis, status }) {
  const range = status?.account_count ? `from 0 to ${status.account_count - 1}` : "from 0";
  const advice = `Account ids are whole numbers ${range}.`;
  if (!/^\d+$/.test(text) || Number(text) > MAX_ACCOUNT_ID) {
    replaceOutput(createError(`“${text}” is not an account id. ${advice}`));
    return;
  }
  const id = Number(text);
  const output = replaceOutput(`Looking up account ${id}`);
  try {
    const { balance, owner, height } = await fetchWithToken(`v1/accounts/${id}?wait_ms=0`);
    const link = createElement("a", { href: `v1/accounts/${id}/statement` }, "Statement");
    link.addEventListener("click", (event) => downloadStatement(event, id, output));
    const ownerName = genesis?.members[owner].name ?? "a member";
    output.replaceChildren(createElement("strong", {}, formatCount(balance, "credit")),
      `Account ${id} of ${ownerName} (member ${owner}) at height ${formatNumber(height)} · `, link);
    getElement("token-field").hidden = true;
  } catch (error) {
    if (error.status === 404) output.replaceChildren(createError(`Account ${id} does not exist. ${advice}`));
    else renderFailure(output, error);
  }
}

// A plain link cannot carry the token.
async function downloadStatement(event, id, output) {
  event.preventDefault();
  try {
    const text = JSON.stringify(await fetchWithToken(event.target.href), null, 2);
    const href = URL.createObjectURL(new Blob([text], { type: "application/json" }));
    createElement("a", { href, download: `statement-${id}.json` }).click();
    URL.revokeObjectURL(href);
  } catch (error) {
    renderFailure(output, error);
  }
}

function renderFailure(output, { status, code, message }) {
  if (status === 401 && !isSecureContext) {
    const link = createElement("a", { href: location.href.replace(/^http:/, "https:") }, "Open this page over HTTPS.");
    output.replaceChildren(createError("Balances are not served without TLS. "), link);
  } else if (status === 401) {
    getElement("token-field").hidden = false;
    output.replaceChildren(createError("Balances need a valid access token. Paste one from “silverbrook access token”."));
  } else if (code === "not_ready") {
    output.replaceChildren(createError("This validator serves no balances until it has caught up."));
  } else {
    output.replaceChildren(createError(status ? `The validator refused: ${message}` : "The validator did not answer."));
  }
}

function createError(text) {
  return createElement("span", { class: "bad" }, text);
}
