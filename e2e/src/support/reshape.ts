import assert from "node:assert/strict";
import type { Database } from "./account.js";
import { ok } from "./http.js";
import { eventually, sleep } from "./wait.js";

/** Moves a database to some other shard, and waits until it is there. */
export async function moveElsewhere(database: Database): Promise<void> {
  const { cluster, slug } = database.account;
  const from = (await cluster.locate(database)).shard;
  const { shards } = ok(
    await cluster.admin<{ shards: { shard: number; kind: string }[] }>("/status"),
  );
  const shard = shards.find((it) => it.kind === "data" && it.shard !== from)?.shard;
  const path = `/organizations/${slug}/databases/${database.name}/move`;
  ok(await cluster.admin(path, { body: { shard } }));
  await eventually(async () => {
    const now = ok(await cluster.admin<{ shard: number; moving_to: number | null }>(path));
    assert.deepEqual([now.shard, now.moving_to], [shard, null]);
  });
}

/** Gives a function that restores the database to what it is now. */
export async function restorePoint(database: Database): Promise<() => Promise<void>> {
  await sleep(20);
  const body = { timestamp: new Date().toISOString() };
  await sleep(20);
  return async () => {
    ok(await database.account.call(`/databases/${database.name}/restore`, { body }));
  };
}

/** The database with a new token. `query` and `body` are those of the mint. */
export async function minted(database: Database, query: string, body = {}): Promise<Database> {
  const path = `/databases/${database.name}/auth/tokens${query}`;
  return database.withToken(ok(await database.account.call<{ jwt: string }>(path, { body })).jwt);
}

export function readerOf(database: Database, table: string): Promise<Database> {
  return minted(database, "", { fine_grained_permissions: [{ t: [table], a: ["data_read"] }] });
}

export async function configure(database: Database, body: object): Promise<void> {
  const path = `/databases/${database.name}/configuration`;
  ok(await database.account.call(path, { method: "PATCH", body }));
}
