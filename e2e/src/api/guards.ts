import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { join } from "node:path";
import { describe, it } from "node:test";
import { cluster } from "./cluster.js";

describe("a tenant's SQL", () => {
  const file = join(cluster.dir, "reached.db");
  const refused = [
    `ATTACH '${file}' AS other`,
    `ATTACH 'file:${file}?vfs=unix' AS other`,
    `VACUUM INTO '${file}'`,
    `SELECT load_extension('${file}')`,
    `PRAGMA temp_store_directory = '${cluster.dir}'`,
    "PRAGMA writable_schema = ON",
    "PRAGMA hard_heap_limit = 1",
    "PRAGMA schema_version = 1000",
    "UPDATE sqlite_schema SET sql = 'nonsense'",
  ];

  for (const sql of refused) {
    it(`cannot run ${sql.replace(cluster.dir, "DIR")}`, async () => {
      const database = await cluster.newDatabase("CREATE TABLE t (x); INSERT INTO t VALUES (1)");
      const stream = database.stream();
      assert.notEqual((await stream.failure(sql)).message, "");
      assert.ok(!existsSync(file));
      assert.deepEqual(await stream.run("SELECT x FROM t"), ["1"]);
      assert.deepEqual(await stream.run("PRAGMA integrity_check"), ["ok"]);
    });
  }

  it("cannot turn the journal off, and so break rollback", async () => {
    const stream = (await cluster.newDatabase("CREATE TABLE t (x)")).stream();
    assert.notDeepEqual(await stream.run("PRAGMA journal_mode = OFF"), ["off"]);
    for (const sql of ["BEGIN", "INSERT INTO t VALUES (zeroblob(5000000))", "ROLLBACK"]) {
      await stream.run(sql);
    }
    assert.deepEqual(await stream.run("SELECT count(*) FROM t"), ["0"]);
    assert.deepEqual(await stream.run("PRAGMA integrity_check"), ["ok"]);
  });

  it("sees no path of the host's, and no table of the platform's", async () => {
    const database = await cluster.newDatabase();
    assert.deepEqual(await database.column("SELECT name FROM sqlite_schema"), []);
    const listed = await database.probe(0, "PRAGMA database_list");
    assert.ok(!JSON.stringify(listed.body).includes(cluster.dir));
  });
});
