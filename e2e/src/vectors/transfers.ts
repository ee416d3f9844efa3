import { createClient, type Client } from "@libsql/client";
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { randomUUID } from "node:crypto";
import { readFile, stat, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { describe, it } from "node:test";
import { pathToFileURL } from "node:url";
import { promisify } from "node:util";
import { Database } from "../support/account.js";
import { flotilla } from "../support/cluster.js";
import { cluster } from "./cluster.js";
import { Random } from "./random.js";
import { CONSTRUCTORS, outcome } from "./twins.js";

const account = await cluster.newAccount();
const embed = new Random(5).embedder(24, 5);

/** A table of each type, with both kinds of key and both metrics among them. */
const TABLES = Object.entries(CONSTRUCTORS).map(([type, make], index) => ({
  name: `t${index}`,
  type,
  make,
  metric: index % 2 === 0 ? "cos" : "l2",
  hasRowid: index % 3 !== 1,
  // libSQL's search is exact only while it can keep all nodes in view, which are 200.
  rows: index === 0 ? 200 : 50,
}));

const scratch = (suffix: string) => join(cluster.dir, randomUUID() + suffix);
const openInLibsql = (file: string) => createClient({ url: pathToFileURL(file).href });
const cli = (...args: string[]) =>
  flotilla("db", ...args, "--dir", cluster.dir, "--org", account.slug);

async function fill(client: Client): Promise<void> {
  for (const { name, type, make, metric, hasRowid, rows } of TABLES) {
    await client.batch([
      `CREATE TABLE ${name} (n ${hasRowid ? "INTEGER" : "TEXT"} PRIMARY KEY, e ${type}(24))
        ${hasRowid ? "" : "WITHOUT ROWID"}`,
      `CREATE INDEX ${name}_idx ON ${name} (libsql_vector_idx(e, 'metric=${metric}')) WHERE n % 9`,
      {
        sql: `INSERT INTO ${name} SELECT 2 * key, ${make}(value) FROM json_each(?)`,
        args: [JSON.stringify(Array.from({ length: rows }, embed))],
      },
    ]);
  }
}

/** Each index finds what a scan does, before and after a write, and refuses a wrong vector. */
async function assertIndexesWork(client: Client): Promise<void> {
  for (const { name, make, metric, rows } of TABLES) {
    const args = [JSON.stringify(embed())];
    const distance = `SELECT vector_distance_${metric}(e, ${make}(?1)) AS d FROM ${name}`;
    const search = `${distance} JOIN vector_top_k('${name}_idx', ${make}(?1), 3) ON n = id ORDER BY d`;
    const scan = `${distance} WHERE n % 9 ORDER BY d LIMIT 3`;
    for (const write of [
      `INSERT INTO ${name} VALUES (1, ${make}(?1))`,
      `DELETE FROM ${name} WHERE n = 1 AND ?1 NOTNULL`,
    ]) {
      await client.execute(write, args);
      const found = await outcome(client, search, args);
      assert.deepEqual(found, await outcome(client, scan, args), name);
      assert.equal(found.length, 3);
    }
    await assert.rejects(
      client.execute(`INSERT INTO ${name} VALUES (1, ${make}('[1]'))`),
      /dimensions are different: 1 != 24/,
    );
    assert.deepEqual(await outcome(client, `SELECT count(*) FROM ${name}`), [rows]);
  }
  assert.deepEqual(await outcome(client, "PRAGMA integrity_check"), ["ok"]);
}

async function importAs(name: string, file: string): Promise<Client> {
  await cli("import", name, file);
  const client = new Database(account, name, "", await account.groupToken()).client();
  const graphs = "SELECT name FROM sqlite_schema WHERE name LIKE '%shadow%'";
  assert.deepEqual(await outcome(client, graphs), []);
  return client;
}

describe("vector indexes", () => {
  const original = scratch(".db");

  it("come from libSQL's file, without its graphs", async () => {
    await fill(openInLibsql(original));
    const client = await importAs("from-file", original);
    await assertIndexesWork(client);
    const [pages] = await outcome(client, "PRAGMA page_count");
    assert.ok(Number(pages) * 4096 < (await stat(original)).size / 5);
  });

  it("come from a dump that has libSQL's graphs", async () => {
    const dump = scratch(".sql");
    await promisify(execFile)("sqlite3", [original, `.output '${dump}'`, ".dump"]);
    assert.match(await readFile(dump, "utf8"), /INSERT INTO t0_idx_shadow/);
    await assertIndexesWork(await importAs("from-dump", dump));
  });

  it("go back to libSQL in a dump", async () => {
    const dump = scratch(".sql");
    await cli("export", "from-file", dump);
    const theirs = openInLibsql(scratch(".db"));
    await theirs.executeMultiple(await readFile(dump, "utf8"));
    await assertIndexesWork(theirs);
    await assertIndexesWork(await importAs("own-dump", dump));
  });

  it("go back to libSQL in a file, and return after it has written there", async () => {
    const file = scratch(".db");
    await cli("export", "from-file", file);
    const theirs = openInLibsql(file);
    await assertIndexesWork(theirs);
    // This damages libSQL's list of graphs, in its own files too. The import must not mind.
    await theirs.execute("VACUUM");
    await theirs.execute("UPDATE t0 SET e = vector(?) WHERE n = 2", [JSON.stringify(embed())]);
    await assertIndexesWork(await importAs("returned", file));
  });

  it("in a file without graphs come back here, and fail in libSQL until they are made anew", async () => {
    const file = scratch(".db");
    await cli("export", "from-file", file, "--no-vector-graphs");
    await assertIndexesWork(await importAs("own-file", file));

    const theirs = openInLibsql(file);
    const search = "SELECT id FROM vector_top_k('t0_idx', (SELECT e FROM t0), 1)";
    await assert.rejects(theirs.execute(search), /failed to parse vector index parameters/);
    const { rows } = await theirs.execute(
      "SELECT name, sql FROM sqlite_schema WHERE type = 'index'",
    );
    for (const { name, sql } of rows) {
      await theirs.executeMultiple(`DROP INDEX ${name as string}; ${sql as string}`);
    }
    await assertIndexesWork(theirs);
  });

  it("keep their length through a file, even if their column has been altered", async () => {
    await account.create(
      "altered",
      `CREATE TABLE t (e F32_BLOB(2)); CREATE INDEX i ON t (libsql_vector_idx(e));
       INSERT INTO t VALUES ('[1,2]'); ALTER TABLE t ALTER COLUMN e TO e F32_BLOB(3);`,
    );
    const file = scratch(".db");
    await cli("export", "altered", file);
    const client = await importAs("altered-again", file);
    assert.deepEqual(await outcome(client, "SELECT id FROM vector_top_k('i', '[1,1]', 1)"), [1]);
  });

  it("refuse an import that has a vector of the wrong length, and name the index", async () => {
    const dump = scratch(".sql");
    await writeFile(
      dump,
      `CREATE TABLE t (e F32_BLOB(2)); CREATE INDEX i ON t (libsql_vector_idx(e));
       INSERT INTO t VALUES (vector('[1,2,3]'));`,
    );
    await assert.rejects(cli("import", "bad", dump), /index i cannot be rebuilt.*3 != 2/);
    assert.ok(!(await account.names()).includes("bad"));
  });
});
