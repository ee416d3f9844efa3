// Numbers and times, for people.

export const NONE = "–";

const WHOLE = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const ROUGH = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });
const UNITS = ["B", "kB", "MB", "GB", "TB", "PB"];

type Figure = number | null | undefined;

export function count(value: Figure) {
  return value == null ? NONE : WHOLE.format(value);
}

export function counted(value: number, noun: string) {
  return `${count(value)} ${noun}${value === 1 ? "" : "s"}`;
}

export function bytes(value: Figure) {
  if (value == null) {
    return NONE;
  }
  const unit = Math.min(UNITS.length - 1, Math.floor(Math.log10(Math.max(1, value)) / 3));
  return `${ROUGH.format(value / 1000 ** unit)} ${UNITS[unit] ?? ""}`;
}

export function millis(value: Figure) {
  if (value == null) {
    return NONE;
  }
  return value < 1000 ? `${ROUGH.format(value)} ms` : `${ROUGH.format(value / 1000)} s`;
}

/** What is short of the whole never shows as 100%. */
export function percent(share: number) {
  return `${count(share < 1 ? Math.min(99, 100 * share) : 100 * share)}%`;
}

/** In UTC, as the logs have it. */
export function time(iso: string) {
  return `${iso.slice(0, 10)} ${iso.slice(11, 19)} UTC`;
}

export function sum<T>(items: T[], part: (item: T) => number) {
  return items.reduce((total, item) => total + part(item), 0);
}
