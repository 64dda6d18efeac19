// The slice on show: which row, how finely, and whether it is final. Its labels always describe the picture itself,
// not the one that was asked for.

import { scanLink } from "./api.js";
import { setMessage, setText } from "./dom.js";
import { Loop } from "./loop.js";
import { clamp, column, count, sentence } from "./numbers.js";
import { automaticRange, covers, paint, reductionOf, sortedSample } from "./picture.js";
import { isRunning } from "./progress.js";
import { withNumber } from "./settings.js";
import { Viewport } from "./viewport.js";

export const COARSE_SIZE = 256;
const BUSY_PREVIEW_SIZE = 512;
const MOST_SIZE = 4096; // Of a larger slice, only the part in view comes with every pixel.
const [MOST_DETAIL, DETAIL_GRID] = [2048, 256];
const LEAST_REST_MS = 50;
const SETTLE_MS = 200;
const NEW_PREVIEW_HASTE = 3;
const ROW_COLOURS = { readable: "#3fbf7f", absent: "#e5484d", unknown: "#8793a3" };

/** Sends "row" when the user turns to another. */
export class SlicePanel extends EventTarget {
  #ui;
  #watch;
  #contrast;
  #query;
  #loop;
  #sweep;
  #shown = null;
  #detail = null;
  #lastPreview = { at: -Infinity, size: 0 };
  #turnedAt = -Infinity;
  #isScrubbing = false;
  #addressTimer;
  #frame = null;

  constructor(ui, watch, contrast, { signal, query }) {
    super();
    this.#ui = ui;
    this.#watch = watch;
    this.#contrast = contrast;
    this.#query = new URLSearchParams(query);
    const sweep = watch.recipe.origin?.asked.sweep;
    if (sweep?.setting) this.#sweep = { name: sweep.setting, label: sentence(sweep.setting), values: sweep.values };
    else if (sweep) this.#sweep = { name: "center", label: "Centre", values: sweep.centers.map(column) };
    this.viewport = new Viewport(ui, watch, signal);
    this.#loop = new Loop(signal, LEAST_REST_MS, () => this.#load());

    ui.rowSlider.max = watch.status.rows - 1;
    if (this.#sweep) {
      setText(ui.rowLabel, this.#sweep.label);
      ui.rowSlider.ariaLabel = `${this.#sweep.label} slider`;
      ui.rowNumber.readOnly = true;
    } else {
      Object.assign(ui.rowNumber, { min: 0, max: ui.rowSlider.max });
      ui.rowNumber.addEventListener("change", () => this.turnTo(ui.rowNumber.valueAsNumber));
    }
    this.row = Math.floor(watch.status.rows / 2);
    this.#setRow(Number.parseInt(query.get("row")));

    ui.rowSlider.addEventListener("input", () => this.turnTo(ui.rowSlider.valueAsNumber));
    ui.canvas.addEventListener("keydown", (event) => {
      const step = { PageUp: -1, PageDown: 1 }[event.key];
      if (!step) return;
      event.preventDefault();
      this.turnTo(this.row + step);
    });
    this.viewport.addEventListener("move", () => this.#loop.nudge());
    contrast.addEventListener("change", () => this.viewport.show(this.#shown, contrast.range, this.#detail));
    signal.addEventListener("abort", () => clearTimeout(this.#addressTimer));
  }

  /** In a sweep, the setting and its value for the slice that is chosen, such as {center: 12}. */
  get swept() {
    return this.#sweep ? withNumber(this.#watch.recipe.settings, this.#sweep.name, this.#sweep.values[this.row]) : {};
  }

  turnTo(row) {
    this.#setRow(row);
    this.#isScrubbing = performance.now() - this.#turnedAt < SETTLE_MS;
    this.#turnedAt = performance.now();
    this.keepAddress();
    this.#loop.nudge();
    this.dispatchEvent(new Event("row"));
  }

  keepAddress() {
    clearTimeout(this.#addressTimer); // Browsers limit how often the address may change.
    const { scan, chosen } = this.#watch;
    this.#query.set("row", this.row);
    this.#query.delete("volume");
    if (chosen !== null) this.#query.set("volume", chosen);
    const [before, address] = [location.hash, `${scanLink(scan)}?${this.#query}`];
    this.#addressTimer = setTimeout(() => {
      if (location.hash === before) history.replaceState(null, "", address); // A view hears late that it was left.
    }, SETTLE_MS);
  }

  scanChanged() {
    const canvas = this.#ui.finalRows;
    canvas.width = this.#watch.status.rows;
    const [pen, stateOf] = [canvas.getContext("2d"), finalRowStates(this.#watch.status)];
    for (let row = 0; row < canvas.width; row++) {
      pen.fillStyle = ROW_COLOURS[stateOf(row)];
      if (this.#watch.isFinal(row)) pen.fillRect(row, 0, 1, 1);
    }
    this.#loop.nudge();
  }

  #setRow(row) {
    if (!Number.isNaN(row)) this.row = clamp(Math.round(row), 0, this.#watch.status.rows - 1);
    this.#ui.rowSlider.value = this.row;
    this.#ui.rowSlider.ariaValueText = this.#title(this.row);
    this.#ui.rowNumber.value = this.#sweep?.values[this.row] ?? this.row;
    this.#ui.stage.ariaBusy = this.#shown?.row !== this.row;
  }

  #isShown(row) {
    return this.#shown?.row === row && this.#shown.volume === this.#watch.loadedVolume;
  }

  #title(row) {
    return this.#sweep ? `${this.#sweep.label} ${this.#sweep.values[row]}` : `Row ${row}`;
  }

  /** The size to ask for. Reductions are powers of two, so that pages share what a store has already made. */
  #size(round) {
    const columns = this.#watch.side;
    return Math.ceil(columns / 2 ** Math.max(0, Math.ceil(Math.log2(columns / MOST_SIZE)), round(Math.log2(columns / this.viewport.spanPx))));
  }

  async #load() {
    const { row } = this;
    try {
      if (this.#watch.isFinal(row)) return await this.#loadFinal(row);
      return await (isRunning(this.#watch.status) ? this.#loadPreview(row) : this.#loadFrame(row));
    } catch (problem) {
      const advice = "The picture did not come. If this lasts, check that this browser can reach and trusts the stores.";
      this.#showNothingNew(row, problem.code === "no_answer" ? advice : problem.message);
      throw problem;
    }
  }

  async #loadFinal(row) {
    const hurried = this.#isScrubbing && !this.#sweep && performance.now() - this.#turnedAt < SETTLE_MS;
    const size = Math.min(this.#size(Math.floor), hurried ? COARSE_SIZE : Infinity);
    const shown = this.#shown;
    if (!this.#isShown(row) || shown.partial || shown.size < size) this.#show(await this.#watch.final(row, size));
    if (hurried) return SETTLE_MS;
    if (this.#watch.side > MOST_SIZE) await this.#loadDetail();
    return Infinity;
  }

  async #loadDetail() {
    const [{ inView }, shown] = [this.viewport, this.#shown];
    if (covers(this.#detail, inView)) return;
    if (this.#detail) this.#show(shown);
    if (inView.x[1] - inView.x[0] > MOST_DETAIL) return;
    const widened = ([first, stop]) => [first - (first % DETAIL_GRID), Math.min(DETAIL_GRID * Math.ceil(stop / DETAIL_GRID), this.#watch.side)];
    this.#show(shown, shown.row, await this.#watch.detail(shown, widened(inView.x), widened(inView.y)));
  }

  async #loadPreview(row) {
    const watch = this.#watch;
    const size = Math.min(this.#size(Math.round), watch.isBusy ? BUSY_PREVIEW_SIZE : Infinity);
    const last = this.#lastPreview;
    const isNew = last.row !== row || last.size < size;
    const waitMs = last.at + watch.previewGapMs(last.size) / (isNew ? NEW_PREVIEW_HASTE : 1) - performance.now();
    if (waitMs > 0) return waitMs;
    this.#lastPreview = { row, size, at: performance.now() };
    const picture = await watch.preview(row, size);
    if (picture) this.#show(picture);
    else this.#showNothingNew(row, this.#whyNoPreview());
    return 0;
  }

  /** No worker has a sum for a scan that has stopped, so a frame stands in for the slice. */
  async #loadFrame(row) {
    const { state, saved_frames } = this.#watch.status;
    const volume = this.#watch.loadedVolume;
    const of = `${volume} ${saved_frames}`;
    const why = `This slice is not final, and the scan is ${state}.`;
    if (this.#shown && state !== "stalled") this.#show(null, row); // That partial slice will never grow.
    if (this.#frame?.of !== of) {
      if (this.#frame?.volume !== volume) this.#ui.framePanel.hidden = true;
      this.#showNothingNew(row, why);
      const picture = await this.#watch.lastProjection();
      if (picture) paint(this.#ui.frame, picture, automaticRange(sortedSample(picture)));
      this.#frame = { of, volume, index: picture?.index };
    }
    this.#showNothingNew(row, why);
    if (!this.#shown && this.#frame.index != null) {
      const among = volume === null ? "" : ` of volume ${volume}`;
      setText(this.#ui.frameTitle, `${why} Here is projection ${this.#frame.index}, the last${among} that was saved.`);
      setMessage(this.#ui.absent, "");
      this.#ui.framePanel.hidden = false;
    }
    return Infinity;
  }

  #whyNoPreview() {
    if (this.#watch.status.waiting_for_workers) return "Slices follow once a worker takes this scan.";
    if (this.#watch.status.state === "reconstructing") return "This slice is on its way.";
    return "No preview yet. It needs a few projections, and a worker with time for it.";
  }

  /** An earlier picture of the same row stays, with its marks. That of another row must go. */
  #showNothingNew(row, reason) {
    if (this.#isShown(row)) return;
    this.#show(null, row);
    setMessage(this.#ui.absent, reason);
  }

  #show(picture, row = picture.row, detail = null) {
    const ui = this.#ui;
    const { status, recipe } = this.#watch;
    [this.#shown, this.#detail] = [picture, detail];
    if (picture) this.#contrast.measure(picture);
    this.viewport.show(picture, this.#contrast.range, detail);
    ui.absent.hidden = true;
    if (picture || isRunning(status)) ui.framePanel.hidden = true;
    ui.stage.ariaBusy = row !== this.row;
    ui.partial.hidden = !picture?.partial;
    setMessage(ui.assumed, picture?.assumed.join(" ") ?? "");
    ui.incompleteMark.hidden = !(picture && status.incomplete);
    const volume = picture ? picture.volume : this.#watch.loadedVolume;
    const title = this.#title(row) + (this.#watch.series?.volumes > 1 ? ` of volume ${volume}` : "");
    setText(ui.sliceTitle, title + (picture ? (picture.partial ? ", partial" : ", final") : ""));
    if (!picture) return setText(ui.resolution, "");
    const reduction = reductionOf(picture, this.#watch.side);
    setText(ui.resolution, reduction > 1 && !detail ? `reduced ${reduction}×` : "full resolution");
    setText(ui.partialDetail, `${count(picture.projections)} of ${count(recipe.settings.angles_deg.length)} projections`);
  }
}

/** A status names only some of the slices that are lost or out of reach. While others have no name, any row may be one. */
function finalRowStates({ lost, unreachable, final_slices }) {
  const absences = [lost, unreachable].filter(Boolean);
  const named = new Set(absences.flatMap(({ some }) => some).filter((slot) => slot.startsWith("slices/")));
  const absent = absences.reduce((sum, { slices }) => sum + slices, 0);
  return (row) => {
    if (absent && (absent >= final_slices || named.has(`slices/${row}`))) return "absent";
    return absent > named.size ? "unknown" : "readable";
  };
}
