// Signing in, and choosing the view from the address. The token stays in this tab's storage, and is never in a URL.

import { Api } from "./api.js";
import { showCluster } from "./cluster-view.js";
import { fromTemplate, refsOf, setMessage, setText, showNotice } from "./dom.js";
import { showList } from "./list-view.js";
import { Loop } from "./loop.js";
import { moment } from "./numbers.js";
import { showScan } from "./scan-view.js";
import { showVerdict } from "./verdict.js";

const TOKEN_KEY = "slicefarm-token";
const VISIT_KEY = "slicefarm-visit";
const NOT_VALID = "That token is not valid for this cluster. It may be mistyped or revoked.";

const page = refsOf(document.body);
const endpoints = await (await fetch("page/endpoints.json")).json();
let api = null;
let session = new AbortController();
let view = new AbortController();
/** What became of the view's own requests. An answer about something else makes the view no newer. */
let heard = {};

function startSession(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
  session = new AbortController();
  api = new Api(token, endpoints);
  const { signal } = session;
  api.addEventListener("unauthorized", () => signOut("Your token no longer works. Ask for a new one."), { signal });
  api.addEventListener("answered", ({ detail }) => {
    if (detail.signal !== signal) heard = { at: Date.now() / 1000 };
    if (!heard.isSilent) setMessage(page.offline, "");
  }, { signal });
  api.addEventListener("silent", ({ detail: { problem, signal: asker } }) => {
    heard.isSilent ||= asker !== signal;
    const age = heard.at && page.main.childElementCount ? ` What you see is from ${moment(heard.at)}.` : "";
    const trouble = problem.code === "unavailable" ? "The cluster cannot answer just now." : problem.message;
    setMessage(page.offline, `${trouble} The page keeps trying.${age}`);
  }, { signal });
  new Loop(signal, 0, async () => {
    const { group } = await api.ask("/v1/whoami", signal);
    page.clusterLink.hidden = group !== null;
    setText(page.who, group ?? "operator");
    if (group === null) showVerdict(page, api, signal);
    return Infinity;
  });
  route();
}

function signOut(reason = "") {
  sessionStorage.removeItem(TOKEN_KEY);
  session.abort();
  api = null;
  sessionStorage.setItem(VISIT_KEY, Math.random()); // The next to sign in has another list, so the history's places are void.
  page.clusterLink.hidden = true;
  setText(page.who, "");
  setMessage(page.offline, "");
  route(reason);
}

function showSignIn(signal, reason) {
  const ui = fromTemplate("sign-in");
  setMessage(ui.error, reason);
  ui.root.addEventListener("submit", async (event) => {
    event.preventDefault();
    const token = ui.token.value.trim();
    if (!/^[!-~]{1,4000}$/.test(token)) return setMessage(ui.error, NOT_VALID); // It would not fit in a header.
    try {
      await new Api(token, endpoints).ask("/v1/whoami", signal);
      startSession(token);
    } catch (problem) {
      setMessage(ui.error, problem.status === 401 ? NOT_VALID : problem.message);
    }
  });
  page.main.replaceChildren(ui.root);
  ui.token.focus();
}

function route(reason = "") {
  view.abort();
  view = new AbortController();
  heard = {};
  document.title = "slicefarm";
  page.nav.hidden = page.signOut.hidden = !api;
  if (!api) return showSignIn(view.signal, reason);

  const [, section, rest = "", query] = location.hash.match(/^#\/([^/?]*)\/?([^?]*)\??(.*)$/) ?? [];
  const context = { api, main: page.main, signal: view.signal, query: new URLSearchParams(query) };
  page.verdict.classList.toggle("whole", section === "cluster");
  page.clusterLink.ariaCurrent = section === "cluster" ? "page" : null;
  page.scansLink.ariaCurrent = section === "cluster" ? null : "page";
  if (section === "cluster") showCluster(context);
  else if (section !== "scans") showList(context, sessionStorage.getItem(VISIT_KEY));
  else if (scanNamedBy(rest)) showScan(context, scanNamedBy(rest));
  else showNotice(page.main, "No such scan", "This address does not name a scan.");
  page.main.focus({ preventScroll: true });
  scrollTo(0, 0);
}

function scanNamedBy(text) {
  try {
    return decodeURIComponent(text).match(/^(?<scan>[^/.][^/]*\/[^/.][^/]*)(\/volumes\/(?<volume>\d{1,9}|latest))?$/)?.groups;
  } catch {
    return undefined; // A stray percent sign.
  }
}

history.scrollRestoration = "manual"; // A view is empty when the browser would restore its place.
page.signOut.addEventListener("click", () => signOut());
addEventListener("hashchange", () => route());
const token = sessionStorage.getItem(TOKEN_KEY);
if (token) startSession(token);
else route();
