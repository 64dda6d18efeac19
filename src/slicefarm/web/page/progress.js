// A scan's name, state and progress, shown in the same way in the list and on its own page.

import { setMessage, setPill, setText } from "./dom.js";
import { count, duration } from "./numbers.js";

const TONES = { acquiring: "live", reconstructing: "live", complete: "good", stalled: "warn", cancelled: "plain", failed: "bad" };

export const isRunning = (status) => TONES[status.state] === "live";

export function showName(ui, scan) {
  const [group, name] = scan.split("/");
  setText(ui.group, `${group}/`);
  setText(ui.name, name);
}

export function showProgress(ui, status) {
  showName(ui, status.name);
  if (status.waiting_for_workers) setPill(ui.state, `${status.state === "acquiring" ? "acquiring, " : ""}waiting for workers`, "bad");
  else if (status.lost) setPill(ui.state, `${status.state}, with losses`, "bad");
  else if (status.unreachable) setPill(ui.state, `${status.state}, out of reach`, "bad");
  else setPill(ui.state, status.state, TONES[status.state]);
  ui.incomplete.hidden = !status.incomplete;
  setMessage(ui.archive, { asked: "archiving", done: "archived" }[status.archive] ?? "");
  const { frames: lostFrames = 0, slices: lostSlices = 0 } = status.lost ?? {};
  // A complete re-run of an unfinished series awaits none of the frames that the series may yet get.
  const frames = (status.state === "complete" && status.volumes != null && status.saved_frames) || status.frames;
  showCount(ui.frames, ui.framesBar, status.saved_frames - lostFrames, frames);
  if (status.volumes == null) showCount(ui.slices, ui.slicesBar, status.final_slices - lostSlices, status.rows);
  else showCount(ui.slices, ui.slicesBar, status.final_volumes, status.volumes, " volumes");
  setText(ui.left, isRunning(status) && status.time_left_s != null ? duration(status.time_left_s) : "–");
}

export function whyRefused({ detail, waiting_may_help, retry_after_s }) {
  const advice = { true: ` Waiting may help: try again ${duration(retry_after_s ?? 0)} after that time.`, false: " Waiting will not help." };
  return detail + (advice[waiting_may_help] ?? "");
}

function showCount(label, bar, value, max, unit = "") {
  setText(label, `${count(value)} of ${count(max)}${unit}`);
  Object.assign(bar, { max, value });
}
