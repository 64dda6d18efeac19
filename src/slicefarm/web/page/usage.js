// Rates over time, from samples of the workers' running totals.

export const WINDOW_S = 120;
const SMOOTHING_S = 2.5; // A total grows only when a chunk ends, so one second's difference jumps about.
const GAP_S = 6;
const TOTALS = { compute: "compute_s", wait: "starved_s", fetch: "fetched_bytes", return: "returned_bytes" };

/** A point is {at, compute, wait, fetch, return}: seconds, two shares of the time, and two rates in bytes a second. */
export class Usage {
  fleet = [];
  #workers = new Map();

  pointsOf(name) {
    return this.#workers.get(name)?.points ?? [];
  }

  add(at, workers) {
    const before = this.#workers;
    this.#workers = new Map([...before].filter(([, { points }]) => points.at(-1)?.at > at - WINDOW_S));
    const sum = { at, compute: 0, wait: 0, fetch: 0, return: 0 };
    let cores = 0;
    for (const worker of workers.filter(({ healthy }) => healthy)) {
      const history = before.get(worker.name) ?? { samples: [], points: [] };
      this.#workers.set(worker.name, history);
      const point = advance(history, at, worker);
      if (!point) continue;
      cores += worker.cores;
      for (const key of ["compute", "wait"]) sum[key] += point[key] * worker.cores;
      for (const key of ["fetch", "return"]) sum[key] += point[key];
    }
    if (cores) append(this.fleet, { ...sum, compute: sum.compute / cores, wait: sum.wait / cores });
  }
}

/** Splits points wherever sampling paused. */
export function stretches(points) {
  const found = [];
  points.forEach((point, index) => {
    if (index && point.at - points[index - 1].at < GAP_S) found.at(-1).push(point);
    else found.push([point]);
  });
  return found;
}

function advance(history, at, worker) {
  const last = history.samples.at(-1);
  const hasRestarted = last && Object.values(TOTALS).some((total) => worker[total] < last.worker[total]);
  if (hasRestarted || at - last?.at >= GAP_S) history.samples = [];
  while (at - history.samples[1]?.at >= SMOOTHING_S) history.samples.shift();
  const [first] = history.samples;
  history.samples.push({ at, worker });
  if (!first) return null;
  const point = { at };
  for (const [key, total] of Object.entries(TOTALS)) point[key] = (worker[total] - first.worker[total]) / (at - first.at);
  point.compute = Math.min(1, point.compute);
  point.wait = Math.min(1 - point.compute, point.wait);
  append(history.points, point);
  return point;
}

function append(points, point) {
  points.push(point);
  while (points[0].at < point.at - WINDOW_S) points.shift();
}
