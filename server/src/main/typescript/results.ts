// A statement's result. Each value is written as SQL would have it, so that its type shows.
import type { StatementResult, Value } from "#api";
import { html } from "./dom.js";
import { counted, millis } from "./format.js";
import { note } from "./parts.js";
import { table } from "./table.js";

const MAX_CELLS = 10_000;
const MAX_ROWS = 500;

/** A longer value opens on a click. */
const SHORT_CHARACTERS = 120;

/** Characters that a browser draws as nothing. It does draw tabs and line feeds. */
const INVISIBLE = /(?![\t\n])[\p{Cc}\p{Cf}\p{Zl}\p{Zp}]/gu;

export function resultView({ cols, rows, affected_row_count }: StatementResult, tookMs: number) {
  if (cols.length === 0) {
    return [note(`${counted(affected_row_count, "row")} changed in ${millis(tookMs)}.`)];
  }
  const shown = rows.slice(0, Math.min(MAX_ROWS, Math.ceil(MAX_CELLS / cols.length)));
  const columns = cols.map(({ name }, index) => ({
    title: name ?? "",
    cell: (row: Value[]) => cell(row[index] ?? { type: "null" }),
  }));
  const cut = shown.length < rows.length ? ` The first ${shown.length} are shown.` : "";
  return [
    table(columns, shown, ""),
    note(`${counted(rows.length, "row")} in ${millis(tookMs)}.${cut}`),
  ];
}

function cell(value: Value) {
  const text = literal(value);
  if (text.length <= SHORT_CHARACTERS) {
    return html("span", { class: value.type === "null" && "faint", title: value.type }, text);
  }
  const more = html("span", { class: "faint" }, "… show all");
  return html(
    "details",
    { title: value.type },
    html("summary", {}, text.slice(0, SHORT_CHARACTERS / 2), more),
    html("div", {}, text),
  );
}

function literal({ type, value, base64 = "" }: Value) {
  const text = Object.is(value, -0) ? "-0" : String(value);
  switch (type) {
    case "null":
      return "NULL";
    case "integer":
      return text;
    case "float":
      return /^-?\d+$/.test(text) ? `${text}.0` : text;
    case "text":
      return `'${text.replaceAll("'", "''").replace(INVISIBLE, spellOut)}'`;
    case "blob":
      return `x'${Array.from(atob(base64), hex).join("")}'`;
  }
}

function spellOut(character: string) {
  return `'||char(${String(character.codePointAt(0))})||'`;
}

function hex(byte: string) {
  return byte.charCodeAt(0).toString(16).padStart(2, "0");
}
