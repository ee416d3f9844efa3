// The SQL box. Each run mints a short token of its own, so each is on the audit list.
import type { PipelineAnswer, Token } from "#api";
import { admin, call, Refusal } from "./api.js";
import { html, patch, type Child } from "./dom.js";
import { box, failure, note, panel } from "./parts.js";
import { resultView } from "./results.js";

/** A statement may have been applied, though no answer says so. */
class Unknown extends Error {}

export function sqlBox(organization: string, name: string, onRun: () => void) {
  const editor = html("textarea", { rows: 4, spellcheck: "false", "aria-label": "Statement" });
  editor.value = "SELECT type, name, sql FROM sqlite_schema";
  const writes = html("input", { type: "checkbox" });
  const button = html("button", { class: "primary" }, "Run");
  const output = box("stack");

  // One write is one key, so however often it is sent, it is applied once.
  let write = newWrite();
  let running = false;

  function update() {
    button.disabled = running || write.state === "done";
    button.textContent = write.state === "unknown" ? "Try again" : "Run";
  }

  async function run() {
    if (button.disabled) {
      return;
    }
    running = true;
    update();
    patch(output, note("Running…"));
    patch(output, ...(await attempt(writes.checked ? write : null)));
    running = false;
    update();
    onRun();
  }

  async function attempt(writing: Write | null): Promise<Child[]> {
    try {
      const shown = await execute(organization, name, editor.value, writing?.key);
      if (writing) {
        writing.state = "done";
      }
      return [...shown, writing && note("To run it again, edit it or tick “Allow writes” anew.")];
    } catch (error) {
      // That a repeat was refused says nothing of the first attempt.
      if (writing && (error instanceof Unknown || writing.state === "unknown")) {
        writing.state = "unknown";
        return [unknownOutcome(error as Error)];
      }
      return [failure(error)];
    }
  }

  for (const field of [editor, writes]) {
    field.addEventListener("input", () => {
      write = newWrite();
      update();
    });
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

interface Write {
  key: string;
  state: "new" | "unknown" | "done";
}

function newWrite(): Write {
  // randomUUID() is only for pages that came over TLS.
  return { key: crypto.getRandomValues(new Uint32Array(4)).join("-"), state: "new" };
}

function unknownOutcome(cause: Error) {
  return html(
    "div",
    { class: "notice warn", role: "alert" },
    html("strong", {}, "The outcome is unknown. "),
    "The statement may have been applied. Trying again is safe: it is applied at most once.",
    note(cause.message),
  );
}

/** @param key the idempotency key of a statement that may write */
async function execute(organization: string, name: string, sql: string, key?: string) {
  const { jwt }: Token = await admin(
    ["organizations", organization, "databases", name, "auth", "tokens"],
    { authorization: key ? "full-access" : "read-only", expiration: "5m" },
    { method: "POST" },
  );
  const requests = [{ type: "execute", stmt: { sql } }, { type: "close" }];
  const url = `/db/${encodeURIComponent(organization)}/${encodeURIComponent(name)}/v2/pipeline`;
  const start = performance.now();
  const { results } = await call<PipelineAnswer>(url, jwt, {
    method: "POST",
    headers: key ? { "idempotency-key": key } : {},
    body: JSON.stringify({ requests }),
  }).catch((error: unknown) => {
    const refused = error instanceof Refusal && (error.status < 500 || error.status === 503);
    throw refused ? error : new Unknown((error as Error).message);
  });
  const result = results[0]?.response?.result;
  return result
    ? resultView(result, performance.now() - start)
    : [failure(results[0]?.error?.message)];
}
