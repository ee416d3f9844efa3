import assert from "node:assert/strict";
import { describe, it } from "node:test";
import type { Database } from "../support/account.js";
import { cluster } from "./cluster.js";

const NOTES = `
  CREATE TABLE users (id INTEGER PRIMARY KEY, balance); INSERT INTO users VALUES (1, 100);
  CREATE TABLE notes (id INTEGER PRIMARY KEY, user REFERENCES users, body);
  CREATE VIRTUAL TABLE search USING fts5 (body, content = notes, content_rowid = id);
  CREATE TRIGGER indexed AFTER INSERT ON notes BEGIN
    INSERT INTO search (rowid, body) VALUES (new.id, new.body); END`;

const rates = (rate: number) =>
  `CREATE VIEW rates AS WITH r(x) AS (VALUES (${rate})) SELECT * FROM r`;

/** Gives the query's answers before and after another stream, on its own connection, commits. */
async function around(database: Database, query: string, ...change: string[]) {
  const writer = database.stream();
  await writer.run("BEGIN IMMEDIATE");
  const before = (await database.client().execute(query)).rows.map((row) => Object.values(row));
  for (const sql of [...change, "COMMIT"]) {
    await writer.run(sql);
  }
  const after = (await database.client().execute(query)).rows.map((row) => Object.values(row));
  await writer.close();
  return [before, after];
}

describe("a new stream, whatever ran before it,", () => {
  it("sees a write that followed a full-text table's rollback", async () => {
    const database = await cluster.newDatabase(NOTES);
    const writer = database.stream();
    await writer.run("SELECT 1");
    await assert.rejects(database.column("INSERT INTO notes VALUES (1, 9, 'x')"), /FOREIGN KEY/);
    await writer.run("UPDATE users SET balance = 0");
    assert.deepEqual(await database.column("SELECT balance FROM users"), [0]);
  });

  it("sees the new definition of a view that reads no table", async () => {
    const database = await cluster.newDatabase(rates(1));
    const answers = await around(database, "SELECT * FROM rates", "DROP VIEW rates", rates(2));
    assert.deepEqual(answers, [[[1]], [[2]]]);
  });

  it("plans with the latest statistics", async () => {
    const database = await cluster.newDatabase(`
      CREATE TABLE t (a, b); CREATE INDEX by_a ON t (a); CREATE INDEX by_b ON t (b);
      INSERT INTO t SELECT value, 0 FROM json_each('[0,1,2,3,4,5,6,7,8,9]'); ANALYZE`);
    const query = "EXPLAIN QUERY PLAN SELECT * FROM t WHERE a = 0 AND b = 0";
    const [before, after] = await around(database, query, "UPDATE t SET b = a, a = 0", "ANALYZE");
    assert.match(JSON.stringify(before), /by_a/);
    assert.match(JSON.stringify(after), /by_b/);
  });

  it("ranks with a full-text table's latest setting", async () => {
    const database = await cluster.newDatabase(`
      CREATE VIRTUAL TABLE f USING fts5 (a, b); INSERT INTO f VALUES ('x', 'y'), ('y', 'x');
      INSERT INTO f (f, rank) VALUES ('rank', 'bm25(10, 1)')`);
    const query = "SELECT rowid FROM f('x') ORDER BY rank LIMIT 1";
    const change = "INSERT INTO f (f, rank) VALUES ('rank', 'bm25(1, 10)')";
    assert.deepEqual(await around(database, query, change), [[[1]], [[2]]]);
  });
});
