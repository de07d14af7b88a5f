// The account look-up. The URL fragment holds the id, so that a look-up can be linked to.

import { createElement, fetchResponse, formatCount, formatNumber, getElement } from "./common.js";

const LOOKUP_TIMEOUT_MS = 20_000;
const MAX_ACCOUNT_ID = 2 ** 32 - 1;
const STATEMENT_TIMEOUT_MS = 600_000;
const MAX_PAGE_ENTRIES = 1000;
const TOKEN_STORAGE_KEY = "access-token";

// `getLedger` returns the `members` and the `status`, which are empty before the first answer.
export function startAccountLookup(getLedger) {
  const lookUpFragment = () => {
    const text = new URLSearchParams(location.hash.slice(1)).get("account");
    if (text === null) return;
    getElement("account-id").value = text;
    lookUpAccount(text, getLedger());
  };
  getElement("account-form").addEventListener("submit", (event) => {
    event.preventDefault();
    // The text may be the whole output of `access token`.
    const text = getElement("access-token").value.trim();
    if (text) sessionStorage.setItem(TOKEN_STORAGE_KEY, text.match(/[0-9a-f]{208,}/)?.[0] ?? text);
    getElement("access-token").value = "";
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

function fetchWithToken(path, timeoutMs = LOOKUP_TIMEOUT_MS) {
  const token = sessionStorage.getItem(TOKEN_STORAGE_KEY);
  return fetchResponse(path, token ? { Authorization: `Bearer ${encodeURI(token)}` } : {}, timeoutMs);
}

async function lookUpAccount(text, { members, status }) {
  const range = status?.account_count ? `from 0 to ${status.account_count - 1}` : "from 0";
  const advice = `Account ids are whole numbers ${range}.`;
  if (!/^\d+$/.test(text) || Number(text) > MAX_ACCOUNT_ID) {
    replaceOutput(createError(`“${text}” is not an account id. ${advice}`));
    return;
  }
  const id = Number(text);
  const output = replaceOutput(`Looking up account ${id}`);
  try {
    const { balance, owner, height } = await (await fetchWithToken(`v1/accounts/${id}?wait_ms=0`)).json();
    const path = `v1/accounts/${id}/statement`;
    const handleError = (error) => renderFailure(output, error, status);
    const ownerName = members[owner]?.name ?? "a member";
    output.replaceChildren(createElement("strong", {}, formatCount(balance, "credit")),
      `Account ${id} of ${ownerName} (member ${owner}) at height ${formatNumber(height)} · `,
      createDownloadLink("Statement", path, `statement-${id}.json`, fetchAllPages, handleError), " · ",
      createDownloadLink("For a spreadsheet", path, `statement-${id}.csv`, fetchSpreadsheet, handleError));
    getElement("token-field").hidden = true;
  } catch (error) {
    if (error.status === 404) output.replaceChildren(createError(`Account ${id} does not exist. ${advice}`));
    else renderFailure(output, error, status);
  }
}

// A plain link cannot carry the token.
function createDownloadLink(label, path, fileName, fetchFile, handleError) {
  const link = createElement("a", { href: path }, label);
  link.addEventListener("click", async (event) => {
    event.preventDefault();
    let text = label;
    link.textContent = `${label} (loading)`;
    try {
      const { blob, firstHeight } = await fetchFile(path);
      const href = URL.createObjectURL(blob);
      const download = firstHeight ? fileName.replace(".", `-from-height-${firstHeight}.`) : fileName;
      createElement("a", { href, download }).click();
      URL.revokeObjectURL(href);
      if (firstHeight) text = `${label} (from height ${formatNumber(firstHeight)}; earlier ones are pruned)`;
    } catch (error) {
      handleError(error);
    }
    link.textContent = text;
  });
  return link;
}

async function fetchAllPages(path) {
  const fetchPage = async (query) =>
    (await fetchWithToken(`${path}?${new URLSearchParams({ limit: MAX_PAGE_ENTRIES, ...query })}`)).json();
  const statement = await fetchPage({});
  while (statement.next_cursor !== null) {
    const { from_height, to_height, next_cursor: cursor } = statement;
    const page = await fetchPage({ from_height, to_height, cursor });
    statement.entries.push(...page.entries);
    statement.next_cursor = page.next_cursor;
  }
  return { blob: new Blob([JSON.stringify(statement, null, 2)], { type: "application/json" }) };
}

// CSV has no field for pruned heights, so the validator refuses it unless the call starts after them.
async function fetchSpreadsheet(path) {
  const fetchBlob = async (query) => (await fetchWithToken(`${path}?format=spreadsheet${query}`, STATEMENT_TIMEOUT_MS)).blob();
  try {
    return { blob: await fetchBlob("") };
  } catch (error) {
    if (error.code !== "history_pruned" || !error.firstHeight) throw error;
    return { blob: await fetchBlob(`&from_height=${error.firstHeight}`), firstHeight: error.firstHeight };
  }
}

function renderFailure(output, { status, code, message }, validatorStatus) {
  if (status === 401 && !isSecureContext) {
    const link = createElement("a", { href: location.href.replace(/^http:/, "https:") }, "Open this page over HTTPS.");
    output.replaceChildren(createError("Balances are not served without TLS. "), link);
  } else if (status === 401) {
    getElement("token-field").hidden = false;
    const reason = sessionStorage.getItem(TOKEN_STORAGE_KEY) ? `The token was refused: ${message}.` : "Balances need an access token.";
    sessionStorage.removeItem(TOKEN_STORAGE_KEY);
    output.replaceChildren(createError(reason), " Paste the output of ",
      createElement("code", {}, `silverbrook access token --validator ${validatorStatus?.validator ?? "INDEX"}`));
  } else if (code === "not_ready") {
    output.replaceChildren(createError("This validator serves no balances until it has caught up."));
  } else {
    output.replaceChildren(createError(status ? `The validator refused: ${message}` : "The validator did not answer."));
  }
}

function createError(text) {
  return createElement("span", { class: "bad" }, text);
}
