// The forms that start a centre sweep and a re-run. Each makes a new scan from frames that are already saved.

import { Problem, scanLink, scanPath } from "./api.js";
import { setMessage, setText, syncList } from "./dom.js";
import { rowsLeft } from "./helix.js";
import { Loop } from "./loop.js";
import { column, counted, duration, wholeNumber } from "./numbers.js";
import { addFields, asChosen } from "./settings.js";

const MOST_CENTERS = 1000;
const MOST_LISTED = 8;
const MOST_NAME_LENGTH = 100;

const ownName = (scan) => scan.split("/")[1];
const withSuffix = (name, suffix) => [...name].slice(0, MOST_NAME_LENGTH - suffix.length).join("") + suffix;

/** The server lets either setting replace the other, so the form shows that. Emptying the one brings the other back. */
function makeRivals(holder, ...names) {
  const fields = names.map((name) => holder.querySelector(`[data-setting=${name}]`));
  if (fields.includes(null)) return; // It is being swept.
  for (const [field, rival] of [fields, fields.toReversed()]) {
    const { value, required } = rival;
    field.addEventListener("input", () => Object.assign(rival, field.value ? { value: "", required: false } : { value, required }));
  }
}

/** The server turns the first setting on with any of the others, so the form shows that. Unticking it takes their edits back. */
function makeSwitch(holder, ...names) {
  const [box, ...fields] = names.map((name) => holder.querySelector(`[data-setting=${name}]`));
  for (const field of fields.filter(Boolean)) {
    const { value } = field;
    field.addEventListener("input", () => (box.checked ||= Boolean(field.value)));
    box.addEventListener("input", () => box.checked || (field.value = value));
  }
}

export class Reruns {
  #ui;
  #watch;
  #slice;
  #context;
  #changedSettings;
  #taken = new Set();
  #edited = new Set();
  #isSending = false;

  constructor(ui, watch, slice, context) {
    this.#ui = ui;
    this.#watch = watch;
    this.#slice = slice;
    this.#context = context;
    const { settings, origin } = watch.recipe;
    ui.sweepMiddle.max = ui.rerunCenter.max = settings.columns - 1;
    this.#changedSettings = addFields(ui.rerunSettings, asChosen(watch.recipe), origin?.asked.sweep?.setting?.split(".")[0]);
    makeRivals(ui.rerunSettings, "turn", "pick_projections");
    makeSwitch(ui.rerunSettings, "remove_rings", "ring_strength", "ring_method");
    ui.rowButton.addEventListener("click", () => this.#send(() => this.#oneRow(), ui.rowError));
    if (watch.status.is_sweep) {
      ui.sweepForm.before(ui.rerunForm);
      ui.sweepReach.value = 1;
      ui.sweepStep.value = 0.1;
    }
    for (const [form, error, request] of [
      [ui.sweepForm, ui.sweepError, () => this.#sweep()],
      [ui.rerunForm, ui.rerunError, () => this.#rerun()],
    ]) {
      form.addEventListener("input", ({ target }) => {
        this.#edited.add(target);
        this.scanChanged();
      });
      form.addEventListener("submit", (event) => {
        event.preventDefault();
        this.#send(request, error);
      });
    }
    slice.addEventListener("row", () => {
      if (watch.status.is_sweep) for (const field of [ui.sweepMiddle, ui.rerunCenter]) this.#edited.delete(field);
      this.scanChanged();
    });
    new Loop(context.signal, 0, () => this.#listEarlier());
  }

  scanChanged() {
    const ui = this.#ui;
    const { status } = this.#watch;
    const center = this.#slice.swept.center ?? (status.center == null ? "" : column(status.center));
    this.#suggest(ui.sweepMiddle, center === "" ? (status.columns - 1) / 2 : center);
    this.#suggest(ui.rerunCenter, center);
    ui.rerunCenter.required = center !== ""; // Left out, it would quietly be the old one.
    ui.rerunCenter.placeholder = center === "" ? "to be found" : "";
    const isMoved = ui.rerunCenter.value && ("center" in this.#slice.swept || ui.rerunCenter.valueAsNumber !== center);
    this.#suggest(ui.rerunName, this.#freeName(isMoved ? `-c${ui.rerunCenter.value}` : "-rerun"));
    const obstacle = this.#obstacle;
    ui.sweepFields.disabled = ui.rerunFields.disabled = ui.rowButton.hidden = Boolean(obstacle);
    const [first, stop] = this.#rowsLeft ?? [];
    const anew = first ? `: rows ${first} to ${stop - 1}, counted from 0 again` : "";
    const lacking = this.#lacksFrames ? `without the missing frames${anew}` : "";
    const rows = this.#rowRange ? `rows ${this.#rowRange[0]} to ${this.#rowRange[1] - 1}` : "every row";
    const hint = status.is_sweep ? `${rows}, as on show` : lacking;
    setText(ui.rerunHint, obstacle || hint);
    setText(ui.sweepButton, `Sweep row ${this.#rowToSweep}${this.#watch.series?.volumes > 1 ? ` of volume ${this.#watch.volume}` : ""}`);
    setText(ui.rowButton, `Reconstruct row ${this.#detectorRow} from the saved frames`);
  }

  get #source() {
    return this.#watch.source;
  }

  /** Why the cluster would refuse any sweep or re-run, if it would. */
  get #obstacle() {
    const { series, status } = this.#watch;
    if (status.rerun_of && !status.saved_frames) return "not possible, since its frames were deleted";
    if (status.state === "acquiring") return "once every frame is saved";
    const reached = series && series.saved_frames + Object.values(series.missing_frames).flat().length;
    return series && reached < status.frames && "not possible, since the series stopped before its first window was full";
  }

  /** A whole volume may be on show while its series has stopped short. */
  get #lacksFrames() {
    const { series, status } = this.#watch;
    const { saved_frames, frames } = ["stalled", "cancelled", "failed"].includes(series?.state) ? series : status;
    return saved_frames < frames;
  }

  /** Of a sweep, that of the re-run that was swept. */
  get #rowRange() {
    return this.#watch.recipe.origin?.asked.row_range;
  }

  /** A binned slice can begin before the range, and a sweep keeps only a range that has its row. */
  get #rowToSweep() {
    return Math.max(this.#detectorRow, this.#rowRange?.[0] ?? 0);
  }

  get #detectorRow() {
    const { origin, settings } = this.#watch.recipe;
    return origin?.asked.sweep?.row ?? (Math.floor((this.#rowRange?.[0] ?? 0) / settings.bin) + this.#slice.row) * settings.bin;
  }

  /** Of a helix that has stopped short. */
  get #rowsLeft() {
    const { recipe, status } = this.#watch;
    const missing = status.missing_frames.projections ?? [];
    const isShort = recipe.settings.helical_rows_per_turn && !recipe.origin && this.#lacksFrames;
    return isShort && missing.length < recipe.settings.angles_deg.length ? rowsLeft(recipe.settings, missing) : null;
  }

  /** The number by which a re-run knows this row. */
  #inRerun(row) {
    const [first, stop] = this.#rowsLeft ?? [0, Infinity];
    if (row >= first && row < stop) return row - first;
    throw new RangeError(`Row ${row} was in view for under half a turn of the saved frames. Choose one from ${first} to ${stop - 1}.`);
  }

  #suggest(field, value) {
    if (!this.#edited.has(field) && field.value !== String(value)) field.value = value;
  }

  #freeName(suffix) {
    for (let number = 1; ; number++) {
      const name = withSuffix(ownName(this.#source), number > 1 ? `${suffix}-${number}` : suffix);
      if (!this.#taken.has(name)) return name;
    }
  }

  async #listEarlier() {
    const { api, signal } = this.#context;
    const [group, name] = this.#source.split("/");
    // A re-run may have any name, so the group's newest scans are looked through too.
    const queries = ["", [...name].slice(0, 80).join("")].map((match) => new URLSearchParams({ match, limit: 200 }));
    const lists = await Promise.all(queries.map((query) => api.ask(`${scanPath(group)}?${query}`, signal)));
    const scans = [...new Map(lists.flatMap(({ scans }) => scans).map((scan) => [scan.name, scan])).values()];
    for (const scan of scans) this.#taken.add(ownName(scan.name));
    const related = scans.filter((scan) => scan.rerun_of === this.#source && scan.name !== this.#watch.scan);
    syncList(this.#ui.reruns, "link", related.slice(0, MOST_LISTED), (scan) => scan.name, ({ link }, scan) => {
      setText(link, ownName(scan.name));
      link.href = scanLink(scan.name);
    });
    this.scanChanged();
    return Infinity;
  }

  async #sweep() {
    const ui = this.#ui;
    const [middle, reach, step] = [ui.sweepMiddle, ui.sweepReach, ui.sweepStep].map((field) => field.valueAsNumber);
    const steps = Math.floor(column(reach / step));
    if (2 * steps + 1 > MOST_CENTERS) {
      throw new RangeError(`That is ${counted(2 * steps + 1, "centre")}, and ${MOST_CENTERS} is the most. Take larger steps.`);
    }
    const centers = Array.from({ length: 2 * steps + 1 }, (_, index) => column(middle + (index - steps) * step));
    const onDetector = centers.filter((center) => center >= 0 && center <= this.#watch.status.columns - 1);
    const { series, volume } = this.#watch;
    const suffix = `-sweep${series?.volumes > 1 ? `-v${volume}` : ""}-r${this.#rowToSweep}-c${column(middle)}`;
    const sweep = { row: this.#inRerun(this.#rowToSweep), centers: onDetector };
    const [name, changes] = [() => this.#freeName(suffix), { ...this.#slice.swept, center: undefined, sweep }];
    if (!series) return { name, changes };
    const own = await this.#watch.windows();
    const { first_projection, volumes } = series.is_sweep ? await this.#windowsBeforeSweep() : own;
    const address = `?first=${first_projection}${volumes ? `&volumes=${volumes}` : ""}`;
    return { name, changes: { ...changes, first_projection: own.first_projection + volume * own.stride }, address };
  }

  /** A sweep knows only its one volume, so its address tells of the others. Failing that, they go back as far as the original's. */
  async #windowsBeforeSweep() {
    const [first, volumes] = ["first", "volumes"].map((key) => wholeNumber(this.#context.query.get(key)));
    if (first !== null) return { first_projection: first, volumes };
    const [{ first_projection, stride }, original] = await Promise.all([this.#watch.windows(), this.#watch.windows(this.#source)]);
    const earlier = Math.max(0, Math.floor((first_projection - original.first_projection) / stride));
    return { first_projection: first_projection - earlier * stride };
  }

  #oneRow() {
    const row = this.#inRerun(this.#detectorRow);
    const address = this.#watch.series ? `?volume=${this.#watch.volume}` : "";
    return { name: () => this.#freeName(`-row${this.#detectorRow}`), changes: { ...this.#slice.swept, row_range: [row, row + 1] }, address };
  }

  async #rerun() {
    const { rerunName, rerunCenter } = this.#ui;
    const name = rerunName.value.trim();
    if (!/^[^./\\][^/\\]*$/.test(name)) throw new RangeError("A name has no slash or backslash, and no dot at the start.");
    // Sent back, the centre on show would be rounded, and would lose any doubt about it.
    const center = this.#edited.has(rerunCenter) && rerunCenter.value ? rerunCenter.valueAsNumber : this.#slice.swept.center;
    const changes = { ...this.#slice.swept, center, row_range: this.#rowRange };
    const bin = this.#changedSettings().bin ?? this.#watch.recipe.settings.bin;
    const row = Math.floor((this.#detectorRow - (this.#rowsLeft?.[0] ?? 0)) / bin) - Math.floor((changes.row_range?.[0] ?? 0) / bin);
    let volume = this.#watch.chosen;
    if (this.#watch.series?.is_sweep) {
      Object.assign(changes, await this.#windowsBeforeSweep());
      const { first_projection, stride } = await this.#watch.windows();
      volume = Math.floor((first_projection - changes.first_projection) / stride);
    }
    const address = `?row=${row}${volume === null ? "" : `&volume=${volume}`}`;
    return { name: this.#edited.has(rerunName) ? name : () => rerunName.value, changes, address };
  }

  async #send(request, error) {
    if (this.#isSending) return;
    this.#isSending = true;
    setMessage(error, "");
    try {
      if (![...this.#ui.rerunSettings.querySelectorAll("input")].every((field) => field.reportValidity())) return;
      const asked = await request();
      location.hash = scanLink((await this.#start(asked)).name) + (asked.address ?? "");
    } catch (problem) {
      const { retry_after_s, waiting_may_help } = problem.extra ?? {};
      const retry = retry_after_s && waiting_may_help ? ` Try again in ${duration(retry_after_s)}.` : "";
      setMessage(error, problem.message + retry);
    } finally {
      this.#isSending = false;
    }
  }

  /** `name` is the user's own, or a function that suggests one. A suggestion that is taken gives way to the next. */
  async #start({ name, changes }) {
    const { series, status } = this.#watch;
    const body = {
      ...changes,
      ...this.#changedSettings(),
      incomplete: (series ?? status).incomplete || this.#lacksFrames,
    };
    for (let tries = 1; ; tries++) {
      const chosen = name.call ? name() : name;
      try {
        const path = `${scanPath(this.#watch.scan)}/reruns/${encodeURIComponent(chosen)}`;
        const made = await this.#context.api.change("PUT", path, this.#context.signal, body);
        const isOver = ["cancelled", "failed"].includes(made.state);
        if (!isOver && made.name !== this.#watch.scan) return made;
        // The server took it for a repeat of an earlier request, and started nothing.
        const detail = `“${chosen}” is ${isOver ? `the name of a ${made.state} re-run` : "this very scan"}. Choose another name.`;
        throw new Problem({ status: 409, code: "conflict", detail });
      } catch (problem) {
        if (!name.call || !["conflict", "deleted"].includes(problem.code) || tries === 10) throw problem;
        this.#taken.add(chosen);
        this.scanChanged();
      }
    }
  }
}
