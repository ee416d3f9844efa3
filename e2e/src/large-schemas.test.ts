// Each case is within every limit on SQL, and would fill the heap of a node that copied its texts freely.
import assert from "node:assert/strict";
import { afterEach, describe, it } from "node:test";
import { Database, type Created } from "./support/account.js";
import { Cluster } from "./support/cluster.js";
import { assertError, call, ok } from "./support/http.js";

const cluster = await Cluster.start("large-schemas", ["--sites", "1"]);
const neighbour = await cluster.newDatabase("CREATE TABLE t (a)");

/** With one such character, Java takes two bytes for each. */
const long = (length: number) => `€${"x".repeat(length)}`;
const list = (length: number, item: (at: number) => string) =>
  Array.from({ length }, (_, at) => item(at)).join();

async function assertRefused(database: Database, sql: string): Promise<void> {
  const stream = database.stream();
  const { code, message } = await stream.failure(sql);
  assert.equal(code, "SQLITE_NOMEM", message.slice(0, 200));
  await stream.close();
}

describe("a node outlives", () => {
  afterEach(() => neighbour.column("INSERT INTO t VALUES (1)"));

  it("a small dump that makes a vast schema", async () => {
    const account = await cluster.newAccount();
    const body = { name: "app", group: "default", token: true, seed: { type: "database_upload" } };
    const { database, jwt = "" } = ok(await account.call<Created>("/databases", { body }));
    const dump = `CREATE TABLE t (x); PRAGMA writable_schema = ON;
      WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 900)
      INSERT INTO sqlite_schema SELECT 'view', 'v' || i, 'v' || i, 0,
        'CREATE VIEW v' || i || ' AS SELECT /* € ' || hex(zeroblob(450000)) || ' */ 1' FROM n;`;
    const url = `${new Database(account, "app", database.DbId, jwt).url()}v1/upload`;
    assertError(await call(url, { token: jwt, body: dump }), 413, /memory/);
  });

  it("a query that repeats a column with a long type", async () => {
    const database = await cluster.newDatabase(`CREATE TABLE t (a ${long(900_000)})`);
    await assertRefused(database, `SELECT ${list(450, () => "a")} FROM t`);
  });

  it("a pattern on the last column of a wide index with a long name", async () => {
    const columns = list(900, (at) => `c${at}`);
    const database = await cluster.newDatabase(`CREATE TABLE t (${columns}, z TEXT);
      CREATE INDEX ${long(450_000)} ON t (${columns}, z)`);
    const condition = `(${columns}) = (${list(900, () => "1")}) AND z GLOB 'a*'`;
    await assertRefused(database, `SELECT 1 FROM t WHERE ${condition}`);
  });
});
