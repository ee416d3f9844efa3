// The SQL box. Each run mints a short token of its own, so each is on the audit list.
import type { PipelineAnswer, Token } from "#api";
import { admin, call, Refusal } from "./api.js";
import { html, patch, type Child } from "./dom.js";
import { box, failure, note, notice, panel } from "./parts.js";
import { resultView } from "./results.js";
import { doubtsOf, type Write } from "./writes.js";

/** A name can pass to another database, so the box goes by the id. */
export interface Target {
  organization: string;
  name: string;
  id: string;
}

/** A statement may have been applied, though no answer says so. */
class Unknown extends Error {}

const COMMENT = /--.*|\/\*[^]*?\*\//g;

/** What would seem to work, and end with the run's connection. */
const PASSING = [
  /^(BEGIN|SAVEPOINT|COMMIT|END|RELEASE|ROLLBACK)\b/i,
  /^CREATE\s+(TEMP|TEMPORARY)\b/i,
  /^CREATE\s+(\w+\s+)?(TABLE|VIEW|INDEX|TRIGGER)\b\s*(IF\s+NOT\s+EXISTS\b\s*)?["'`[]?temp["'`\]]?\s*\./i,
  /^PRAGMA\b\s*(["'`[]?\w+["'`\]]?\s*\.\s*)?["'`[]?(?!user_version|application_id|table_|index_|foreign_key_|\w+_check\b|incremental_vacuum|optimize|wal_checkpoint)\w+["'`\]]?\s*[=(]/i,
];

export function sqlBox(target: Target, onRun: () => void) {
  const doubts = doubtsOf(target.id);
  const editor = html("textarea", { rows: 4, spellcheck: "false", "aria-label": "Statement" });
  const writes = html("input", { type: "checkbox" });
  const button = html("button", { class: "primary" }, "Run");
  const dismiss = html("button", {}, "Dismiss the warning");
  const warnings = box("stack");
  const output = box("stack");
  const latest = doubts.all().at(-1);
  editor.value = latest ? (latest.sql ?? "") : "SELECT type, name, sql FROM sqlite_schema";

  let running = false;
  let hasWritten = false;

  function update() {
    const repeated = doubts.find(editor.value);
    const shown = running ? [] : doubts.all();
    editor.readOnly = writes.disabled = running;
    button.disabled = running || hasWritten;
    button.textContent = !running && repeated && writes.checked ? "Try again" : "Run";
    patch(warnings, ...shown.map((it) => unknownOutcome(it, it.key === repeated?.key)));
    dismiss.hidden = shown.length === 0;
  }

  async function run() {
    if (button.disabled) {
      return;
    }
    running = true;
    update();
    patch(output, note("Running…"));
    patch(output, ...(await attempt(editor.value).catch((error: unknown) => [failure(error)])));
    running = false;
    update();
    onRun();
  }

  async function attempt(sql: string): Promise<Child[]> {
    const start = sql.replace(COMMENT, " ").replace(/^[\s;]+/, "");
    if (PASSING.some((pattern) => pattern.test(start))) {
      throw new Error(
        "Each run commits by itself, on a connection of its own. For transactions, settings and temporary tables, use flotilla shell.",
      );
    }
    return writes.checked ? write(sql) : execute(target, sql);
  }

  /** It is in doubt from before it is sent until its outcome has been shown. */
  async function write(sql: string): Promise<Child[]> {
    const repeated = doubts.find(sql);
    if (!repeated && doubts.all().some((it) => it.sql === undefined)) {
      throw new Error(
        "Nothing was run: this text differs from the earlier statement. Enter that statement exactly, or check whether it was applied and dismiss the warning.",
      );
    }
    const sent = repeated ?? doubts.add(sql);
    try {
      const shown = await execute(target, sql.trim(), sent.key);
      if (editor.isConnected) {
        doubts.remove(sent);
      }
      hasWritten = true;
      return [...shown, note("To run it again, edit it or tick “Allow writes” anew.")];
    } catch (error) {
      // That a repeat was refused says nothing of the first attempt.
      if (repeated || error instanceof Unknown || !editor.isConnected) {
        return [note((error as Error).message)];
      }
      doubts.remove(sent);
      throw error;
    }
  }

  for (const field of [editor, writes]) {
    field.addEventListener("input", () => {
      hasWritten = false;
      patch(output);
      update();
    });
  }
  button.addEventListener("click", () => void run());
  dismiss.addEventListener("click", () => {
    for (const doubt of doubts.all()) {
      doubts.remove(doubt);
    }
    patch(output);
    update();
  });
  editor.addEventListener("keydown", (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) {
      void run();
    }
  });
  update();
  const controls = box(
    "row",
    button,
    html("kbd", {}, "Ctrl Enter"),
    html("label", {}, writes, " Allow writes"),
    dismiss,
  );
  return box("sql", panel("SQL", editor, controls, warnings, output));
}

function unknownOutcome({ sql }: Write, isRepeated: boolean) {
  const earlier =
    sql === undefined
      ? "An earlier statement may have been applied. Its text was not kept. To repeat it safely, enter it again."
      : "This earlier statement may have been applied. What you run now is a new one.";
  return html(
    "div",
    { class: "notice warn", role: "alert" },
    html("strong", {}, "The outcome is unknown. "),
    isRepeated
      ? "The statement may have been applied. Trying again is safe: it is applied at most once. To try at another edge, copy the statement and follow this page's link to that edge."
      : earlier,
    !isRepeated && sql && note(html("code", {}, sql)),
  );
}

/** A token reaches only the database whose id it has, whatever becomes of the name. */
async function mint({ organization, name, id }: Target, authorization: string) {
  const { jwt }: Token = await admin(
    ["organizations", organization, "databases", name, "auth", "tokens"],
    { authorization, expiration: "5m" },
    { method: "POST" },
  );
  const claims = (jwt.split(".")[1] ?? "").replaceAll("-", "+").replaceAll("_", "/");
  if ((JSON.parse(atob(claims)) as { id: string }).id !== id) {
    throw new Error("This database has been deleted, and a later one has its name.");
  }
  return jwt;
}

/** @param key the idempotency key of a statement that may write */
async function execute(target: Target, sql: string, key?: string) {
  const jwt = await mint(target, key ? "full-access" : "read-only");
  const requests = [{ type: "execute", stmt: { sql } }, { type: "close" }];
  const url = `/db/${encodeURIComponent(target.organization)}/${encodeURIComponent(target.name)}/v2/pipeline`;
  const start = performance.now();
  let answer: PipelineAnswer;
  try {
    answer = await call(url, jwt, {
      method: "POST",
      headers: key ? { "idempotency-key": key } : {},
      body: JSON.stringify({ requests }),
    });
  } catch (error) {
    if (key && error instanceof Refusal && error.status === 409) {
      return [notice("good", "It was applied.", "Its answer was not kept.")];
    }
    const refused = error instanceof Refusal && (error.status < 500 || error.status === 503);
    throw refused ? error : new Unknown((error as Error).message);
  }
  const [first] = answer.results;
  const result = first?.response?.result;
  return result ? resultView(result, performance.now() - start) : [failure(first?.error?.message)];
}
