import assert from "node:assert/strict";
import { describe, it } from "node:test";
import type { SqlError, StmtResult } from "../support/hrana.js";
import { assertError, call, ok } from "../support/http.js";
import { cluster } from "./cluster.js";

const step = (sql: string, condition?: object) => ({ stmt: { sql }, condition });

describe("Hrana", () => {
  it("says which versions it speaks", async () => {
    const database = await cluster.newDatabase();
    for (const version of ["v2", "v3"]) {
      assert.equal((await fetch(database.url() + version)).status, 200);
    }
  });

  it("runs each step of a batch on its condition", async () => {
    const stream = (await cluster.newDatabase()).stream();
    const [succeeded, failed] = [
      { type: "ok", step: 0 },
      { type: "error", step: 1 },
    ];
    const steps = [
      step("SELECT 1"),
      step("SELECT nonsense"),
      step("SELECT 2", { type: "and", conds: [succeeded, failed] }),
      step("SELECT 3", { type: "not", cond: succeeded }),
      step("SELECT 4", {
        type: "or",
        conds: [
          { type: "ok", step: 3 },
          { type: "error", step: 3 },
        ],
      }),
      step("SELECT 5", { type: "is_autocommit" }),
    ];
    const result = await stream.result<{
      step_results: (StmtResult | null)[];
      step_errors: (SqlError | null)[];
    }>({ type: "batch", batch: { steps } });
    assert.deepEqual(
      result.step_results.map((s) => s?.rows[0]?.[0]?.value ?? null),
      ["1", null, "2", null, null, "5"],
    );
    assert.deepEqual(
      result.step_errors.map((error) => error !== null),
      [false, true, false, false, false, false],
    );
  });

  it("wraps nothing in a transaction of its own", async () => {
    const database = await cluster.newDatabase("CREATE TABLE t (x UNIQUE)");
    const stream = database.stream();
    const sql = "INSERT INTO t VALUES (1); INSERT INTO t VALUES (1); INSERT INTO t VALUES (2)";
    assert.equal((await stream.request({ type: "sequence", sql })).type, "error");
    const steps = [3, 3, 4].map((x) => step(`INSERT INTO t VALUES (${x})`));
    await stream.result({ type: "batch", batch: { steps } });
    assert.deepEqual(await database.column("SELECT x FROM t ORDER BY x"), [1, 3, 4]);
  });

  it("stores, describes and forgets SQL", async () => {
    const stream = (await cluster.newDatabase("CREATE TABLE t (x INTEGER)")).stream();
    await stream.result({ type: "store_sql", sql_id: 7, sql: "SELECT x FROM t WHERE x > :least" });
    assert.deepEqual(await stream.result({ type: "describe", sql_id: 7 }), {
      params: [{ name: ":least" }],
      cols: [{ name: "x", decltype: "INTEGER" }],
      is_explain: false,
      is_readonly: true,
    });
    const execute = {
      type: "execute",
      stmt: { sql_id: 7, args: [{ type: "integer", value: "1" }] },
    };
    assert.deepEqual((await stream.result<StmtResult>(execute)).rows, []);
    await stream.result({ type: "close_sql", sql_id: 7 });
    assert.equal((await stream.request(execute)).type, "error");
  });

  it("says whether a stream is in a transaction, and rolls it back on closing", async () => {
    const database = await cluster.newDatabase("CREATE TABLE t (x)");
    const stream = database.stream();
    const answer = (is_autocommit: boolean) => ({
      type: "ok",
      response: { type: "get_autocommit", is_autocommit },
    });
    assert.deepEqual(await stream.request({ type: "get_autocommit" }), answer(true));
    await stream.run("BEGIN");
    await stream.run("INSERT INTO t VALUES (1)");
    assert.deepEqual(await stream.request({ type: "get_autocommit" }), answer(false));
    await stream.close();
    assert.equal(stream.baton, null);
    assert.deepEqual(await database.column("SELECT x FROM t"), []);
  });

  it("gives a cursor's entries as lines, and goes on with its stream", async () => {
    const database = await cluster.newDatabase();
    const steps = [
      step("CREATE TEMP TABLE t (x)"),
      step("VALUES (1), (2)"),
      step("SELECT nonsense"),
    ];
    const response = await fetch(`${database.url()}v3/cursor`, {
      method: "POST",
      headers: { authorization: `Bearer ${database.token}` },
      body: JSON.stringify({ baton: null, batch: { steps } }),
    });
    assert.equal(response.headers.get("flotilla-database-id"), database.id);
    const lines = (await response.text()).trimEnd().split("\n");
    const [head, ...entries] = lines.map(
      (line) => JSON.parse(line) as { baton?: string; type?: string },
    );
    assert.deepEqual(
      entries.map((entry) => entry.type),
      ["step_begin", "step_end", "step_begin", "row", "row", "step_end", "step_error"],
    );
    const stream = database.stream();
    stream.baton = head?.baton ?? null;
    assert.deepEqual(await stream.run("SELECT count(*) FROM t"), ["0"]);
  });

  it("takes each baton once, on any edge", async () => {
    const database = await cluster.newDatabase("CREATE TABLE t (x)");
    const [first, second] = [database.stream(0), database.stream(1)];
    await first.run("CREATE TEMP TABLE mine (x)");
    second.baton = first.baton;
    await second.run("SELECT * FROM mine");
    const insert = { type: "execute", stmt: { sql: "INSERT INTO t VALUES (1)" } };
    assertError(await first.post([insert]), 400);
    first.baton = "made-up";
    assertError(await first.post([insert]), 400, /baton/);
    assert.deepEqual(await database.column("SELECT x FROM t"), []);
  });

  it("names the fault in a bad request, and runs none of it", async () => {
    const database = await cluster.newDatabase("CREATE TABLE t (x)");
    const post = (body: unknown) =>
      call(`${database.url()}v2/pipeline`, { token: database.token, body });
    const insert = { type: "execute", stmt: { sql: "INSERT INTO t VALUES (1)" } };
    const tooBig = { type: "integer", value: "9223372036854775808" };
    assertError(await post('{"requests": ['), 400, /JSON/);
    assertError(await post({ requests: [insert, { type: "dance" }] }), 400, /dance/);
    assertError(
      await post({
        requests: [insert, { type: "execute", stmt: { sql: "SELECT ?", args: [tooBig] } }],
      }),
      400,
      /integer/,
    );
    await database.stream().failure("INSERT INTO t VALUES (1); INSERT INTO t VALUES (2)");
    assert.deepEqual(await database.column("SELECT x FROM t"), []);
    ok(await post("\uFEFF" + JSON.stringify({ requests: [insert, { type: "close" }] })));
    assert.deepEqual(await database.column("SELECT x FROM t"), [1]);
  });
});
