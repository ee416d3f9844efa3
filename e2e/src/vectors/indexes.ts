import assert from "node:assert/strict";
import { describe, it } from "node:test";
import { Random } from "./random.js";
import { CONSTRUCTORS, outcome, Twins } from "./twins.js";

describe("beside libSQL, an index", () => {
  it("finds the rows of libSQL's exact scan, for each type and metric, as rows change", async () => {
    const random = new Random(4);
    const vector = () => JSON.stringify(random.vector(40));
    for (const [type, make] of Object.entries(CONSTRUCTORS)) {
      for (const metric of type === "F1BIT_BLOB" ? ["cos"] : ["cos", "l2"]) {
        const twins = await Twins.create();
        const kind = random.pick(["", "WITHOUT ROWID"]);
        await twins.succeed(`CREATE TABLE t (n INTEGER PRIMARY KEY, e ${type}(40)) ${kind}`);
        await twins.succeed(
          `CREATE INDEX i ON t (libsql_vector_idx(e, 'metric=${metric}')) WHERE n % 7`,
        );
        for (let round = 0; round < 4; round++) {
          await twins.succeed(
            `INSERT INTO t SELECT key + ${round * 30}, ${make}(value) FROM json_each(?)`,
            [JSON.stringify(Array.from({ length: 30 }, vector))],
          );
          await twins.succeed(`UPDATE t SET e = ${make}(?) WHERE n = ?`, [vector(), round + 1]);
          await twins.succeed("UPDATE t SET e = NULL WHERE n % 11 = ?", [random.below(11)]);
          await twins.succeed("DELETE FROM t WHERE n % 13 = ?", [random.below(13)]);
          const args = [vector(), 1 + random.below(15)];
          const search = `SELECT id FROM vector_top_k('i', ${make}(?), ?)`;
          const scan = `SELECT n FROM t WHERE n % 7 AND e NOTNULL
            ORDER BY vector_distance_${metric}(e, ${make}(?)), n LIMIT ?`;
          const found = await outcome(twins.ours, search, args);
          assert.equal(found.length, args[1]);
          assert.deepEqual(found, await outcome(twins.theirs, scan, args));
        }
      }
    }
  });

  it("refuses the same definitions, in the same words", async () => {
    const twins = await Twins.create();
    await twins.succeed(`CREATE TABLE t (e FLOAT32(2), plain BLOB, bare F32_BLOB, untyped,
      empty F32_BLOB(0), huge F32_BLOB(65537), signed F32_BLOB(-1))`);
    await twins.succeed(
      "CREATE TABLE pair (a, b, e F32_BLOB(2), PRIMARY KEY (a, b)) WITHOUT ROWID",
    );
    const options = ["metric=dot", "metric", "colour=red", "alpha=x", "search_l=0", "insert_l=-1"];
    for (const list of [
      ...["plain", "bare", "untyped", "empty", "huge", "signed", "missing"],
      ...["e || ''", "vector(e)", "e, 1", "e, plain"],
      ...options.map((option) => `e, '${option}'`),
      "e, 'metric=l2', 'compress_neighbors=float1bit'",
    ]) {
      await twins.fail(`CREATE INDEX i ON t (libsql_vector_idx(${list}))`);
    }
    await twins.fail("CREATE INDEX i ON t (libsql_vector_idx(e), plain)");
    await twins.fail("CREATE INDEX i ON t ((abs(plain) + 1), libsql_vector_idx(e))");
    await twins.fail("CREATE INDEX i ON t (libsql_vector_idx(e) COLLATE NOCASE)");
    await twins.fail("CREATE INDEX i ON pair (libsql_vector_idx(e))");
    await twins.succeed(`CREATE INDEX i ON t (libsql_vector_idx(e, 'type=diskann', 'METRIC=L2',
      'compress_neighbors=float8', 'max_neighbors=20', 'alpha=1.1', 'insert_l=9', 'search_l=9'))`);
  });

  it("refuses the same vectors and searches, in the same words", async () => {
    const twins = await Twins.create();
    await twins.succeed("CREATE TABLE t (k TEXT PRIMARY KEY, e F32_BLOB(2)) WITHOUT ROWID");
    await twins.succeed("CREATE INDEX i ON t (libsql_vector_idx(e))");
    await twins.succeed("CREATE INDEX ordinary ON t (e)");
    await twins.succeed("INSERT INTO t VALUES ('a', '[1,0]'), ('b', vector('[0,1]'))");
    for (const vector of ["vector('[1,2,3]')", "vector64('[1,2]')", "'words'", "7", "x'09'"]) {
      await twins.fail(`INSERT INTO t VALUES ('c', '[1,1]'), ('d', ${vector})`);
      await twins.fail(`SELECT * FROM vector_top_k('i', ${vector}, 1)`);
    }
    for (const list of [
      ...["-1", "1.5", "'1'", "NULL"].map((k) => `'i', '[1,2]', ${k}`),
      ...["'none'", "'ordinary'", "'other.i'", "1"].map((index) => `${index}, '[1,2]', 1`),
      ...["'i', '[1,2]'", "'i', '[1,2]', 1, 1"],
    ]) {
      await twins.fail(`SELECT * FROM vector_top_k(${list})`);
    }
    const found = await twins.succeed("SELECT * FROM vector_top_k('main.i', '[1,2]', 5.0)");
    assert.deepEqual(found, ["b", "a"]);
  });
});
