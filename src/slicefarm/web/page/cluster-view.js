// For operators: where the workers' time goes, what crosses the link, and how the stores are.

import { fromTemplate, setMessage, setPill, setText, showFacts, showNotice, syncList } from "./dom.js";
import { Loop } from "./loop.js";
import { bytes, count, counted, percent, sentence, significant } from "./numbers.js";
import { Usage, WINDOW_S, stretches } from "./usage.js";

const SAMPLE_MS = 1000;
const SAMPLE_MS_A_WORKER = 3;
const MOST_WORKERS_SHOWN = 128;
const NEARLY_FULL = 0.9;
const LEASES_SHOWN = 2;
const RESOURCES = { compute: "Busy cores", memory: "Workers' memory", link: "Link", disk: "Disks", stores: "Stores' cores", ledger: "Ledger" };
const LEAST_TOP_BYTES_PER_S = 1e6;

const usage = new Usage(); // It outlives the view, so a look at a scan leaves only a gap.

export function showCluster({ api, main, signal }) {
  const ui = fromTemplate("cluster");
  let redraw = () => {};
  let down = [];
  document.title = "Cluster · slicefarm";
  main.replaceChildren(ui.root);
  ui.match.addEventListener("input", () => redraw());
  ui.retire.addEventListener("click", async () => {
    const workers = down;
    if (!confirm(`Retire ${workers.length > 1 ? counted(workers.length, "worker") : workers[0]}? A worker that reports again is back in use.`)) return;
    const retired = api.change("POST", "/v1/cluster/retire", signal, { workers });
    setMessage(ui.retireError, await retired.then(() => "", (problem) => problem.message));
    loop.nudge();
  });
  const loop = new Loop(signal, 0, async () => {
    try {
      const cluster = await api.ask("/v1/cluster", signal);
      const now = performance.now() / 1000;
      usage.add(now, cluster.workers);
      redraw = () => (down = draw(ui, cluster, now));
      ui.root.classList.remove("stale");
      redraw();
      return Math.max(SAMPLE_MS, SAMPLE_MS_A_WORKER * cluster.workers.length);
    } catch (problem) {
      ui.root.classList.add("stale");
      if (problem.status !== 403) throw problem;
      showNotice(main, "For operators", "The cluster's figures need the operator's token.");
      return Infinity;
    }
  });
}

/** Returns the names of the workers that are down, among those that the search finds. */
function draw(ui, cluster, now) {
  const healthy = cluster.workers.filter((worker) => worker.healthy);
  const total = (field) => healthy.reduce((sum, worker) => sum + worker[field], 0);
  setText(ui.leader, `${cluster.leader} ${cluster.admitting ? "leads" : "has just taken over"}`);

  setText(ui.limit, cluster.limit ? `The limit now: ${RESOURCES[cluster.limit].toLowerCase()}` : "Idle: nothing is the limit");
  syncList(ui.resources, "resource", Object.entries(cluster.resources), ([name]) => name, fillResource);

  const capacity = 1e6 * (cluster.link_mb_s ?? 0);
  const top = Math.max(capacity, peakTraffic(usage.fleet));
  showUsage(ui, usage.fleet, now, top);
  setText(ui.coresScale, `top: all ${counted(total("cores"), "core")}`);
  setText(ui.linkScale, `top: ${bytes(top)}/s${top === capacity ? ", the link's capacity" : ""}`);

  showFacts(ui.counters, Object.entries(cluster.counters).map(([name, value]) => [sentence(name), count(value)]));

  const { repairs_pending: repairs, audits_pending: audits } = cluster;
  setText(ui.repairs, `${counted(repairs, "repair")} and ${counted(audits, "audit")} pending`);
  const isEarly = cluster.health.alarms.some(({ code }) => code === "taking_over");
  syncList(ui.stores, "store", cluster.stores, (store) => store.name, (row, store) => fillStore(row, store, isEarly));

  const matching = cluster.workers.filter((worker) => worker.name.includes(ui.match.value.trim()));
  matching.sort((a, b) => a.healthy - b.healthy || a.name.localeCompare(b.name, "en", { numeric: true }));
  const shown = matching.slice(0, MOST_WORKERS_SHOWN);
  const workerTop = Math.max(...shown.map(({ name }) => peakTraffic(usage.pointsOf(name))));
  syncList(ui.workers, "worker", shown, ({ name }) => name, (row, worker) => fillWorker(row, worker, now, workerTop));
  ui.noWorkers.hidden = cluster.workers.length > 0;
  const summary = `${count(healthy.length)} of ${count(cluster.workers.length)} healthy · ${counted(total("leased_rows"), "row")} leased`;
  setText(ui.workerCount, summary + (shown.length < cluster.workers.length ? ` · ${shown.length} shown` : ""));
  const down = matching.filter((worker) => !worker.healthy).map(({ name }) => name);
  setMessage(ui.retire, down.length ? `Retire ${down.length > 1 ? `the ${count(down.length)} that are down` : down[0]}` : "");
  return down;
}

function fillResource(ui, [name, { share, capacity, unit }]) {
  setText(ui.term, RESOURCES[name]);
  setText(ui.value, `${percent(share)} of ${significant(capacity)} ${unit}`);
  ui.share.value = share;
}

function showHealth(ui, node, ailment, isEmpty) {
  if (!node.healthy) setPill(ui.state, ailment, node.draining ? "plain" : "bad");
  else if (node.draining) setPill(ui.state, isEmpty ? "drained" : "draining", "warn");
  else setPill(ui.state, "healthy", "good");
}

function fillStore(ui, store, isEarly) {
  setText(ui.name, store.name);
  if (store.trouble && !store.draining) setPill(ui.state, "failing", "bad");
  else if (isEarly && !store.healthy) setPill(ui.state, "awaited", "plain");
  else showHealth(ui, store, "silent", store.scans_to_move === 0);
  const size = store.total_bytes;
  const toMove = store.scans_to_move ? ` · ${counted(store.scans_to_move, "scan")} to move` : "";
  setText(ui.space, store.healthy ? `${bytes(store.free_bytes)} free of ${bytes(size)}${toMove}` : "No report");
  ui.used.hidden = !store.healthy;
  ui.used.value = size ? 1 - store.free_bytes / size : 0;
  ui.used.classList.toggle("full", ui.used.value > NEARLY_FULL);
}

function fillWorker(ui, worker, now, top) {
  setText(ui.name, worker.name);
  showHealth(ui, worker, "down", !worker.leased_rows);
  setText(ui.about, worker.cores ? `${counted(worker.cores, "core")} · ${significant(worker.gups)} GUPS` : "");
  setText(ui.leased, worker.leased_rows ? counted(worker.leased_rows, "row") : "none");
  const leases = worker.leases.map(({ scan, start, stop, projections }) => {
    return `${scan}, rows ${start}–${stop - 1}, ${counted(projections, "projection")}`;
  });
  const more = leases.length > LEASES_SHOWN ? [`and ${leases.length - LEASES_SHOWN} more`] : [];
  setText(ui.leases, [...leases.slice(0, LEASES_SHOWN), ...more].join("\n"));
  showUsage(ui, usage.pointsOf(worker.name), now, top);
}

function peakTraffic(points) {
  return Math.max(LEAST_TOP_BYTES_PER_S, ...points.flatMap((point) => [point.fetch, point.return]));
}

/** The two charts and their legends, for one worker or for all. */
function showUsage(ui, points, now, topBytesPerS) {
  const latest = points.at(-1)?.at === now ? points.at(-1) : null;
  for (const key of ["compute", "wait"]) setText(ui[key], latest ? percent(latest[key]) : "–");
  for (const key of ["fetch", "return"]) setText(ui[key], latest ? `${bytes(Math.round(latest[key]))}/s` : "–");
  const area = (height) => stretches(points).map((stretch) => areaPath(stretch, now, height)).join("");
  const sampled = area(() => 1); // It tells an idle time from one that nobody watched.
  drawChart(ui.coresChart, { sampled, wait: area((p) => p.compute + p.wait), compute: area((p) => p.compute) });
  const traffic = (key) => area((point) => point[key] / topBytesPerS);
  drawChart(ui.linkChart, { sampled, fetch: traffic("fetch"), return: traffic("return") });
}

function areaPath(points, now, height) {
  const x = ({ at }) => (1 - (now - at) / WINDOW_S).toFixed(4);
  return `M${x(points[0])} 1${points.map((point) => `L${x(point)} ${(1 - height(point)).toFixed(3)}`).join("")}V1`;
}

/** `areas` has three paths by their class, from back to front. */
function drawChart(holder, areas) {
  syncList(holder, "chart", [areas], () => "chart", ({ root }) => {
    Object.entries(areas).forEach(([kind, path], index) => {
      root.children[index].setAttribute("class", kind);
      root.children[index].setAttribute("d", path);
    });
  });
}
