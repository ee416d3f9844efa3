import type { Sql } from "./script.js";

const TRANSACTION_VERBS = ["begin", "commit", "end", "rollback", "savepoint", "release"];
const ROW_VERBS = ["insert", "replace", "update", "delete"];

/** By each function that tells of an earlier statement, the kinds that it tells of. */
const LOOKING_BACK = { last_insert_rowid: ["insert", "replace"], changes: ROW_VERBS };

/** D1's settings that are off on a new connection, and that SQLite keeps until that closes. */
const SETTINGS = [
  "case_sensitive_like",
  "ignore_check_constraints",
  "legacy_alter_table",
  "query_only",
  "recursive_triggers",
  "reverse_unordered_selects",
];
const OFF = ["off", "0", "false", "no"];

/** It is true of every statement that writes, and of a few that do not. */
export function mayWrite(statement: Sql): boolean {
  return !mayBe(statement, ["select", "values", "with"]) || mayBe(statement, ROW_VERBS);
}

/** Each call has a connection of its own, so this refuses whatever would only seem to span calls. */
export function checkSelfContained(call: Sql[]): void {
  if (call.some(({ words: [verb = ""] }) => TRANSACTION_VERBS.includes(verb))) {
    throw new Error("D1_ERROR: a statement cannot begin or end a transaction; use batch()");
  }
  for (const [name, verbs] of Object.entries(LOOKING_BACK)) {
    const asker = call.findIndex((statement) => looksBack(statement, name));
    if (asker >= 0 && !call.slice(0, asker).some((statement) => mayBe(statement, verbs))) {
      throw new Error(`D1_ERROR: ${name}() sees only its own batch(); use meta, or one batch()`);
    }
  }
  const lastWork = call.findLastIndex(({ words }) => words[0] !== "pragma");
  for (const { name, value } of call.slice(lastWork + 1).map(settingOf)) {
    if (SETTINGS.includes(name) && !OFF.includes(value)) {
      throw new Error(
        `D1_ERROR: PRAGMA ${name} would end with this call; put it first in the batch() that needs it`,
      );
    }
  }
}

/** The call's last word on foreign keys, if it has one. */
export function lastKeysPragma(call: Sql[]): Sql | undefined {
  return call.findLast((statement) => settingOf(statement).name === "foreign_keys");
}

/** Both are empty unless it is a PRAGMA that is given a value. */
function settingOf({ words }: Sql): { name: string; value: string } {
  const at = words[0] === "pragma" ? words.findIndex((word) => word === "=" || word === "(") : -1;
  if (at < 0) return { name: "", value: "" };
  const value = words.slice(at).find((word) => !["=", "(", "+"].includes(word));
  const unquoted = (word = "") => word.replace(/^['"`[](.*).$/, "$1");
  return { name: unquoted(words[at - 1]), value: unquoted(value) };
}

/** Any word of a statement that begins with WITH may be its verb. */
function mayBe({ words }: Sql, verbs: string[]): boolean {
  return (words[0] === "with" ? words : words.slice(0, 1)).some((word) => verbs.includes(word));
}

/** A definition runs nothing yet, and RETURNING follows its own statement's write. */
function looksBack(statement: Sql, name: string): boolean {
  const { words } = statement;
  const at = words.findIndex(
    (word, i) => word === name && words[i + 1] === "(" && words[i + 2] === ")",
  );
  return (
    at >= 0 && !mayBe(statement, ["create", "alter"]) && !words.slice(0, at).includes("returning")
  );
}
