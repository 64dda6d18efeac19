// Numbers as people read them.

export const clamp = (value, low, high) => Math.min(Math.max(value, low), high);
export const count = (number) => number.toLocaleString("en");
export const counted = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;
export const percent = (share) => `${Math.round(100 * share)}%`;
export const significant = (number, digits = 3) => String(Number(number.toPrecision(digits)));
const UNITS = { um: "µm", mm: "mm", kev: "keV", deg: "°", s: "s", px: "pixels" };
/** A field's name in words: "pixel_size_um" is "Pixel size (µm)". */
export function sentence(name) {
  const words = name.split("_").map((word, index, all) => (index === all.length - 1 && UNITS[word] ? `(${UNITS[word]})` : word));
  return name[0].toUpperCase() + words.join(" ").slice(1);
}
/** A column coordinate, without the noise of binary fractions. */
export const column = (number) => Number(number.toFixed(3));

export function bytes(size) {
  const units = ["B", "kB", "MB", "GB", "TB", "PB"];
  const power = clamp(Math.floor(Math.log10(size) / 3), 0, units.length - 1);
  return `${significant(size / 1000 ** power)} ${units[power]}`;
}

export function duration(seconds) {
  const whole = Math.max(1, Math.ceil(seconds));
  if (whole < 100) return `${whole} s`;
  const minutes = Math.round(whole / 60);
  return minutes < 100 ? `${minutes} min` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

/** The time of day, after the date unless that is today's. */
export function moment(unixSeconds) {
  const date = new Date(1000 * unixSeconds);
  const isToday = date.toDateString() === new Date().toDateString();
  return date.toLocaleString("en-GB", isToday ? { timeStyle: "medium" } : { dateStyle: "medium", timeStyle: "short" });
}

/** Rising indexes as runs, such as "3, 7–12, …". */
export function runs(indexes, most = 8) {
  const found = [];
  for (const index of indexes) {
    if (found.at(-1)?.last === index - 1) found.at(-1).last = index;
    else found.push({ first: index, last: index });
  }
  const shown = found.slice(0, most).map(({ first, last }) => (first === last ? first : `${first}–${last}`));
  return [...shown, ...(found.length > most ? ["…"] : [])].join(", ");
}

/** From a part of the address. Null for anything else. */
export const wholeNumber = (text) => (/^\d{1,9}$/.test(text) ? Number(text) : null);
