import { clamp, significant } from "./numbers.js";
import { automaticRange, sortedSample } from "./picture.js";

const BINS = 96;
const MARGIN = 0.15;

/** The grey range and its controls. Sends "change" when the user changes it. */
export class Contrast extends EventTarget {
  range = { black: 0, white: 1 };
  #ui;
  #sample = new Float32Array();

  constructor(ui, earlier) {
    super();
    this.#ui = ui;
    if (earlier && !earlier.#ui.auto.checked) {
      [this.range, ui.auto.checked] = [earlier.range, false];
      this.#showRange();
    }
    ui.auto.addEventListener("change", () => this.#userChanged());
    for (const field of [ui.black, ui.white]) {
      field.addEventListener("input", () => {
        const [black, white] = [ui.black.valueAsNumber, ui.white.valueAsNumber];
        ui.auto.checked = false;
        if (Number.isFinite(white - black) && white !== black) this.range = { black, white };
        this.#userChanged();
      });
      field.addEventListener("blur", () => this.#showRange([field.dataset.ref])); // Whatever could not be used gives way to what is.
    }
  }

  /** Follows the slice that is on show. */
  measure(picture) {
    this.#sample = sortedSample(picture);
    this.#update();
  }

  /** One range for pictures that belong together. */
  rangeFor(...pictures) {
    return this.#ui.auto.checked ? automaticRange(sortedSample(...pictures)) : this.range;
  }

  #userChanged() {
    this.#update();
    this.dispatchEvent(new Event("change"));
  }

  #update() {
    const automatic = automaticRange(this.#sample);
    if (this.#ui.auto.checked) {
      this.range = automatic;
      this.#showRange();
    }
    const step = 10 ** (Math.floor(Math.log10(automatic.white - automatic.black)) - 1);
    this.#ui.black.step = this.#ui.white.step = significant(step, 1);
    this.#drawHistogram(automatic);
  }

  #showRange(ends = ["black", "white"]) {
    const digits = this.#ui.auto.checked ? 3 : 15;
    for (const end of ends) {
      if (document.activeElement !== this.#ui[end]) this.#ui[end].value = significant(this.range[end], digits);
    }
  }

  #drawHistogram({ black, white }) {
    const place = (value) => ((value - black) / (white - black) + MARGIN) / (1 + 2 * MARGIN);
    const counts = new Uint32Array(BINS); // It ignores bins beyond its ends.
    for (const value of this.#sample) counts[Math.floor(BINS * place(value))]++;
    const most = Math.max(1, ...counts);
    const bars = Array.from(counts, (count, bin) => `V${1 - Math.sqrt(count / most)}H${(bin + 1) / BINS}`);
    this.#ui.histogram.setAttribute("d", `M0 1${bars.join("")}V1Z`);
    const [left, right] = Object.values(this.range).map((value) => clamp(place(value), 0, 1)).sort((a, b) => a - b);
    this.#ui.greyRange.setAttribute("x", left);
    this.#ui.greyRange.setAttribute("width", right - left);
  }
}
