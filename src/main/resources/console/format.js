// Numbers and times, for people.

export const NONE = "–";

const WHOLE = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const ROUGH = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });
const UNITS = ["B", "kB", "MB", "GB", "TB", "PB"];

/** @typedef {number | null | undefined} Figure */

/** @param {Figure} value */
export function count(value) {
  return value == null ? NONE : WHOLE.format(value);
}

/**
 * @param {number} value
 * @param {string} noun
 */
export function counted(value, noun) {
  return `${count(value)} ${noun}${value === 1 ? "" : "s"}`;
}

/** @param {Figure} value */
export function bytes(value) {
  if (value == null) {
    return NONE;
  }
  const unit = Math.min(UNITS.length - 1, Math.floor(Math.log10(Math.max(1, value)) / 3));
  return `${ROUGH.format(value / 1000 ** unit)} ${UNITS[unit] ?? ""}`;
}

/** @param {Figure} value */
export function millis(value) {
  if (value == null) {
    return NONE;
  }
  return value < 1000 ? `${ROUGH.format(value)} ms` : `${ROUGH.format(value / 1000)} s`;
}

/** @param {number} share */
export function percent(share) {
  return `${count(100 * share)}%`;
}

/** In UTC, as the logs have it. @param {string} iso */
export function time(iso) {
  return `${iso.slice(0, 10)} ${iso.slice(11, 19)} UTC`;
}

/**
 * @template T
 * @param {T[]} items
 * @param {(item: T) => number} part
 */
export function sum(items, part) {
  return items.reduce((total, item) => total + part(item), 0);
}
