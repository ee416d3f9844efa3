// The SQL box. Each run mints a short token of its own, so each is on the audit list.
import type { PipelineAnswer, StatementResult, Token, Value } from "#api";
import { admin, call } from "./api.js";
import { html, patch } from "./dom.js";
import { bytes, counted, millis } from "./format.js";
import { box, failure, note, panel } from "./parts.js";
import { table } from "./table.js";

const MAX_CELLS = 10_000;
const MAX_ROWS = 500;
const MAX_CHARACTERS = 500;

export function sqlBox(organization: string, name: string, onRun: () => void) {
  const editor = html("textarea", { rows: 4, spellcheck: "false", "aria-label": "Statement" });
  editor.value = "SELECT type, name, sql FROM sqlite_schema";
  const writes = html("input", { type: "checkbox" });
  const button = html("button", { class: "primary" }, "Run");
  const output = box("stack");
  let running = false;

  async function run() {
    if (running) {
      return;
    }
    running = true;
    patch(output, note("Running…"));
    try {
      patch(output, ...(await execute(organization, name, editor.value, writes.checked)));
    } catch (error) {
      patch(output, failure(error));
    }
    running = false;
    onRun();
  }

  button.addEventListener("click", () => void run());
  editor.addEventListener("keydown", (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) {
      void run();
    }
  });
  const controls = box(
    "row",
    button,
    html("kbd", {}, "Ctrl Enter"),
    html("label", {}, writes, " Allow writes"),
  );
  return box("sql", panel("SQL", editor, controls, output));
}

async function execute(organization: string, name: string, sql: string, mayWrite: boolean) {
  const { jwt }: Token = await admin(
    ["organizations", organization, "databases", name, "auth", "tokens"],
    { authorization: mayWrite ? "full-access" : "read-only", expiration: "5m" },
    { method: "POST" },
  );
  const requests = [{ type: "execute", stmt: { sql } }, { type: "close" }];
  const url = `/db/${encodeURIComponent(organization)}/${encodeURIComponent(name)}/v2/pipeline`;
  const start = performance.now();
  const { results }: PipelineAnswer = await call(url, jwt, {
    method: "POST",
    body: JSON.stringify({ requests }),
  });
  const result = results[0]?.response?.result;
  return result ? show(result, performance.now() - start) : [failure(results[0]?.error?.message)];
}

function show({ cols, rows, affected_row_count }: StatementResult, tookMillis: number) {
  if (cols.length === 0) {
    return [note(`${counted(affected_row_count, "row")} changed in ${millis(tookMillis)}.`)];
  }
  const shown = rows.slice(0, Math.min(MAX_ROWS, Math.ceil(MAX_CELLS / cols.length)));
  const columns = cols.map(({ name }, index) => ({
    title: name ?? "",
    cell: (row: Value[]) => cell(row[index]),
  }));
  const cut = shown.length < rows.length ? ` The first ${shown.length} are shown.` : "";
  return [
    table(columns, shown, ""),
    note(`${counted(rows.length, "row")} in ${millis(tookMillis)}.${cut}`),
  ];
}

function cell(value: Value | undefined) {
  if (value?.base64 !== undefined) {
    return html(
      "span",
      { class: "faint" },
      `blob of ${bytes(Math.floor(0.75 * value.base64.length))}`,
    );
  }
  if (value?.value === undefined) {
    return html("span", { class: "faint" }, "NULL");
  }
  const text = String(value.value);
  return text.length > MAX_CHARACTERS ? `${text.slice(0, MAX_CHARACTERS)}…` : text;
}
