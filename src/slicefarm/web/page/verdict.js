// For operators, above every view: the cluster's own verdict on itself. The page judges one thing only, which is that
// a verdict that is not renewed says nothing.

import { setMessage, setText, showNotes, syncList } from "./dom.js";
import { Loop } from "./loop.js";
import { count, sentence } from "./numbers.js";

const REFRESH_MS = 1000;
const STALE_MS = 5000;
const TONES = { ok: "good", warning: "warn", alarm: "bad" };
const ROLES = { coordinator: "Coordinators", ledger: "Ledger members", store: "Stores", worker: "Workers" };
const MOST_NAMED = 5;
const NO_VERDICT = "The cluster does not say how it is. See that a coordinator, the ledger and the stores are running.";

export function showVerdict(ui, api, signal) {
  let staleTimer;
  function show({ level, summary, alarms = [], roles = [] }) {
    ui.verdict.hidden = false;
    ui.verdict.dataset.tone = TONES[level];
    setText(ui.level, level === "ok" ? "OK" : sentence(level));
    setText(ui.summary, summary);
    showNotes(ui.alarms, alarms.slice(1).map(({ level, detail, advice }) => [`${detail} ${advice}`, TONES[level]]));
    syncList(ui.roles, "role", roles, ({ role }) => role, fillRole);
  }
  const showNone = (summary = NO_VERDICT) => show({ level: "alarm", summary });

  new Loop(signal, 0, async () => {
    const health = await api.ask("/v1/cluster/health", signal).catch((problem) => {
      if (!signal.aborted) showNone(problem.extra.stopped ? problem.message : undefined);
      clearTimeout(staleTimer);
      throw problem;
    });
    show(health);
    clearTimeout(staleTimer);
    staleTimer = setTimeout(showNone, STALE_MS);
    return REFRESH_MS;
  });
  signal.addEventListener("abort", () => {
    clearTimeout(staleTimer);
    ui.verdict.hidden = true;
  });
}

function fillRole(ui, { role, up, total, can_lose, down }) {
  setText(ui.name, ROLES[role]);
  setText(ui.up, `${count(up)} of ${count(total)} up`);
  setText(ui.margin, can_lose ? `${count(can_lose)} more may fail` : "None to spare");
  setMessage(ui.down, down.length ? `Down: ${down.slice(0, MOST_NAMED).join(", ")}${down.length > MOST_NAMED ? ", …" : ""}` : "");
  ui.root.dataset.tone = down.length || !total ? "bad" : up < total ? "plain" : "good";
}
