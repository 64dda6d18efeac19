// What is known about one scan, and how hard the page may press the cluster for pictures of it.
//
// A final slice costs a store some reading. A preview costs a worker one inversion, and crosses the link. So previews
// are spaced out, and more so when the scan is about to end or its workers are behind. The page never sends `wait`
// for a slice, which would reorder the work.

import { PICTURE_ANSWER_MS, scanPath } from "./api.js";
import { Loop } from "./loop.js";
import { counted, moment } from "./numbers.js";
import { isRunning, whyRefused } from "./progress.js";

const RUNNING_REFRESH_MS = 500;
const RESTING_REFRESH_MS = 3000;
const UNKNOWN_REFRESH_MS = 1000;
const PREVIEW_GAP_MS = 1000;
const PREVIEW_BYTES_PER_MS = 4000;
const BUSY_GAP_FACTOR = 4;
const ENDING_S = 2;
const BEHIND_S = 3;
const BEHIND_FRAMES = 128;
const CACHE_BYTES = 200e6;
const UNPACKED_PIXELS_PER_MS = 4000; // At a busy store.
const CUT_ANSWER_MS = 120_000; // The first needs every slice decoded.
const REPORT_MS = 1000;
const PIXELS = { uint8: Uint8Array, uint16: Uint16Array, uint32: Uint32Array, float32: Float32Array };

const emptyFeed = () => ({ rows: new Set(), seq: 0 });
const volumeOf = (series, chosen) => series && (chosen ?? series.latest_volume ?? 0);

/** Sends "change" after each look at the scan or choice of a volume, and "gone", with the problem, if it cannot be seen. */
export class Watch extends EventTarget {
  /** Of a series, its own status. `status` and `recipe` are then those of `loadedVolume`. */
  series = null;
  status = null;
  recipe = null;
  report = null;
  #api;
  #signal;
  #loop;
  #feed = emptyFeed();
  #recipeFor = "";
  #reportFor = "";
  #isBehind = false;
  #finals = new Map();
  #previewSide = null;

  /** `chosen` is a volume of a series, or null for the latest. */
  constructor(api, scan, signal, chosen) {
    super();
    this.chosen = chosen;
    this.scan = scan;
    this.#api = api;
    this.#signal = signal;
    this.#loop = new Loop(signal, 200, () => this.#look());
  }

  /** The volume that the page is turned to, or null outside a series. Its controls show this one, and all act on it. */
  get volume() {
    return volumeOf(this.series, this.chosen);
  }

  /** The one that the last answers were about. It trails `volume`, so it serves only to fetch and label what they describe. */
  get loadedVolume() {
    return this.status?.volume ?? null;
  }

  choose(volume) {
    this.chosen = volume;
    this.#loop.nudge();
    this.dispatchEvent(new Event("change"));
  }

  isFinal(row) {
    return this.status.state === "complete" || this.#feed.rows.has(row);
  }

  /** Of a slice. While a full turn's centre is still to be found, it is that of the previews, which assume one. */
  get side() {
    return this.status.slice_columns ?? this.#previewSide ?? Math.floor(this.status.columns / this.recipe.settings.bin);
  }

  /** The scan that has the frames. */
  get source() {
    return this.status.rerun_of ?? this.scan;
  }

  get projectionsSaved() {
    const { flats, darks } = this.recipe.settings;
    return Math.max(0, this.status.saved_frames - flats - darks);
  }

  /** Whether work for the page could now add to the tail. */
  get isBusy() {
    const { frames, saved_frames } = this.status;
    return this.#isBehind || frames - saved_frames <= ENDING_S * this.recipe.settings.fps;
  }

  /** How long to leave the workers alone after a preview of this size. */
  previewGapMs(size) {
    return Math.max(PREVIEW_GAP_MS, (4 * size ** 2) / PREVIEW_BYTES_PER_MS) * (this.isBusy ? BUSY_GAP_FACTOR : 1);
  }

  /** The running sum, or null if no worker has one of the side that the view is built for. */
  async preview(row, size) {
    const saved = this.projectionsSaved;
    try {
      const picture = await this.#picture("previews", row, size);
      // A sketch takes only so many projections. That shows no lag if there could be no sum: its `assumed` then names a stand-in too.
      const cannotBeSummed = picture.assumed.length > 1 || (picture.assumed.length > 0 && this.recipe.settings.measured_angles);
      this.#isBehind = !cannotBeSummed && saved - picture.projections > Math.max(BEHIND_FRAMES, BEHIND_S * this.recipe.settings.fps);
      if (!picture.side || picture.side === this.side) return picture;
      this.#previewSide = picture.side;
      this.#loop.nudge();
      this.dispatchEvent(new Event("change"));
      return null;
    } catch (problem) {
      if (problem.code === "no_preview") return null;
      throw problem;
    }
  }

  /** Gives `keep` each partial row of a small copy of the volume. Late rows are asked for at once, while more keep coming. */
  async overview(size, tries, keep) {
    const [volume, kept] = [this.loadedVolume, new Set()];
    for (let left = tries; ; left--) {
      const { rows, missing_rows, assumed } = await this.#ask(`/overview?size=${size}`, volume);
      for (const { url, ...about } of rows.filter(({ row, partial }) => partial && !kept.has(row))) {
        keep({ ...(await this.#api.linked(url, this.#signal)), ...about, assumed, volume });
        kept.add(about.row);
        left = tries;
      }
      const isWhole = missing_rows.every((row) => kept.has(row)); // On slow workers, the first expire before the last come.
      if (isWhole || left === 1 || volume !== this.loadedVolume) return { rows: Math.max(rows.length, kept.size), isWhole };
    }
  }

  async final(row, size) {
    const key = `${this.loadedVolume} ${row} ${size}`;
    const picture = this.#finals.get(key) ?? (await this.#picture("slices", row, size));
    this.#finals.delete(key);
    this.#finals.set(key, picture);
    let held = [...this.#finals.values()].reduce((sum, { values }) => sum + values.byteLength, 0);
    for (const [oldest, { values }] of this.#finals) {
      if (held <= CACHE_BYTES) break;
      held -= values.byteLength;
      this.#finals.delete(oldest);
    }
    return picture;
  }

  /** The last projection that was saved, with its number. Null if there is none. Of a series, only volume 0 has one. */
  async lastProjection() {
    const { settings, origin } = this.recipe;
    const { loadedVolume: volume, status } = this;
    if (volume) return null;
    const first = volume === null ? 0 : (await this.windows()).first_projection;
    // A volume's origin counts from its own first projection, and its status from the series'.
    const missing = new Set(origin ? origin.missing_frames.projections?.map((own) => first + own) : status.missing_frames.projections);
    let index = first + settings.angles_deg.length + (origin ? missing.size : 0) - 1;
    while (missing.has(index)) index--;
    if (index < first) return null;
    const pixels = new PIXELS[settings.dtype](await this.#api.pixels(`${scanPath(this.source)}/projections/${index}`, this.#signal));
    return { index, width: settings.columns, height: pixels.length / settings.columns, values: pixels };
  }

  /** Of a complete volume, every pixel at this `place` along the `fixed` axis. */
  async cut(fixed, place) {
    const volume = this.loadedVolume;
    const path = `${this.#path(volume)}/region?${fixed}=${place}:${place + 1}`;
    return { ...(await this.#api.picture(path, this.#signal, CUT_ANSWER_MS)), place, volume };
  }

  /** Every pixel of a part of a final slice. */
  async detail({ row, volume }, x, y) {
    const path = `${this.#path(volume)}/region?z=${row}:${row + 1}&y=${y.join(":")}&x=${x.join(":")}`;
    const { values } = await this.#api.picture(path, this.#signal, CUT_ANSWER_MS);
    return { values, width: x[1] - x[0], height: y[1] - y[0], x, y };
  }

  /** Where the volumes of this series, or of another, begin. */
  async windows(scan = this.scan) {
    const { first_projection = 0, stride, volumes } = (await this.#api.ask(`${scanPath(scan)}/recipe`, this.#signal)).settings;
    return { first_projection, stride, volumes };
  }

  link(expires_s) {
    return this.#api.change("POST", `${this.#path(this.volume)}/links`, this.#signal, { expires_s });
  }

  async cancel() {
    await this.#api.change("POST", `${scanPath(this.scan)}/cancel`, this.#signal);
    this.#loop.nudge();
  }

  async #picture(kind, row, size) {
    const query = size < this.side ? `?size=${size}` : "";
    const volume = this.loadedVolume;
    const answerMs = Math.max(PICTURE_ANSWER_MS, this.side ** 2 / UNPACKED_PIXELS_PER_MS);
    const picture = await this.#api.picture(`${this.#path(volume)}/${kind}/${row}${query}`, this.#signal, answerMs);
    return { ...picture, row, size, volume };
  }

  #path(volume) {
    return scanPath(this.scan) + (volume === null ? "" : `/volumes/${volume}`);
  }

  #ask(path, volume = null) {
    return this.#api.ask(this.#path(volume) + path, this.#signal);
  }

  async #look() {
    let status = null;
    try {
      status = await this.#ask("");
      const series = status.volumes == null ? null : status;
      if (series?.volumes === 0) {
        const message = `${this.scan} ended after ${counted(series.projections, "projection")}, before its first window was full. To use them, re-run it with a shorter --window.`;
        this.dispatchEvent(new CustomEvent("gone", { detail: { code: "no_volume", message: [message, ...series.warnings].join(" ") } }));
        return RESTING_REFRESH_MS;
      }
      if (series && this.chosen >= series.volumes) this.chosen = series.volumes - 1;
      const volume = volumeOf(series, this.chosen);
      const stage = `${status.state} ${status.center}`;
      const reportFor = isRunning(status) ? Math.floor(performance.now() / REPORT_MS) : stage;
      if (series) status = await this.#ask("", volume);
      const recipeFor = `${stage} ${volume}`; // A recipe is long, and changes only with these.
      const recipe = recipeFor === this.#recipeFor ? this.recipe : await this.#recipeOf(volume);
      if (reportFor !== this.#reportFor) this.report = await this.#ask("/report");
      this.#reportFor = reportFor;
      const feed = volume === this.loadedVolume ? this.#feed : emptyFeed();
      if (status.state !== "complete" && status.final_slices > feed.rows.size) await this.#follow(feed, volume);
      [this.#feed, this.#recipeFor] = [feed, recipeFor];
      Object.assign(this, { series, status, recipe });
    } catch (problem) {
      if (problem.status === 503 && (status?.lost || status?.unreachable)) {
        // Its recipe is among what is missing. The status says why, and what to do.
        const detail = { code: "manifest_missing", message: status.warnings.join(" ") };
        this.dispatchEvent(new CustomEvent("gone", { detail }));
        return RESTING_REFRESH_MS;
      }
      if (![403, 404, 410, 422, 500].includes(problem.status)) throw problem;
      const refusal = problem.status === 404 && (await this.#refusal());
      this.dispatchEvent(new CustomEvent("gone", { detail: refusal || problem }));
      return problem.status === 404 ? UNKNOWN_REFRESH_MS : Infinity; // A link may be opened before its scan starts.
    }
    this.dispatchEvent(new Event("change"));
    return isRunning(this.series ?? this.status) ? RUNNING_REFRESH_MS : RESTING_REFRESH_MS;
  }

  /** An incomplete re-run's recipe has only the shifts that it used, but a request needs one for every projection. */
  async #recipeOf(volume) {
    const recipe = await this.#ask("/recipe", volume);
    if (!recipe.settings.shifts_px || !recipe.origin?.missing_frames.projections) return recipe;
    try {
      const original = await this.#api.ask(`${scanPath(recipe.origin.scan)}/recipe`, this.#signal);
      return original.id === recipe.origin.scan_id ? { ...recipe, shiftsOfOriginal: original.settings.shifts_px } : recipe;
    } catch (problem) {
      if (![404, 410].includes(problem.status)) throw problem;
      return recipe;
    }
  }

  /** A scan that was refused does not exist, but its group's list tells of it. */
  async #refusal() {
    const [group, match] = this.scan.split("/");
    const { refusals } = await this.#api.ask(`${scanPath(group)}?${new URLSearchParams({ match, limit: 1 })}`, this.#signal);
    const refusal = refusals.find(({ name }) => name === this.scan);
    return refusal && { code: "refused", message: `${moment(refusal.at)}: ${whyRefused(refusal)}` };
  }

  async #follow(feed, volume) {
    for (const { seq, row } of (await this.#ask(`/publications?after=${feed.seq}`, volume)).publications) {
      feed.rows.add(row);
      feed.seq = seq;
    }
  }
}
