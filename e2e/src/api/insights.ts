import assert from "node:assert/strict";
import { describe, it } from "node:test";
import type { Insight } from "../generated/openapi.js";
import type { Database } from "../support/account.js";
import { flotilla } from "../support/cluster.js";
import { assertError, call, ok } from "../support/http.js";
import { times } from "../support/wait.js";
import { cluster } from "./cluster.js";

const SETUP =
  "CREATE TABLE t AS WITH n(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM n LIMIT 500) SELECT x FROM n";

function ask(database: Database, query = "") {
  const url = `${database.url(1)}insights${query}`;
  return call<{ statements: Insight[] }>(url, { token: database.token });
}

async function find(database: Database, sql: string): Promise<Insight | undefined> {
  return ok(await ask(database)).statements.find((each) => each.sql === sql);
}

describe("a database's insights", () => {
  it("count every run, hide the literals and show today's plan", async () => {
    const database = await cluster.newDatabase(SETUP);
    await times(300, (i) =>
      database.column(`SELECT 'secret' FROM t WHERE x = ${String(i)}`, i % 3),
    );
    const { statements } = ok(await ask(database, "?order=runs&limit=1"));
    assert.equal(statements.length, 1);
    const [top] = statements;
    assert.ok(top);
    assert.deepEqual(
      [top.sql, top.runs, top.errors, top.plan],
      ["SELECT ? FROM t WHERE x = ?", 300, 0, "SCAN t"],
    );
    assert.ok(top.rows_read >= 300 * 499 && top.total_ms > top.max_ms);

    await database.column("CREATE INDEX by_x ON t (x)");
    assert.match((await find(database, top.sql))?.plan ?? "", /INDEX by_x/);
    assert.doesNotMatch(JSON.stringify(ok(await ask(database))), /EXPLAIN|secret/);
    const target = ["--dir", cluster.dir, "--org", database.account.slug];
    assert.match(await flotilla("db", "insights", "app", ...target), /300 .*WHERE x = \?\n.*by_x/);
  });

  it("count errors, and a request that starts again on a worker once", async () => {
    const database = await cluster.newDatabase(SETUP);
    await database.column("SELECT 1");
    await database
      .client()
      .batch(["INSERT INTO t VALUES (1), (2)", "SELECT count(*) FROM t a, t b WHERE a.x < b.x"]);
    await assert.rejects(database.column("SELECT absent FROM t WHERE x = 'secret'"));
    await assert.rejects(database.column("SELECT json('{')"));

    const insert = await find(database, "INSERT INTO t VALUES (?), (?)");
    assert.deepEqual([insert?.runs, insert?.rows_written], [1, 2]);
    for (const sql of ["SELECT absent FROM t WHERE x = ?", "SELECT json(?)"]) {
      const failed = await find(database, sql);
      assert.deepEqual([failed?.runs, failed?.errors], [1, 1]);
    }
  });

  it("are only for the database's own tokens", async () => {
    const database = await cluster.newDatabase(SETUP);
    const { account } = database;
    const other = await account.create("other");
    const body = { fine_grained_permissions: [{ t: ["t"], a: ["data_read"] }] };
    const { jwt } = ok(
      await account.call<{ jwt: string }>("/databases/app/auth/tokens", { method: "POST", body }),
    );

    ok(await ask(database.withToken(await account.groupToken())));
    assert.deepEqual(ok(await ask(other)).statements, []);
    for (const token of [other.token, account.token, jwt]) {
      assertError(await ask(database.withToken(token)), 403);
    }
    assertError(await ask(database, "?order=name"), 400, /order must be/);
    await account.api().databases.rotateTokens("app");
    assertError(await ask(database), 401);
  });
});
