// The scans that the token reaches, and those that were refused.

import { scanLink } from "./api.js";
import { fromTemplate, setMessage, setText, syncList } from "./dom.js";
import { Loop } from "./loop.js";
import { count, counted, moment } from "./numbers.js";
import { showProgress, whyRefused } from "./progress.js";

const PAGE_SCANS = 50;
const MARGIN_SCANS = 25;
const REFRESH_MS = 1000;

/** A place in the list holds only for the `visit` in which it was kept, which lasts until signing out. */
export function showList({ api, main, signal, query }, visit) {
  const ui = fromTemplate("list");
  // An older page starts at the scan named `first`. Newer scans come and go, so `skip` only says where to look for it.
  let { skip = 0, first, scrolled } = history.state?.visit === visit ? history.state : {};
  let turns = 0;
  ui.match.value = query.get("match") ?? "";

  const loop = new Loop(signal, 200, async () => {
    const [match, turn, margin] = [ui.match.value.trim(), turns, skip && MARGIN_SCANS];
    const from = Math.max(0, skip - margin);
    const listed = await api.ask(`/v1/scans?${new URLSearchParams({ match, limit: PAGE_SCANS + 2 * margin, skip: from })}`, signal);
    if (turn !== turns) return 0;
    const found = listed.scans.findIndex(({ name }) => name === first);
    if (skip && found >= 0) skip = from + found;
    const scans = listed.scans.slice(skip - from, skip - from + PAGE_SCANS);
    first = scans[0]?.name;
    syncList(ui.rows, "list-row", scans, (scan) => scan.name, fillScan);
    syncList(ui.refusals, "refusal", listed.refusals, (refusal) => refusal.name, fillRefusal);
    setMessage(ui.moreRefusals, listed.more_refusals ? `And ${counted(listed.more_refusals, "more refusal")}. Find them by name.` : "");
    ui.table.hidden = !scans.length;
    setMessage(ui.empty, scans.length ? "" : whyEmpty(match, skip));
    ui.newer.hidden = !skip;
    ui.older.hidden = !listed.more && listed.scans.length <= skip - from + PAGE_SCANS;
    if (scrolled != null) scrollTo(0, scrolled);
    scrolled = null;
    return REFRESH_MS;
  });

  /** Back and a reload find the place again. */
  function keepPlace(address) {
    history.replaceState({ visit, skip, first, scrolled: scrollY }, "", address);
  }
  function turnTo(place, address) {
    [skip, first, scrolled] = [Math.max(0, place), null, 0];
    turns++;
    keepPlace(address);
    loop.nudge();
  }
  ui.match.addEventListener("input", () => turnTo(0, `#/?${new URLSearchParams({ match: ui.match.value })}`));
  ui.newer.addEventListener("click", () => turnTo(skip - PAGE_SCANS));
  ui.older.addEventListener("click", () => turnTo(skip + PAGE_SCANS));
  document.addEventListener("click", () => keepPlace(), { signal, capture: true }); // It may be on a link.
  addEventListener("beforeunload", () => keepPlace(), { signal });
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
    scan.is_sweep ? counted(scan.rows, "trial") : `${counted(scan.rows, "row")} × ${count(scan.columns)} columns`,
    scan.rerun_of && `${scan.is_sweep ? "sweep" : "re-run"} of ${scan.rerun_of.split("/").at(-1)}`,
    (scan.lost && "DATA LOST") || (scan.unreachable && "data unreachable"),
    scan.missed_deadline && "missed its deadline",
    scan.warnings.length && counted(scan.warnings.length, "warning"),
  ];
  setText(ui.about, about.filter(Boolean).join(" · "));
  setText(ui.accepted, scan.accepted_at ? moment(scan.accepted_at) : "–");
}

function fillRefusal(ui, refusal) {
  setText(ui.name, refusal.name);
  setText(ui.at, moment(refusal.at));
  setText(ui.detail, whyRefused(refusal));
}
