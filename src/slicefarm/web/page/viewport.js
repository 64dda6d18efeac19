// Zooming and moving over a slice. Places are in the full slice's pixels, whatever the picture was reduced to.

import { setMessage, setText } from "./dom.js";
import { clamp, counted, percent, significant } from "./numbers.js";
import { blockAt, covers, paint, reductionOf } from "./picture.js";

const MOST_SCALE = 16;
const BUTTON_ZOOM = 2;
const KEY_STEP = 0.1;
const CLICK_SLOP_PX = 4;
const CUT_COLOURS = { x: "#5cc8ff", y: "#ff8fd0" };

/** The zoom and position outlast the view, for the next that has the same frames: they are what one compares. */
let kept = {};

/** Sends "move" when the scale or the position changes, and "pick", with the place, on a click. */
export class Viewport extends EventTarget {
  #ui;
  #columns;
  #pixelUm;
  #source;
  #greys = document.createElement("canvas");
  #detailGreys = document.createElement("canvas");
  #picture = null;
  #detail = null;
  #cross = null;
  #zoom = 1;
  #middle;
  #pointer = null;

  constructor(ui, { side: columns, source, recipe }, signal) {
    super();
    this.#ui = ui;
    this.#columns = columns;
    this.#pixelUm = recipe.settings.pixel_size_um && recipe.settings.pixel_size_um * recipe.settings.bin;
    this.#source = source;
    const { zoom = 1, x = 0.5, y = 0.5 } = kept.source === source ? kept : {};
    this.#zoom = zoom;
    this.#middle = { x: x * columns, y: y * columns };
    const resizes = new ResizeObserver(() => ui.canvas.clientWidth && this.#zoomBy(1));
    resizes.observe(ui.canvas);
    signal.addEventListener("abort", () => resizes.disconnect());
    ui.zoomIn.addEventListener("click", () => this.#zoomBy(BUTTON_ZOOM));
    ui.zoomOut.addEventListener("click", () => this.#zoomBy(1 / BUTTON_ZOOM));
    ui.zoomFit.addEventListener("click", () => this.#zoomBy(1 / this.#zoom));
    ui.zoomFull.addEventListener("click", () => this.#zoomBy(1 / this.#scale));
    ui.canvas.addEventListener("keydown", (event) => this.#keyPressed(event));
    this.#followPointer(ui.canvas);
  }

  /** How many CSS pixels the whole slice would span. */
  get spanPx() {
    return this.#scale * this.#columns;
  }

  /** The first pixel in view and the one after the last, along x and y. */
  get inView() {
    const half = this.#columns / this.#zoom / 2;
    const ends = (middle) => [Math.floor(middle - half), Math.ceil(middle + half)].map((end) => clamp(end, 0, this.#columns));
    return { x: ends(this.#middle.x), y: ends(this.#middle.y) };
  }

  /** A `detail` has every pixel of a part of the slice, with its ends along `x` and `y`. */
  show(picture, range, detail) {
    [this.#picture, this.#detail] = [picture, detail];
    if (detail) paint(this.#detailGreys, detail, range);
    if (picture) paint(this.#greys, picture, range);
    this.#draw();
  }

  markCuts(cross) {
    this.#cross = cross;
    this.#draw();
  }

  get #fitScale() {
    return Math.max(1, this.#ui.canvas.clientWidth) / this.#columns;
  }

  /** CSS pixels for each pixel of the slice. */
  get #scale() {
    return this.#fitScale * this.#zoom;
  }

  #placeOf({ offsetX, offsetY }) {
    const half = this.#ui.canvas.clientWidth / 2;
    return { x: this.#middle.x + (offsetX - half) / this.#scale, y: this.#middle.y + (offsetY - half) / this.#scale };
  }

  #zoomBy(factor, { x, y } = this.#middle) {
    const before = this.#zoom;
    this.#zoom = clamp(before * factor, Math.min(1, 1 / this.#fitScale), Math.max(1, MOST_SCALE / this.#fitScale));
    const pull = 1 - before / this.#zoom;
    this.#moveBy(pull * (x - this.#middle.x), pull * (y - this.#middle.y));
    setText(this.#ui.zoom, percent(this.#scale));
    this.#ui.canvas.classList.toggle("zoomed", this.#zoom > 1);
  }

  #moveBy(dx, dy) {
    const half = this.#columns / Math.max(1, this.#zoom) / 2;
    const inside = (place) => clamp(place, half, this.#columns - half);
    this.#middle = { x: inside(this.#middle.x + dx), y: inside(this.#middle.y + dy) };
    kept = { source: this.#source, zoom: this.#zoom, x: this.#middle.x / this.#columns, y: this.#middle.y / this.#columns };
    this.#draw();
    this.dispatchEvent(new Event("move"));
  }

  #keyPressed(event) {
    const step = (KEY_STEP * this.#columns) / this.#zoom;
    const action = {
      "+": () => this.#zoomBy(BUTTON_ZOOM),
      "=": () => this.#zoomBy(BUTTON_ZOOM),
      "-": () => this.#zoomBy(1 / BUTTON_ZOOM),
      0: () => this.#zoomBy(1 / this.#zoom),
      1: () => this.#zoomBy(1 / this.#scale),
      ArrowLeft: () => this.#moveBy(-step, 0),
      ArrowRight: () => this.#moveBy(step, 0),
      ArrowUp: () => this.#moveBy(0, -step),
      ArrowDown: () => this.#moveBy(0, step),
    }[event.key];
    if (!action || event.ctrlKey || event.metaKey || event.altKey) return;
    event.preventDefault();
    action();
  }

  #followPointer(canvas) {
    let pressed = null;
    canvas.addEventListener("wheel", (event) => {
      event.preventDefault();
      this.#zoomBy(2 ** (-clamp(event.deltaY, -200, 200) / 300), this.#placeOf(event));
    }, { passive: false });
    canvas.addEventListener("pointerdown", (event) => {
      if (event.button) return;
      pressed = { event, place: this.#placeOf(event) };
      canvas.setPointerCapture(event.pointerId);
      this.#pointer = { offsetX: event.offsetX, offsetY: event.offsetY };
      this.#probe();
    });
    canvas.addEventListener("pointermove", (event) => {
      const { x, y } = this.#placeOf(event);
      this.#pointer = { offsetX: event.offsetX, offsetY: event.offsetY };
      if (pressed) this.#moveBy(pressed.place.x - x, pressed.place.y - y);
      else this.#probe();
    });
    canvas.addEventListener("pointerup", (event) => {
      if (pressed && Math.hypot(event.x - pressed.event.x, event.y - pressed.event.y) < CLICK_SLOP_PX) {
        this.dispatchEvent(new CustomEvent("pick", { detail: pressed.place }));
      }
    });
    canvas.addEventListener("lostpointercapture", () => (pressed = null));
    canvas.addEventListener("pointerleave", (event) => {
      if (event.pointerType !== "mouse") return; // A finger leaves as it lifts, before its value can be read.
      this.#pointer = null;
      this.#probe();
    });
  }

  #probe() {
    const place = this.#picture && this.#pointer && Object.values(this.#placeOf(this.#pointer)).map(Math.floor);
    if (!place?.every((at) => at >= 0 && at < this.#columns)) return setText(this.#ui.probe, "");
    const [detail, [column, line]] = [this.#detail, place];
    if (covers(detail, { x: [column, column + 1], y: [line, line + 1] })) {
      const value = detail.values[(line - detail.y[0]) * detail.width + column - detail.x[0]];
      return setText(this.#ui.probe, `x ${column}, y ${line}: ${significant(value, 4)}`);
    }
    const { values, width, partial } = this.#picture;
    const [x, y] = place.map((at) => blockAt(at, this.#picture, this.#columns));
    const value = `${width < this.#columns ? "mean " : ""}${significant(values[y.index * width + x.index], 4)}`;
    setText(this.#ui.probe, `x ${x.span}, y ${y.span}: ${value}${partial ? " (partial)" : ""}`);
  }

  #draw() {
    const { canvas } = this.#ui;
    const side = canvas.clientWidth;
    canvas.width = canvas.height = Math.round(side * devicePixelRatio);
    this.#probe();
    this.#showScaleBar(side);
    if (!this.#picture) return;
    const pen = canvas.getContext("2d");
    const onScreen = (axis, place) => side / 2 + (place - this.#middle[axis]) * this.#scale;
    const reduction = reductionOf(this.#picture, this.#columns);
    const span = this.#picture.width * reduction * this.#scale;
    pen.scale(devicePixelRatio, devicePixelRatio);
    pen.imageSmoothingEnabled = reduction > 1 || this.#scale < 3; // Only real pixels are drawn as squares.
    pen.imageSmoothingQuality = "high";
    pen.drawImage(this.#greys, onScreen("x", 0), onScreen("y", 0), span, span);
    if (this.#detail) {
      const { x, y, width, height } = this.#detail;
      pen.imageSmoothingEnabled = this.#scale < 3;
      pen.drawImage(this.#detailGreys, onScreen("x", x[0]), onScreen("y", y[0]), width * this.#scale, height * this.#scale);
    }
    if (this.#cross) drawTicks(pen, side, onScreen("x", this.#cross.x + 0.5), onScreen("y", this.#cross.y + 0.5));
  }

  /** A round length of at most a fifth of the view, in pixels if their size is not known. */
  #showScaleBar(side) {
    const perPx = (this.#pixelUm ?? 1) / this.#scale;
    const most = Math.max((perPx * side) / 5, this.#pixelUm ?? 1);
    const decade = 10 ** Math.floor(Math.log10(most));
    const length = decade * [5, 2, 1].find((multiple) => multiple * decade <= most * 1.001);
    const metric = length >= 1000 ? `${significant(length / 1000)} mm` : `${significant(length)} µm`;
    setMessage(this.#ui.scaleBar, this.#picture ? (this.#pixelUm ? metric : counted(length, "pixel")) : "");
    this.#ui.scaleBar.style.width = `${length / perPx}px`;
  }
}

/** Marks the cuts at the edges, and only faintly across the sample. */
function drawTicks(pen, side, x, y) {
  for (const [alpha, from, length] of [[0.25, 0, side], [1, 0, 16], [1, side - 16, 16]]) {
    pen.globalAlpha = alpha;
    pen.fillStyle = CUT_COLOURS.x;
    pen.fillRect(from, y - 0.5, length, 1);
    pen.fillStyle = CUT_COLOURS.y;
    pen.fillRect(x - 0.5, from, 1, length);
  }
}
