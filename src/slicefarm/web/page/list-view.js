// The scans that the token reaches, and those that were refused.

import { scanLink } from "./api.js";
import { fromTemplate, setMessage, setText, syncList } from "./dom.js";
import { Loop } from "./loop.js";
import { count, counted, moment } from "./numbers.js";
import { showProgress } from "./progress.js";

const PAGE_SCANS = 50;
const REFRESH_MS = 1000;

export function showList({ api, main, signal, query }) {
  const ui = fromTemplate("list");
  let skip = 0;
  ui.match.value = query.get("match") ?? "";

  const loop = new Loop(signal, 200, async () => {
    const match = ui.match.value.trim();
    const wanted = new URLSearchParams({ match, limit: PAGE_SCANS, skip });
    const { scans, more, refusals } = await api.ask(`/v1/scans?${wanted}`, signal);
    syncList(ui.rows, "list-row", scans, (scan) => scan.name, fillScan);
    syncList(ui.refusals, "refusal", refusals, (refusal) => refusal.name, fillRefusal);
    ui.table.hidden = !scans.length;
    setMessage(ui.empty, scans.length ? "" : whyEmpty(match, skip));
    ui.newer.hidden = !skip;
    ui.older.hidden = !more;
    return REFRESH_MS;
  });

  function turnTo(first) {
    skip = Math.max(0, first);
    loop.nudge();
  }
  ui.match.addEventListener("input", () => {
    history.replaceState(null, "", `#/?${new URLSearchParams({ match: ui.match.value })}`); // Back finds it again.
    turnTo(0);
  });
  ui.newer.addEventListener("click", () => turnTo(skip - PAGE_SCANS));
  ui.older.addEventListener("click", () => turnTo(skip + PAGE_SCANS));
  main.replaceChildren(ui.root);
}

function whyEmpty(match, skip) {
  if (skip) return "There are no older scans.";
  return match ? `No scan's name contains “${match}”.` : "No scans yet. One appears here as soon as a detector starts it.";
}

function fillScan(ui, scan) {
  showProgress(ui, scan);
  ui.link.href = scanLink(scan.name);
  const about = [
    scan.is_sweep ? counted(scan.rows, "centre") : `${counted(scan.rows, "row")} × ${count(scan.columns)} columns`,
    scan.rerun_of && `${scan.is_sweep ? "sweep" : "re-run"} of ${scan.rerun_of.split("/").at(-1)}`,
    (scan.lost && "DATA LOST") || (scan.unreachable && "data unreachable"),
    scan.warnings.length && counted(scan.warnings.length, "warning"),
  ];
  setText(ui.about, about.filter(Boolean).join(" · "));
  setText(ui.accepted, scan.accepted_at ? moment(scan.accepted_at) : "–");
}

function fillRefusal(ui, { name, at, detail }) {
  setText(ui.name, name);
  setText(ui.at, moment(at));
  setText(ui.detail, detail);
}
