import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { randomUUID } from "node:crypto";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { describe, it } from "node:test";
import { promisify } from "node:util";
import type { Database } from "../support/account.js";
import { assertError, ok, type Reply } from "../support/http.js";
import { besideNeighbour, cluster } from "./cluster.js";

const PAGE = 4_096;
const ENDLESS = "WITH n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n) SELECT max(i) FROM n";
const TABLE = `CREATE TABLE t AS WITH n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 500)
  SELECT i, zeroblob(100) AS filler FROM n;`;

async function fileOf(script: string): Promise<Buffer> {
  const file = join(cluster.dir, `${randomUUID()}.db`);
  await promisify(execFile)("sqlite3", ["-bail", file, script]);
  return readFile(file);
}

async function upload(database: Database, body: Buffer | string): Promise<Reply> {
  const headers = { authorization: `Bearer ${database.token}` };
  const response = await besideNeighbour(() =>
    fetch(`${database.url()}v1/upload`, { method: "POST", headers, body }),
  );
  return {
    status: response.status,
    headers: response.headers,
    body: JSON.parse((await response.text()) || "{}") as unknown,
  };
}

const edited = (edit: (file: Buffer) => void) => async () => {
  const file = await fileOf(TABLE);
  edit(file);
  return file;
};

const withSchema = (sql: string) => () =>
  fileOf(`${TABLE} PRAGMA writable_schema = ON; UPDATE sqlite_schema SET ${sql};`);

describe("a crafted file is refused, and leaves the database empty, if it has", () => {
  const files: Record<string, () => Promise<Buffer | string>> = {
    "a page that is its own child": edited((file) => file.writeUInt32BE(2, PAGE + 8)),
    "four billion pages": edited((file) => file.writeUInt32BE(2 ** 32 - 2, 28)),
    "more free pages than pages": edited((file) => file.writeUInt32BE(2 ** 31 - 1, 36)),
    "a cell outside its page": edited((file) => file.writeUInt16BE(65_535, 2 * PAGE + 8)),
    "a schema that attaches a file": withSchema("sql = 'ATTACH ''other.db'' AS other'"),
    "a schema that runs a query": withSchema(`sql = 'CREATE TABLE t AS ${ENDLESS}'`),
    "a table of raw pages": withSchema(
      "rootpage = 0, sql = 'CREATE VIRTUAL TABLE t USING sqlite_dbpage'",
    ),
    "a script that never ends": () => Promise.resolve(`CREATE TABLE t AS ${ENDLESS};`),
    "a script of slow calls": () =>
      Promise.resolve(`CREATE TABLE t AS SELECT printf('%.*c', 500000, 'a') AS text;
        SELECT ${Array<string>(900)
          .fill(`(text LIKE '%${"a".repeat(900)}b')`)
          .join(" + ")} FROM t;`),
  };
  for (const [name, make] of Object.entries(files)) {
    it(name, async () => {
      const database = await cluster.newDatabase();
      assertError(await upload(database, await make()), 400, /SQLite file|line \d|virtual table/);
      assert.deepEqual(await database.column("SELECT count(*) FROM sqlite_schema"), [0]);
    });
  }
});

describe("a file that is accepted", () => {
  it("has its views and triggers held to the same rules as any SQL", async () => {
    const database = await cluster.newDatabase();
    const file = await fileOf(`CREATE TABLE t (x); CREATE VIEW endless AS ${ENDLESS};
      CREATE TRIGGER loads AFTER INSERT ON t BEGIN SELECT load_extension('other'); END;`);
    ok(await upload(database, file));
    await assert.rejects(database.column("SELECT * FROM endless"), /out of time/);
    await assert.rejects(database.column("INSERT INTO t VALUES (1)"), /load_extension/);
  });

  it("cannot make its host look outdated, by naming a SQLite of the future", async () => {
    const database = await cluster.newDatabase();
    ok(await upload(database, await edited((file) => file.writeUInt32BE(9_000_000, 96))()));
    assert.deepEqual(await database.column("SELECT count(*) FROM t"), [500]);
  });
});
