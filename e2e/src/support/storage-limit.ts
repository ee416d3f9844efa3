import assert from "node:assert/strict";
import type { Database } from "./account.js";
import { eventually, USAGE_LAG_MS } from "./wait.js";

export const STORAGE_LIMIT = 1_000_000;
export const FILES_TABLE = "CREATE TABLE files (name TEXT, data BLOB)";

const SMALL_INSERT = "INSERT INTO files VALUES ('small', x'00')";

/** Takes the account over its limit in `filled`, and waits until `other` is blocked too. */
export async function exceedLimit(filled: Database, other: Database): Promise<void> {
  await filled.column(`INSERT INTO files VALUES ('big', zeroblob(${2 * STORAGE_LIMIT}))`);
  const blocked = (database: Database) =>
    eventually(
      () => assert.rejects(database.column(SMALL_INSERT), { code: "BLOCKED" }),
      USAGE_LAG_MS,
    );
  await Promise.all([blocked(filled), blocked(other)]);
}

export async function assertBlockLifts(...databases: Database[]): Promise<void> {
  await Promise.all(databases.map((db) => eventually(() => db.column(SMALL_INSERT), USAGE_LAG_MS)));
}
