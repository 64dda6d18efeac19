// The form that makes a link for Neuroglancer, napari and other readers of OME-Zarr.

import { setMessage } from "./dom.js";
import { moment } from "./numbers.js";

export function offerLink(ui, watch) {
  ui.linkUrl.addEventListener("focus", () => ui.linkUrl.select());
  ui.linkForm.addEventListener("submit", async (event) => {
    event.preventDefault();
    try {
      const what = watch.volume === null ? "this volume" : `volume ${watch.volume}`; // The page may move on.
      const { zarr, expires_at } = await watch.link(Number(ui.linkLasts.value));
      Object.assign(ui.linkUrl, { value: zarr, hidden: false });
      ui.linkUrl.focus();
      setMessage(ui.linkError, "");
      setMessage(ui.linkNote, `Copy it into Neuroglancer or napari. Whoever has it can read ${what} until ${moment(expires_at)}.`);
    } catch (problem) {
      setMessage(ui.linkError, problem.message);
    }
  });
}
