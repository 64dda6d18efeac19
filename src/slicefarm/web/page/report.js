// What a scan's frames themselves show. Every figure and sentence of the report is shown, whatever it is called.

import { showFacts, showNotes } from "./dom.js";
import { column, counted, sentence } from "./numbers.js";

const FIGURES = { center: "Centre", tilt_deg: "Tilt (°)", sample_offset: "Sample off the axis (pixels)" };

export function showReport(ui, { rows, projections, ...report }) {
  ui.report.hidden = !rows.length && !report.findings.length;
  const figures = Object.entries(report).filter(([name, value]) => name in FIGURES || (value !== false && typeof value !== "object"));
  const told = (value) => (typeof value === "number" ? String(column(value)) : value === true ? "yes" : (value ?? "unknown"));
  showFacts(ui.reportFigures, [
    ...figures.map(([name, value]) => [FIGURES[name] ?? sentence(name), told(value)]),
    ["Checked", `${counted(projections, "projection")} of ${counted(rows.length, "row")}`],
    ["Findings", !report.findings.length && "none"],
  ]);
  const lists = Object.entries(report).filter(([, value]) => Array.isArray(value));
  showNotes(ui.findings, lists.flatMap(([name, items]) => items.map((item) => {
    return [[item.detail ?? item, item.advice].filter(Boolean).join(" "), name === "notes" ? "live" : "warn"];
  })));
}
