import assert from "node:assert/strict";
import { describe, it } from "node:test";
import type { Usage } from "../support/account.js";
import { flotilla } from "../support/cluster.js";
import { assertError, ok } from "../support/http.js";
import { cluster } from "./cluster.js";

const HOUR_MS = 3_600_000;

interface Listed {
  usage: Usage;
  databases: { name: string; deleted: boolean; usage: Usage }[];
  next_cursor: string | null;
}

function iso(millis: number): string {
  return new Date(millis).toISOString();
}

describe("usage by period", () => {
  it("has the writes of its hours, a deleted database's too, and no others", async () => {
    const start = Date.now();
    const { account } = await cluster.newDatabase("CREATE TABLE t (a); INSERT INTO t VALUES (1)");
    await account.create("gone", "CREATE TABLE t (a)");
    ok(await account.tryDelete("gone"));
    const total = await account.assertUsage({ writes: 3, databases: 1 });
    const end = Date.now();
    const period = async (query: string) =>
      ok(await account.call<{ organization: { usage: Usage; from: string } }>(`/usage?${query}`))
        .organization;

    const now = await period(`from=${iso(start)}&to=${iso(end)}`);
    assert.deepEqual([now.usage.writes, now.usage.storage_bytes], [3, total.storage_bytes]);
    assert.equal(Date.parse(now.from), start - (start % HOUR_MS));
    const before = (await period(`from=2020-01-01T00:00:00+02:00&to=${now.from}`)).usage;
    assert.deepEqual([before.writes, before.databases], [0, 0]);
    const after = (await period(`from=${iso(end + HOUR_MS)}`)).usage;
    assert.deepEqual([after.writes, after.databases], [0, 1]);

    const args = ["--dir", cluster.dir, "--org", account.slug];
    assert.match(await flotilla("usage", "--to", now.from, ...args), /Writes +0\n/);
  });

  it("is broken down by group and by database, deleted ones included", async () => {
    const from = iso(Date.now() - HOUR_MS);
    const { account } = await cluster.newDatabase("CREATE TABLE t (a); INSERT INTO t VALUES (1)");
    await account.create("gone", "CREATE TABLE a (a); CREATE TABLE b (b); CREATE TABLE c (c)");
    ok(await account.tryDelete("gone"));
    await account.create("idle");
    await account.assertUsage({ writes: 5, databases: 2 });
    const list = async (query: string) =>
      ok(await account.call<Listed>(`/usage/databases?from=${from}&${query}`));

    const top = await list("order=writes&limit=2");
    assert.deepEqual(
      top.databases.map((it) => [it.name, it.deleted, it.usage.writes]),
      [
        ["gone", true, 3],
        ["app", false, 2],
      ],
    );
    assert.deepEqual([top.usage.writes, top.usage.databases], [5, 2]);
    const rest = await list(`cursor=${String((await list("limit=2")).next_cursor)}`);
    assert.deepEqual([rest.databases.map((it) => it.name), rest.next_cursor], [["idle"], null]);
    assert.deepEqual((await list("group=other")).databases, []);

    const gone = await account.api().databases.usage("gone", { from: new Date(from) });
    assert.equal(gone.usage.rows_written, 0);
    const args = ["--dir", cluster.dir, "--org", account.slug, "--from", from];
    assert.match(await flotilla("usage", "gone", ...args), /Writes +3\n/);
    assert.match(await flotilla("usage", "--group", "default", ...args), /Writes +5\n/);
    assert.match(await flotilla("usage", "--top", "writes", ...args), /\ngone \(deleted\) /);
    assertError(await account.call(`/databases/never/usage?from=${from}`), 404, /never/);
    assertError(await account.call("/groups/never/usage"), 404, /never/);
  });

  it("is refused if it is no period", async () => {
    const { account } = await cluster.newDatabase();
    assertError(await account.call("/usage?from=yesterday"), 400, /from must be a time/);
    assertError(await account.call(`/usage?from=${iso(9)}&to=${iso(1)}`), 400, /after/);
    assertError(await account.call("/usage/databases?order=size"), 400, /order must be/);
  });
});

describe("the slowest statements", () => {
  it("are listed without their data", async () => {
    const count = "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 1000000)";
    const { account } = await cluster.newDatabase(
      `CREATE TABLE t (a); ${count} INSERT INTO t SELECT max(i) || 'secret' FROM n`,
    );
    await account.assertUsage({ writes: 2 });

    const listed = await flotilla(
      "usage",
      "--slowest",
      "--dir",
      cluster.dir,
      "--org",
      account.slug,
    );
    assert.match(listed, / app +WITH .* LIMIT \?\) INSERT INTO t SELECT max\(i\) \|\| \? FROM n/);
    assert.doesNotMatch(listed, /secret/);

    ok(await account.tryDelete("app"));
    await account.create("app");
    assert.deepEqual(ok(await account.call("/usage/statements?database=app")), { statements: [] });
  });

  it("count no attempt that the host has thrown away", async () => {
    const count = "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 200000)";
    const database = await cluster.newDatabase(
      `CREATE TABLE t AS ${count} SELECT i, randomblob(100) FROM n`,
    );
    const sum = "SELECT sum(i) FROM t";
    for (let read = 0; read < 60; read++) {
      await database.column(sum);
    }

    const { statements } = ok(
      await database.account.call<{ statements: { sql: string; runs: number }[] }>(
        "/usage/statements",
      ),
    );
    const runs = statements.find(({ sql }) => sql === sum)?.runs ?? 0;
    assert.ok(runs > 0 && runs <= 60, `${runs} runs`);
  });
});
