// Which volume of a series is on show: the latest, or one that the user has turned to.

import { clamp } from "./numbers.js";

export class TimeSlider {
  #ui;
  #watch;
  #isTyping = false;

  constructor(ui, watch, slice) {
    this.#ui = ui;
    this.#watch = watch;
    ui.time.hidden = false;
    const choose = (volume) => {
      if (!Number.isNaN(volume)) watch.choose(volume === null ? null : clamp(Math.round(volume), 0, Number(ui.timeSlider.max)));
      slice.keepAddress();
      this.scanChanged();
    };
    ui.timeSlider.addEventListener("input", () => choose(ui.timeSlider.valueAsNumber));
    ui.timeNumber.addEventListener("input", () => {
      this.#isTyping = true;
      choose(ui.timeNumber.valueAsNumber);
    });
    for (const type of ["change", "blur"]) {
      ui.timeNumber.addEventListener(type, () => {
        this.#isTyping = false;
        this.scanChanged();
      });
    }
    ui.follow.addEventListener("change", () => choose(ui.follow.checked ? null : watch.volume));
  }

  scanChanged() {
    const [{ timeSlider, timeNumber, follow }, { chosen, series, volume }] = [this.#ui, this.#watch];
    timeSlider.max = timeNumber.max = Math.max(series.latest_volume ?? 0, volume);
    timeSlider.value = volume;
    if (!this.#isTyping && timeNumber.value !== timeSlider.value) {
      timeNumber.value = timeSlider.value;
      if (document.activeElement === timeNumber) timeNumber.select(); // The next key replaces it.
    }
    follow.checked = chosen === null;
  }
}
