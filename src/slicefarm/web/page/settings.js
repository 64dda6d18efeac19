// The recipe's settings, as the server declares them. No setting is named here, so a new one appears by itself.

import { fromTemplate, setText } from "./dom.js";
import { runs, sentence } from "./numbers.js";

const MOST_IN_A_LIST = 100_000;
const MOST_TOLD = 200;
const SETTINGS = (await (await fetch("page/settings.json")).json()).filter(({ name }) => name !== "center");

const asJson = (value) => (value ? JSON.stringify(value, (key, item) => (key === "installed" ? undefined : item)) : "");
const shown = (value, type) => (type === "json" ? asJson(value) : Array.isArray(value) ? runs(value, Infinity) : String(value ?? ""));

/** A recipe's settings as a re-run takes them: with frames by their numbers in the original, and no skip that nobody chose. */
export function asChosen({ settings, origin, shiftsOfOriginal }) {
  const inOriginal = (kind, numbers) => {
    const missing = new Set(origin?.missing_frames[kind]);
    const count = (kind === "projections" ? settings.angles_deg.length : settings[kind]) + missing.size;
    const present = Array.from({ length: count }, (_, index) => index).filter((index) => !missing.has(index));
    return numbers.map((number) => present[number]);
  };
  const blank = new Set(settings.blank_projections);
  const lists = {
    skip_darks: inOriginal("darks", settings.skip_darks),
    skip_flats: inOriginal("flats", settings.skip_flats),
    skip_projections: inOriginal("projections", settings.skip_projections.filter((number) => !blank.has(number))),
    pick_projections: inOriginal("projections", settings.pick_projections),
  };
  const shifts_px = settings.shifts_px && (origin?.asked.shifts_px ?? shiftsOfOriginal ?? settings.shifts_px);
  return { ...settings, shifts_px, ...Object.fromEntries(Object.entries(lists).map(([name, list]) => [name, origin?.asked[name] ?? list])) };
}

/** The change that gives a number to a setting, or to a place in one: `beam_hardening.2` or `steps.NAME.KEY`. */
export function withNumber(settings, name, number) {
  const [setting, ...place] = name.split(".");
  if (!place.length) return { [setting]: number };
  const key = place.pop();
  if (!place.length) return { [setting]: settings[setting].with(key - 1, number) };
  const changed = ({ name, values }) => ({ name, values: name === place.join(".") ? { ...values, [key]: number } : values });
  return { [setting]: settings[setting].map(changed) };
}

/** The terms and values of the settings that are not as usual. */
export function unusual(values, swept) {
  return SETTINGS.filter(({ name, type, usual }) => name !== swept && shown(values[name] ?? usual, type) !== shown(usual)).map(({ name, type }) => {
    const value = values[name];
    if (type === "json") return [sentence(name), asJson(value).length > MOST_TOLD ? "given" : asJson(value)];
    return [sentence(name), Array.isArray(value) ? runs(value) : ({ true: "yes", false: "no" }[value] ?? shown(value))];
  });
}

/** Fills `holder` with a field for each setting but a swept one. Returns a function that gives those which were changed. */
export function addFields(holder, values, swept) {
  const readers = [...Map.groupBy(SETTINGS.filter(({ name }) => name !== swept), ({ panel }) => panel)].flatMap(([title, settings]) => {
    const panel = fromTemplate("settings-panel");
    setText(panel.title, title);
    holder.append(panel.root);
    panel.root.addEventListener("invalid", () => (panel.root.open = true), { capture: true });
    return settings.map((setting) => addField(panel.fields, setting, values[setting.name] ?? setting.usual));
  });
  return () => Object.assign({}, ...readers.map((read) => read()));
}

function addField(holder, { name, type, choices, within, help }, value) {
  const { root, label, field } = fromTemplate(choices ? "setting-choice" : "setting");
  setText(label, sentence(name));
  root.title = help;
  field.dataset.setting = name;
  holder.append(root);
  if (choices) field.append(...(value == null ? ["", ...choices] : choices).map((choice) => new Option(choice)));
  else field.type = { boolean: "checkbox", number: "number", integer: "number" }[type] ?? "text";
  if (field.type === "number") {
    // A setting that is left out stays as it was, so an emptied field would quietly keep its value.
    Object.assign(field, { step: type === "number" ? "any" : 1, required: value != null }, within && { min: within[0], max: within[1] });
  }
  if (type === "array") field.placeholder = "such as 3, 7-9";
  if (type === "json") field.placeholder = "in JSON";
  root.classList.toggle("check", type === "boolean");
  field[type === "boolean" ? "checked" : "value"] = type === "boolean" ? value : shown(value, type);
  return () => {
    if ((type === "boolean" ? shown(field.checked) : field.value) === shown(value, type)) return {};
    if (type === "json") return { [name]: parseJson(sentence(name), field.value) };
    if (field.type === "number" && !field.value) return {};
    if (type === "array") return { [name]: parseRuns(sentence(name), field.value) };
    return { [name]: type === "boolean" ? field.checked : ["number", "integer"].includes(type) ? Number(field.value) : field.value };
  };
}

function parseJson(what, text) {
  try {
    return JSON.parse(/^\s*[[{]/.test(text) ? text : `[${text}]`); // A list may go without its brackets, as in a flag.
  } catch {
    throw new RangeError(`${what} takes JSON, as the recipe has it, or nothing.`);
  }
}

function parseRuns(what, text) {
  return text.split(",").filter((part) => part.trim()).flatMap((part) => {
    const [, first, last = first] = part.match(/^\s*(\d+)\s*(?:[-–]\s*(\d+)\s*)?$/) ?? [];
    const length = last - first + 1;
    if (!(length > 0 && length <= MOST_IN_A_LIST)) throw new RangeError(`${what} takes numbers and rising runs, like 3, 7-9.`);
    return Array.from({ length }, (_, index) => Number(first) + index);
  });
}
