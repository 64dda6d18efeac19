import { Problem, sleep } from "./api.js";

const RETRY_MS = 1000;

/**
 * Repeats a step until the signal ends it, and never while the tab is hidden. Every request that the page makes by
 * itself is in such a loop, so their rate is bounded whatever the user does.
 *
 * The step returns how many milliseconds to rest. A nudge cuts the rest short, but not below `leastRestMs`.
 */
export class Loop {
  #nudged = false;
  #wake = () => {};

  constructor(signal, leastRestMs, step) {
    queueMicrotask(() => this.#run(signal, leastRestMs, step));
  }

  nudge() {
    this.#nudged = true;
    this.#wake();
  }

  async #run(signal, leastRestMs, step) {
    while (!signal.aborted) {
      if (document.hidden) {
        await new Promise((resolve) => document.addEventListener("visibilitychange", resolve, { once: true, signal }));
        continue;
      }
      this.#nudged = false;
      const restMs = await step().catch(async (error) => {
        if (!(error instanceof Problem) && !signal.aborted) reportError(error);
        await sleep(RETRY_MS);
        return 0;
      });
      await sleep(leastRestMs);
      if (!this.#nudged) await this.#rest(restMs - leastRestMs);
    }
  }

  async #rest(ms) {
    let timer;
    await new Promise((resolve) => {
      this.#wake = resolve;
      if (ms < Infinity) timer = setTimeout(resolve, ms);
    });
    clearTimeout(timer);
  }
}
