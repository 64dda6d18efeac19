// One scan: its progress, its warnings and its recipe, round the panels that show and redo it.

import { scanLink } from "./api.js";
import { Contrast } from "./contrast.js";
import { Cuts } from "./cuts.js";
import { fromTemplate, keepFocus, setText, showFacts, showNotes, showNotice } from "./dom.js";
import { column, count, counted, moment, runs, significant, wholeNumber } from "./numbers.js";
import { showProgress } from "./progress.js";
import { showReport } from "./report.js";
import { Reruns } from "./reruns.js";
import { asChosen, unusual } from "./settings.js";
import { offerLink } from "./sharing.js";
import { SlicePanel } from "./slice-panel.js";
import { TimeSlider } from "./time-slider.js";
import { Watch } from "./watch.js";

const GONE = {
  403: "This scan belongs to another group",
  404: "No such scan",
  410: "This scan was deleted",
  refused: "This scan was refused",
  no_volume: "This series has no volume",
};

export function showScan(context, { scan, volume }) {
  const { api, main, signal, query } = context;
  const watch = new Watch(api, scan, signal, wholeNumber(volume ?? query.get("volume")));
  let panels = new AbortController();
  let built = null;
  let whyGone = null;
  let side = null;
  document.title = `${scan} · slicefarm`;
  main.replaceChildren();
  watch.addEventListener("change", () => {
    whyGone = null;
    if (!built || watch.side !== side) {
      panels.abort(); // A half acquisition's slices widen once its centre is found.
      const refocus = keepFocus(main);
      [panels, side] = [new AbortController(), watch.side];
      built = build(watch, { ...context, signal: AbortSignal.any([signal, panels.signal]) }, built);
      built.redraw();
      refocus();
    } else {
      built.redraw();
    }
  });
  watch.addEventListener("gone", ({ detail: problem }) => {
    if (problem.message === whyGone) return;
    panels.abort();
    [built, whyGone] = [null, problem.message];
    showNotice(main, GONE[problem.status ?? problem.code] ?? "This scan cannot be shown", problem.message);
  });
}

/** Puts the view on the page, with the row and contrast of an `earlier` one. Its `redraw` brings it up to date. */
function build(watch, context, earlier) {
  const ui = fromTemplate("scan");
  context.main.replaceChildren(ui.root);
  const contrast = new Contrast(ui, earlier?.contrast);
  const slice = new SlicePanel(ui, watch, contrast, context);
  if (earlier && earlier.slice.row !== slice.row) slice.turnTo(earlier.slice.row);
  const panels = [slice, new Reruns(ui, watch, slice, context)];
  if (watch.status.is_sweep || watch.status.rows < 2) ui.cutsPanel.remove();
  else panels.push(new Cuts(ui, watch, contrast, slice, context.signal));
  if (watch.series?.volumes > 1) panels.push(new TimeSlider(ui, watch, slice));
  else ui.time.remove();
  if (watch.series) setText(ui.slicesCaption, "Final");
  if (watch.series?.volumes > 1) setText(ui.reportTitle, "What the frames of volume 0 show");
  offerLink(ui, watch);

  const { rerun_of, is_sweep } = watch.status;
  if (rerun_of) {
    ui.originLine.hidden = false;
    const { sweep, first_projection } = watch.recipe.origin.asked;
    const from = first_projection == null ? "" : `, from projection ${count(first_projection)},`;
    setText(ui.originKind, is_sweep ? `row ${sweep.row}${from} of` : "re-run of");
    setText(ui.origin, rerun_of);
    ui.origin.href = scanLink(rerun_of);
  }

  let failure = "";
  ui.cancel.addEventListener("click", async () => {
    if (!confirm(`Cancel ${watch.scan}? It takes no more frames. What is saved is kept.`)) return;
    failure = await watch.cancel().then(() => "", (problem) => `The scan may not be cancelled. ${problem.message}`);
    redraw();
  });
  if (is_sweep) slice.addEventListener("row", redraw);

  function redraw() {
    const status = watch.series ?? watch.status;
    const volume = status.is_sweep && status.volumes === 1 ? null : watch.loadedVolume; // Its 0 is another in the series that was swept.
    showProgress(ui, status);
    const hasEnded = ["complete", "cancelled", "failed"].includes(status.state);
    if (hasEnded && document.activeElement === ui.cancel) ui.state.focus();
    ui.cancel.hidden = hasEnded;
    const warnings = status.warnings.filter((warning) => !watch.report.findings.some(({ detail }) => detail === warning));
    const label = volume === null ? "" : `Volume ${volume}: `;
    const ofVolume = watch.status.warnings.filter((warning) => !status.warnings.includes(warning)).map((warning) => label + warning);
    const notes = [!ui.cancel.hidden && failure, stateNote(status), ...warnings, ...ofVolume].filter(Boolean);
    showNotes(ui.notes, notes.map((note) => [note, "warn"]));
    showReport(ui, watch.report);
    showFacts(ui.facts, facts(status, watch.recipe, volume, slice.swept));
    for (const panel of panels) panel.scanChanged();
  }
  return { redraw, slice, contrast };
}

function stateNote(status) {
  const missing = Object.entries(status.missing_frames)
    .filter(([, indexes]) => indexes.length)
    .map(([kind, indexes]) => `${counted(indexes.length, kind.slice(0, -1))} (${runs(indexes)})`)
    .join("; ");
  const list = missing && ` Missing: ${missing}.`;
  const isPart = status.volumes != null && status.rerun_of && !status.is_sweep && status.saved_frames > 0 && status.saved_frames < status.frames;
  return {
    complete: isPart && `${status.rerun_of} had only ${counted(status.saved_frames, "frame")} when this re-run was made. Later ones add no volume here.`,
    stalled: `Frames have stopped coming. The next one resumes the scan, or you can re-run it without them.${list}`,
    failed: "This scan cannot be finished. Its frames and final slices are kept, and it can be re-run.",
    cancelled: `This scan was cancelled. Slices that were final stay readable.${list}`,
  }[status.state];
}

function facts(status, recipe, volume, swept) {
  const { settings, search, origin, software } = recipe;
  const angles = settings.angles_deg;
  const [least, most] = [Math.min, Math.max].map((pick) => significant(angles.reduce((a, b) => pick(a, b), pick()), volume === null ? 4 : 8));
  const { row_range: range, sweep } = origin?.asked ?? {};
  const firstRow = range && range[0] - (range[0] % settings.bin);
  const spread = search?.spread ? ` ± ${significant(search.spread, 2)}` : "";
  const found = search && (search.doubt ? ", a guess" : `, found${spread}`);
  return [
    ["Centre", (!sweep || sweep.setting) && (status.center == null ? "still to be found" : `${column(status.center)}${found ?? ""}`)],
    [volume === null ? "Projections" : `Volume ${volume}`, `${count(angles.length)}${volume === null ? "" : " projections"}, ${least}° to ${most}°`],
    ["Flats, darks", `${settings.flats}, ${settings.darks}`],
    ["Slices", status.slice_columns && `${count(status.slice_columns)} × ${count(status.slice_columns)}`],
    [settings.helical_rows_per_turn ? "Rows of the volume" : "Detector rows", range && !sweep && `${firstRow} to ${firstRow + status.rows * settings.bin - 1}`],
    ["Filter", settings.filter],
    ...unusual({ ...asChosen(recipe), ...swept }, sweep?.setting).filter(([term]) => term !== "Filter"),
    ["Tail", status.state === "complete" && `${status.tail_s == null ? "Unknown" : `${significant(status.tail_s)} s`}${status.missed_deadline ? ", over the deadline" : ""}`],
    ["Accepted", status.accepted_at && moment(status.accepted_at)],
    ["Software", software],
    // The colon keeps a key apart from the terms above.
    ...Object.entries(status.metadata).map(([key, value]) => [`${key}:`, typeof value === "string" ? value : JSON.stringify(value)]),
  ];
}
