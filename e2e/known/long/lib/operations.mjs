// Stores and calls operations.

import { call } from "../../lib/cluster.mjs";

/** Stores an operation, and makes the table of operations if there is none. */
export async function define(account, database, name, who, steps) {
  await account.sql(
    database,
    "CREATE TABLE IF NOT EXISTS libsql_operations (name TEXT PRIMARY KEY, who TEXT NOT NULL, steps TEXT NOT NULL)",
  );
  const stored = await account.sql(
    database,
    `REPLACE INTO libsql_operations VALUES ('${name}', '${who}', '${JSON.stringify(steps).replaceAll("'", "''")}')`,
  );
  if (stored.error) throw new Error(JSON.stringify(stored));
}

export async function mint(account, database, body) {
  const minted = await account.manage("POST", `/databases/${database}/auth/tokens`, body);
  if (!minted.ok) throw new Error(JSON.stringify(minted.json));
  return minted.json.jwt;
}

export const operation = (account, database, token, name, args = {}, edge, options) =>
  call(`${account.url(database, edge)}call/${name}`, token, "POST", args, options);
