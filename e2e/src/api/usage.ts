import assert from "node:assert/strict";
import { describe, it } from "node:test";
import type { Database } from "../support/account.js";
import { assertError, ok } from "../support/http.js";
import {
  assertBlockLifts,
  exceedLimit,
  FILES_TABLE,
  STORAGE_LIMIT,
} from "../support/storage-limit.js";
import { eventually, times, USAGE_LAG_MS } from "../support/wait.js";
import { cluster } from "./cluster.js";

async function bytesInUse(database: Database): Promise<number> {
  const [bytes] = await database.column(
    "SELECT (page_count - freelist_count) * page_size FROM pragma_page_count, pragma_freelist_count, pragma_page_size",
  );
  return Number(bytes);
}

async function overLimit(): Promise<[Database, Database]> {
  const account = await cluster.newAccount(STORAGE_LIMIT);
  const filled = await account.create("filled", FILES_TABLE, 0);
  const other = await account.create(
    "other",
    `${FILES_TABLE}; CREATE TABLE spare (x); INSERT INTO files VALUES ('aaa', 1)`,
    1,
  );
  await exceedLimit(filled, other);
  return [filled, other];
}

describe("usage", () => {
  it("counts transactions that change something, and their rows", async () => {
    const database = await cluster.newDatabase("CREATE TABLE t (x UNIQUE)");
    const client = database.client();
    await client.batch(["INSERT INTO t VALUES (1), (2)", "INSERT INTO t VALUES (3)"], "write");
    await client.batch(["SELECT * FROM t"], "write");
    await client.execute("UPDATE t SET x = 0 WHERE x > 100");
    await client.executeMultiple("BEGIN; INSERT INTO t VALUES (4); ROLLBACK");
    await assert.rejects(client.execute("INSERT INTO t VALUES (5), (1)"));
    await client.execute("DELETE FROM t WHERE x < 3");

    const counts = { writes: 3, rows_written: 5, storage_bytes: await bytesInUse(database) };
    await times(3, (edge) => database.account.assertUsage({ ...counts, databases: 1 }, edge));
    const { usage } = await database.account.api().databases.usage("app");
    assert.deepEqual(usage, { ...usage, ...counts });
  });

  it("adds up an account's databases, and keeps a deleted one's writes", async () => {
    const account = await cluster.newAccount();
    const script = "CREATE TABLE t (x); INSERT INTO t VALUES (1), (2)";
    const [first] = await times(12, (i) => account.create(`app-${i}`, script, i));
    assert.ok(first);
    const bytes = await bytesInUse(first);
    const counts = { writes: 24, rows_written: 24 };
    await account.assertUsage({ ...counts, databases: 12, storage_bytes: 12 * bytes });
    ok(await account.tryDelete(first.name));
    await account.assertUsage({ ...counts, databases: 11, storage_bytes: 11 * bytes });
  });

  it("leaves free pages out of storage", async () => {
    const database = await cluster.newDatabase(FILES_TABLE);
    const empty = await bytesInUse(database);
    await database.column("INSERT INTO files VALUES ('big', zeroblob(500000))");
    await database.account.assertUsage({ storage_bytes: await bytesInUse(database) });
    await database.column("DELETE FROM files");
    await database.account.assertUsage({ storage_bytes: empty });
  });

  it("estimates rows read, and never too high", async () => {
    const database = await cluster.newDatabase(
      "CREATE TABLE t (x); INSERT INTO t VALUES (1), (2), (3)",
    );
    const read = async (): Promise<number> => (await database.account.usage()).rows_read;
    await times(100, (edge) => database.column("SELECT x FROM t", edge));
    await eventually(async () => {
      assert.ok((await read()) >= 200);
    });
    assert.ok((await read()) <= 303);
  });
});

describe("an account over its storage limit", () => {
  it("cannot create or grow, but can read, update and free space", async () => {
    const [filled, other] = await overLimit();
    const growing = [
      "CREATE TABLE more (x)",
      "CREATE INDEX by_name ON files (name)",
      "UPDATE files SET data = zeroblob(100000)",
    ];
    for (const sql of growing) {
      await assert.rejects(other.column(sql), { code: "BLOCKED" }, sql);
    }
    await eventually(async () => {
      const name = `late-${Math.floor(performance.now())}`;
      assertError(await other.account.tryCreate(name, undefined, 2), 403, /limit/);
    }, USAGE_LAG_MS);

    await other.column("UPDATE files SET name = 'bbb' WHERE name = 'aaa'");
    assert.deepEqual(await other.column("SELECT data FROM files WHERE name = 'bbb'"), [1]);
    await other.client().batch(["DELETE FROM files", "DROP TABLE spare"], "write");
    await filled.column("DELETE FROM files");
    await assertBlockLifts(filled, other);
  });

  it("cannot grow through the trigger of a DELETE", async () => {
    const account = await cluster.newAccount(STORAGE_LIMIT);
    const database = await account.create(
      "app",
      `${FILES_TABLE}; CREATE VIEW big AS SELECT 1; CREATE VIEW small AS SELECT 1;
       CREATE TRIGGER a INSTEAD OF DELETE ON big BEGIN
         INSERT INTO files VALUES ('more', zeroblob(100000)); END;
       CREATE TRIGGER b INSTEAD OF DELETE ON small BEGIN INSERT INTO files VALUES (1, 1); END`,
    );
    await exceedLimit(database, database);
    await assert.rejects(database.column("DELETE FROM big"), { code: "BLOCKED" });
    await assert.rejects(database.column("DELETE FROM small"), { code: "BLOCKED" });
    await database.column("DELETE FROM files");
    await assertBlockLifts(database);
  });

  it("is freed by deleting a database", async () => {
    const [filled, other] = await overLimit();
    ok(await filled.account.tryDelete(filled.name));
    await assertBlockLifts(other);
  });

  it("is freed by a higher limit, and leaves other accounts alone", async () => {
    const [filled, other] = await overLimit();
    await cluster.newDatabase(FILES_TABLE);
    const body = { storage_limit_bytes: 10 * STORAGE_LIMIT };
    const path = `/organizations/${filled.account.slug}`;
    const account = ok(await cluster.admin<typeof body>(path, { method: "PATCH", body }));
    assert.equal(account.storage_limit_bytes, body.storage_limit_bytes);
    await assertBlockLifts(filled, other);
  });
});
