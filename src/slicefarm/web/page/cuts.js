// The two vertical cuts. Those of a complete volume come from the stores, with every pixel. Otherwise the page gathers a
// small copy of the volume, from the scan's overview and then from reduced slices of a sample of rows, coarse first.

import { fromTemplate, setMessage, setText } from "./dom.js";
import { Loop } from "./loop.js";
import { clamp, count } from "./numbers.js";
import { blockAt, paint, reductionOf } from "./picture.js";
import { isRunning } from "./progress.js";
import { COARSE_SIZE } from "./slice-panel.js";

const MOST_ROWS = 256;
const ROWS_AT_ONCE = 4; // A browser opens six connections to a host, and the rest of the page needs some.
const OVERVIEW_SIZE = 64;
const OVERVIEW_TRIES = 3;
const NEAR_SHARE = 1 / 16; // Of the rows: a line may show a row that is so far from its own.
const WORTH_AN_OVERVIEW_S = 3;
const PREVIEWS_FROM_SHARE = 0.25;
const [TALLEST, WIDEST] = [0.5, 4]; // Beyond these shapes a cut is stretched, or it could not be seen.
const LEAST_REST_MS = 10;
const RUNNING_REST_MS = 250;
const REDRAW_MS = 150;
const ENLARGED_PX = 900; // A narrower cut is enlarged by a whole factor.

/** The row that each line of a cut stands for: the middle one of those that it covers. */
function rowsOfLines(rows) {
  const lines = Math.min(rows, MOST_ROWS);
  return Array.from({ length: lines }, (_, line) => Math.floor(((2 * line + 1) * rows) / (2 * lines)));
}

/** The same rows, in an order in which every first few are evenly spread. */
function coarseFirst(rows) {
  const order = new Set();
  for (let parts = 1; parts < MOST_ROWS; parts *= 2) {
    for (let part = 0; part < parts; part++) order.add(rows[Math.floor(((2 * part + 1) * rows.length) / (2 * parts))]);
  }
  return [...order.add(rows[0])];
}

export class Cuts {
  #ui;
  #watch;
  #contrast;
  #slice;
  #loop;
  #rows;
  #lineRows;
  #shown = [];
  #cuts;
  #place;
  #volume = new Map();
  #overviewDueAt = 0;
  #triesInTheTail = OVERVIEW_TRIES;
  #nextAt = 0;
  #redraw = null;
  #copyOf;
  #exactFails = false;
  #failure = "";

  constructor(ui, watch, contrast, slice, signal) {
    this.#ui = ui;
    this.#watch = watch;
    this.#contrast = contrast;
    this.#slice = slice;
    this.#lineRows = rowsOfLines(watch.status.rows);
    this.#rows = coarseFirst(this.#lineRows);
    ui.cuts.style.setProperty("--aspect", clamp(watch.side / watch.status.rows, TALLEST, WIDEST));
    this.#cuts = [this.#addCut("x", "y"), this.#addCut("y", "x")];
    this.#loop = new Loop(signal, LEAST_REST_MS, () => this.#gatherAndTell());
    this.#copyOf = watch.loadedVolume;
    ui.exact.checked = watch.status.archive !== "done"; // Or a glance would read the whole volume from the archive.
    ui.exact.addEventListener("change", () => this.scanChanged());
    this.#moveTo({ x: watch.side / 2, y: watch.side / 2 });
    slice.viewport.addEventListener("pick", ({ detail }) => this.#moveTo(detail));
    slice.addEventListener("row", () => this.#markRow());
    contrast.addEventListener("change", () => this.#draw());
    this.#markRow();
  }

  scanChanged() {
    if (this.#copyOf !== this.#watch.loadedVolume) [this.#volume, this.#failure] = [new Map(), ""];
    this.#copyOf = this.#watch.loadedVolume;
    this.#draw();
    this.#loop.nudge();
  }

  /** A cut runs `along` one axis of the slices, at a `fixed` place on the other. */
  #addCut(along, fixed) {
    const columns = this.#watch.side;
    const ui = fromTemplate("cut");
    ui.root.dataset.along = along;
    ui.canvas.ariaLabel = `The cut along ${along}`;
    ui.slider.max = columns - 1;
    ui.slider.addEventListener("input", () => this.#moveTo({ ...this.#place, [fixed]: ui.slider.valueAsNumber }));
    // A click's own place is rounded down to whole pixels, which can be a line too high. A pointer's is not.
    ui.canvas.addEventListener("pointerup", ({ button, clientY }) => {
      if (button) return;
      const [{ top, height }, lines] = [ui.canvas.getBoundingClientRect(), this.#showsExact ? ui.canvas.height : this.#lineRows.length];
      const line = clamp(Math.floor(((clientY - top) * lines) / height), 0, lines - 1);
      this.#slice.turnTo(this.#showsExact ? line : (this.#shown[line]?.row ?? this.#lineRows[line]));
    });
    ui.enlarge.addEventListener("click", () => {
      const [{ enlarged, enlargedTitle, enlargedCut }, { width, height }] = [this.#ui, ui.canvas];
      Object.assign(enlargedCut, { width, height }).getContext("2d").drawImage(ui.canvas, 0, 0);
      enlargedCut.style.width = `${width * Math.max(1, Math.floor(ENLARGED_PX / Math.max(width, height)))}px`;
      setText(enlargedTitle, ui.place.textContent);
      enlarged.showModal();
    });
    this.#ui.cuts.append(ui.root);
    return { ui, along, fixed };
  }

  #moveTo({ x, y }) {
    const inside = (place) => clamp(Math.floor(place), 0, this.#watch.side - 1);
    this.#place = { x: inside(x), y: inside(y) };
    for (const { ui, fixed } of this.#cuts) ui.slider.value = this.#place[fixed];
    this.#slice.viewport.markCuts(this.#place);
    this.scanChanged();
  }

  get #wantsExact() {
    return this.#ui.exact.checked && this.#watch.status.state === "complete";
  }

  get #showsExact() {
    return this.#wantsExact && !this.#exactFails && this.#cuts.some(({ picture }) => picture);
  }

  /** While a series is followed, the stores rest for as long as they have worked. */
  async #fetchExact() {
    const [watch, beganAt] = [this.#watch, performance.now()];
    const stale = this.#cuts.filter((cut) => !this.#isCurrent(cut));
    const outcomes = await Promise.allSettled(stale.map(async (cut) => (cut.picture = await watch.cut(cut.fixed, this.#place[cut.fixed]))));
    const failure = outcomes.find(({ status }) => status === "rejected");
    this.#exactFails = Boolean(failure);
    if (stale.length) this.#draw();
    if (failure) throw failure.reason;
    if (watch.series && watch.chosen === null && isRunning(watch.series)) this.#nextAt = 2 * performance.now() - beganAt;
    return stale.length ? 0 : Infinity;
  }

  #isCurrent({ picture, fixed }) {
    return picture?.place === this.#place[fixed] && picture.volume === this.#watch.loadedVolume;
  }

  #markRow() {
    const top = `${(100 * (this.#slice.row + 0.5)) / this.#watch.status.rows}%`;
    for (const { ui } of this.#cuts) ui.rowLine.style.top = top;
  }

  async #gatherAndTell() {
    try {
      return await this.#gather();
    } catch (problem) {
      this.#failure = problem.code === "no_answer" ? "The stores do not answer." : problem.message;
      this.#draw();
      throw problem;
    }
  }

  async #gather() {
    const watch = this.#watch;
    if (performance.now() < this.#nextAt) return this.#nextAt - performance.now();
    const lacking = this.#rows.filter((row) => watch.isFinal(row) && this.#volume.get(row)?.partial !== false);
    const batch = lacking.slice(0, isRunning(watch.status) ? 1 : ROWS_AT_ONCE);
    if (this.#wantsExact && !(this.#exactFails && batch.length)) return this.#fetchExact();
    if (batch.length) {
      this.#rows = [...this.#rows.filter((row) => !batch.includes(row)), ...batch]; // A row that fails holds up no other.
      this.#nextAt = performance.now() + (isRunning(watch.status) ? RUNNING_REST_MS : 0);
      const outcomes = await Promise.allSettled(batch.map(async (row) => this.#keep(await watch.final(row, COARSE_SIZE))));
      const failure = outcomes.find(({ status }) => status === "rejected");
      if (failure) throw failure.reason;
    } else if (this.#wantsOverview()) {
      const inTheTail = watch.status.state === "reconstructing";
      if (inTheTail) this.#triesInTheTail--;
      const got = await watch.overview(OVERVIEW_SIZE, inTheTail ? 1 : OVERVIEW_TRIES, (picture) => this.#keep(picture));
      if (inTheTail && got.isWhole) this.#triesInTheTail = 0;
      this.#overviewDueAt = performance.now() + (got.rows * watch.previewGapMs(OVERVIEW_SIZE)) / 2; // Each is a preview.
    } else {
      return Infinity;
    }
    return 0;
  }

  /** Now and then while workers have time to spare, and once more after the last frame if slices will be a while. */
  #wantsOverview() {
    const { status, recipe, isBusy, projectionsSaved } = this.#watch;
    if (status.state === "reconstructing") return this.#triesInTheTail > 0 && status.time_left_s > WORTH_AN_OVERVIEW_S;
    const hasShape = projectionsSaved >= PREVIEWS_FROM_SHARE * recipe.settings.angles_deg.length;
    return status.state === "acquiring" && hasShape && !isBusy && performance.now() > this.#overviewDueAt;
  }

  #keep(picture) {
    if (picture.volume !== this.#copyOf) return;
    if (this.#volume.get(picture.row)?.partial !== false) this.#volume.set(picture.row, picture);
    // A partial row gives way to a final one nearby, since it need not be among the rows that are gathered.
    const [all, near] = [[...this.#volume.values()], this.#watch.status.rows * NEAR_SHARE];
    for (const { row } of all.filter(({ partial }) => partial)) {
      if (all.some((other) => !other.partial && Math.abs(other.row - row) <= near)) this.#volume.delete(row);
    }
    this.#redraw ??= setTimeout(() => {
      this.#redraw = null;
      this.#draw();
    }, REDRAW_MS);
  }

  /** For each line of a cut, the slice nearest to it, or nothing if none is near. */
  #slicesByLine(slices) {
    const { rows } = this.#watch.status;
    return this.#lineRows.map((wanted) => {
      const distance = ({ row }) => Math.abs(row - wanted);
      const nearest = slices.reduce((best, slice) => (distance(slice) < distance(best) ? slice : best));
      return distance(nearest) <= rows * NEAR_SHARE ? nearest : null;
    });
  }

  /** It is as fine as `finest`. The overview's rows are coarser than final ones. */
  #cutThrough(slices, finest, fixed) {
    const [columns, { width }] = [this.#watch.side, finest];
    const values = new Float32Array(width * slices.length).fill(NaN);
    slices.forEach((slice, line) => {
      if (!slice) return;
      const at = blockAt(this.#place[fixed], slice, columns).index;
      const [start, stride] = fixed === "y" ? [at * slice.width, 1] : [at, slice.width];
      const scale = reductionOf(finest, columns) / reductionOf(slice, columns);
      for (let x = 0; x < width; x++) values[line * width + x] = slice.values[start + stride * Math.floor(x * scale)];
    });
    return { width, height: slices.length, values };
  }

  /** Until a cut at its new place has come, the old one stays, dimmed and with its own label. */
  #drawExact() {
    const range = this.#contrast.rangeFor(...this.#cuts.map(({ picture }) => picture).filter(Boolean));
    for (const cut of this.#cuts.filter(({ picture }) => picture)) {
      const { ui, along, fixed, picture } = cut;
      const volume = this.#watch.series?.volumes > 1 ? `, volume ${picture.volume}` : "";
      setText(ui.place, `Along ${along}, at ${fixed} = ${picture.place}${volume}`);
      ui.stage.ariaBusy = picture.place !== this.#place[fixed];
      ui.absent.hidden = ui.partial.hidden = true;
      ui.rowLine.hidden = ui.enlarge.hidden = false;
      const painting = JSON.stringify([picture.place, picture.volume, range]);
      if (cut.painting !== painting) paint(ui.canvas, picture, range);
      cut.painting = painting;
    }
    setMessage(this.#ui.cutsAssumed, "");
    setText(this.#ui.cutsDetail, "");
  }

  #draw() {
    const { status, side } = this.#watch;
    this.#ui.exactLabel.hidden = status.state !== "complete";
    if (this.#showsExact) return this.#drawExact();
    for (const cut of this.#cuts) [cut.painting, cut.ui.enlarge.hidden, cut.ui.stage.ariaBusy] = [null, true, false];
    const slices = [...this.#volume.values()].sort((a, b) => b.width - a.width);
    const isPartial = status.state !== "complete" || slices.some((slice) => slice.partial);
    const reduction = slices.length ? reductionOf(slices[0], side) : 1;
    for (const { ui, along, fixed } of this.#cuts) {
      const place = this.#place[fixed];
      const where = reduction > 1 ? `mean of ${fixed} = ${blockAt(place, slices[0], side).span}` : `at ${fixed} = ${place}`;
      setText(ui.place, `Along ${along}, ${where}`);
      ui.absent.hidden = slices.length > 0;
      ui.rowLine.hidden = !slices.length;
      ui.partial.hidden = !(slices.length && isPartial);
      setText(ui.absent, isRunning(status) ? "No data yet." : isPartial ? "No slice is final." : this.#failure || "On its way.");
      if (!slices.length) ui.canvas.width = 1;
    }
    if (!slices.length) return;
    setMessage(this.#ui.cutsAssumed, slices.find(({ partial }) => partial)?.assumed.join(" ") ?? "");
    this.#shown = this.#slicesByLine(slices);
    const pictures = this.#cuts.map(({ fixed }) => this.#cutThrough(this.#shown, slices[0], fixed));
    const range = this.#contrast.rangeFor(...pictures);
    this.#cuts.forEach(({ ui }, index) => paint(ui.canvas, pictures[index], range));
    const detail = `from ${count(slices.length)} of ${count(status.rows)} rows`;
    setText(this.#ui.cutsDetail, reduction > 1 ? `${detail}, reduced ${reduction}×` : detail);
  }
}
