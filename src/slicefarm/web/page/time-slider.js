// Which volume of a series is on show: the latest, or one that the user has turned to.

import { clamp } from "./numbers.js";

export class TimeSlider {
  #ui;
  #watch;

  constructor(ui, watch, slice) {
    this.#ui = ui;
    this.#watch = watch;
    ui.time.hidden = false;
    const choose = (volume) => {
      if (!Number.isNaN(volume)) watch.choose(volume === null ? null : clamp(Math.round(volume), 0, Number(ui.timeSlider.max)));
      slice.keepAddress();
      this.scanChanged(true);
    };
    ui.timeSlider.addEventListener("input", () => choose(ui.timeSlider.valueAsNumber));
    ui.timeNumber.addEventListener("change", () => choose(ui.timeNumber.valueAsNumber));
    ui.follow.addEventListener("change", () => choose(ui.follow.checked ? null : watch.volume));
  }

  scanChanged(isTyped = false) {
    const [{ timeSlider, timeNumber, follow }, { chosen, series, volume }] = [this.#ui, this.#watch];
    timeSlider.max = timeNumber.max = Math.max(series.latest_volume ?? 0, volume);
    timeSlider.value = volume;
    if (isTyped || document.activeElement !== timeNumber) timeNumber.value = timeSlider.value;
    follow.checked = chosen === null;
  }
}
