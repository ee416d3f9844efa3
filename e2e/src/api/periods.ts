import assert from "node:assert/strict";
import { describe, it } from "node:test";
import type { Usage } from "../support/account.js";
import { flotilla } from "../support/cluster.js";
import { assertError, ok } from "../support/http.js";
import { cluster } from "./cluster.js";

const HOUR_MS = 3_600_000;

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

  it("is refused if it is no period, or is a database's", async () => {
    const { account } = await cluster.newDatabase();
    assertError(await account.call("/usage?from=yesterday"), 400, /from must be a time/);
    assertError(await account.call(`/usage?from=${iso(9)}&to=${iso(1)}`), 400, /after/);
    await assert.rejects(account.api().databases.usage("app", { from: new Date() }), /"from"/);
  });
});
