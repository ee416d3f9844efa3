import assert from "node:assert/strict";
import { describe, it } from "node:test";
import type { Account } from "../support/account.js";
import { flotilla } from "../support/cluster.js";
import { assertError, ok } from "../support/http.js";
import { eventually } from "../support/wait.js";
import { cluster } from "./cluster.js";

async function branch(account: Account, name: string, source: string, expiration?: string) {
  const body = { name, seed: { type: "database", name: source }, expiration };
  ok(await account.call("/databases", { body }));
}

async function names(account: Account, path: string, edge = 0): Promise<string[]> {
  const list = ok(await account.call<{ databases: { Name: string }[] }>(path, {}, edge));
  return list.databases.map((it) => it.Name);
}

describe("a database's branches", () => {
  it("are listed at once on every edge, apart from those of another of its name", async () => {
    const account = await cluster.newAccount();
    const first = await account.create("app");
    await branch(account, "old", "app");
    ok(await account.tryDelete("app"));
    await account.create("app");
    await branch(account, "one", "app");
    await branch(account, "two", "app");
    await branch(account, "grandchild", "one");

    assert.deepEqual(await names(account, "/databases/app/branches", 1), ["one", "two"]);
    assert.deepEqual(await names(account, "/databases/app/branches?limit=1&cursor=one"), ["two"]);
    assert.deepEqual(await names(account, `/databases?parent=${first.id}`, 2), ["old"]);
    assertError(await account.call("/databases?parent=app"), 400, /DbId/);
    assertError(await account.call("/databases/none/branches"), 404);
  });

  it("are deleted when they expire, unless that is put off", async () => {
    const account = await cluster.newAccount();
    const db = (...args: string[]) =>
      flotilla("db", ...args, "--dir", cluster.dir, "--org", account.slug);
    await account.create("app");
    await db("create", "week", "--from", "app", "--expiration", "7d");
    await branch(account, "kept", "app", "3s");
    const never = { method: "PATCH", body: { expiration: "never" } };
    ok(await account.call("/databases/kept/configuration", never));
    const asked = performance.now();
    await branch(account, "brief", "app", "3s");

    await eventually(async () => {
      assert.deepEqual(await account.names(1), ["app", "kept", "week"]);
    });
    assert.ok(performance.now() - asked >= 3_000, "it expired early");
    assert.match(await db("branches", "app"), /\nkept .* never\nweek .*Z +\d{4}-.*Z/);
    assertError(await account.call("/databases", { body: { name: "a", expiration: "0s" } }), 400);
  });
});
