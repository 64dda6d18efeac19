// One scan: its progress, its warnings and its recipe, round the panels that show and redo it.

import { scanLink } from "./api.js";
import { Contrast } from "./contrast.js";
import { Cuts } from "./cuts.js";
import { fromTemplate, setText, showFacts, showNotice, syncList } from "./dom.js";
import { column, count, counted, moment, runs, significant } from "./numbers.js";
import { showProgress } from "./progress.js";
import { Reruns } from "./reruns.js";
import { SlicePanel } from "./slice-panel.js";
import { Watch } from "./watch.js";

const GONE = { 403: "This scan belongs to another group", 404: "No such scan", 410: "This scan was deleted" };

export function showScan(context, scan) {
  const { api, main, signal } = context;
  const watch = new Watch(api, scan, signal);
  let panels = new AbortController();
  let redraw = null;
  let goneCode = null;
  let side = null;
  document.title = `${scan} · slicefarm`;
  main.replaceChildren();
  watch.addEventListener("change", () => {
    goneCode = null;
    if (watch.side !== side) {
      panels.abort(); // A half acquisition's slices widen once its centre is found.
      [panels, redraw, side] = [new AbortController(), null, watch.side];
    }
    redraw ??= build(watch, { ...context, signal: AbortSignal.any([signal, panels.signal]) });
    redraw();
  });
  watch.addEventListener("gone", ({ detail: problem }) => {
    if (problem.code === goneCode) return;
    panels.abort();
    [panels, redraw, goneCode] = [new AbortController(), null, problem.code];
    showNotice(main, GONE[problem.status] ?? "This scan cannot be shown", problem.message);
  });
}

/** Puts the view on the page, and returns the function that brings it up to date. */
function build(watch, context) {
  const ui = fromTemplate("scan");
  context.main.replaceChildren(ui.root);
  const contrast = new Contrast(ui);
  const slice = new SlicePanel(ui, watch, contrast, context);
  const panels = [slice, new Reruns(ui, watch, slice, context)];
  if (watch.status.is_sweep || watch.status.rows < 2) ui.cutsPanel.remove();
  else panels.push(new Cuts(ui, watch, contrast, slice, context.signal));

  const { rerun_of, is_sweep } = watch.status;
  if (rerun_of) {
    ui.originLine.hidden = false;
    setText(ui.originKind, is_sweep ? `row ${watch.recipe.origin.asked.sweep.row} of` : "re-run of");
    setText(ui.origin, rerun_of);
    ui.origin.href = scanLink(rerun_of);
  }

  let failure = "";
  ui.cancel.addEventListener("click", async () => {
    if (!confirm(`Cancel ${watch.scan}? It takes no more frames. What is saved is kept.`)) return;
    failure = await watch.cancel().then(() => "", (problem) => `The scan may not be cancelled. ${problem.message}`);
    redraw();
  });

  function redraw() {
    const { status, recipe } = watch;
    showProgress(ui, status);
    ui.cancel.hidden = ["complete", "cancelled", "failed"].includes(status.state);
    const notes = [!ui.cancel.hidden && failure, stateNote(status), ...status.warnings].filter(Boolean);
    syncList(ui.notes, "note", notes, (note) => note, ({ root }, note) => setText(root, note));
    showFacts(ui.facts, facts(status, recipe));
    for (const panel of panels) panel.scanChanged();
  }
  return redraw;
}

function stateNote(status) {
  const missing = Object.entries(status.missing_frames)
    .filter(([, indexes]) => indexes.length)
    .map(([kind, indexes]) => `${counted(indexes.length, kind.slice(0, -1))} (${runs(indexes)})`)
    .join("; ");
  const list = missing && ` Missing: ${missing}.`;
  return {
    stalled: `Frames have stopped coming. The next one resumes the scan, or you can re-run it without them.${list}`,
    failed: "This scan cannot be finished. Its frames and final slices are kept, and it can be re-run.",
    cancelled: `This scan was cancelled. Slices that were final stay readable.${list}`,
  }[status.state];
}

function facts(status, { settings, search, origin, software }) {
  const angles = settings.angles_deg;
  const [least, most] = [Math.min(...angles), Math.max(...angles)].map((angle) => significant(angle, 4));
  const range = origin?.asked.row_range;
  const found = search ? `, found ± ${significant(search.spread, 2)}` : "";
  return [
    ["Centre", !status.is_sweep && (status.center == null ? "still to be found" : column(status.center) + found)],
    ["Projections", `${count(angles.length)}, ${least}° to ${most}°`],
    ["Flats, darks", `${settings.flats}, ${settings.darks}`],
    ["Slices", status.slice_columns && `${count(status.slice_columns)} × ${count(status.slice_columns)}`],
    ["Detector rows", range && `${range[0]} to ${range[1] - 1}`],
    ["Pixel", settings.pixel_size_um && `${significant(settings.pixel_size_um, 4)} µm`],
    ["Filter", settings.filter + (settings.sharp ? ", sharp" : "") + (settings.remove_rings ? ", rings removed" : "")],
    ["Phase", settings.paganin && `Paganin, δ/β ${settings.paganin}, ${settings.energy_kev} keV, ${settings.distance_mm} mm`],
    ["Rounding", settings.tolerance ? `within ${settings.tolerance} of a slice's RMS` : "none"],
    ["Accepted", status.accepted_at && moment(status.accepted_at)],
    ["Software", software],
  ];
}
