import assert from "node:assert/strict";
import { describe, it } from "node:test";
import { Database, type Created } from "../support/account.js";
import { assertError, ok, type Reply } from "../support/http.js";
import { eventually, sleep, times } from "../support/wait.js";
import { cluster } from "./cluster.js";

const SEEDED = "CREATE TABLE t (x); INSERT INTO t VALUES ('first')";
const ROWS = "SELECT x FROM t";

interface Options {
  timestamp?: string;
  key?: string;
  edge?: number;
}

function tryBranch(source: Database, name: string, options: Options = {}): Promise<Reply<Created>> {
  const seed = { type: "database", name: source.name, timestamp: options.timestamp };
  const headers: Record<string, string> = options.key ? { "Idempotency-Key": options.key } : {};
  return source.account.call(
    "/databases",
    { body: { name, seed, token: true }, headers },
    options.edge,
  );
}

async function branch(source: Database, name: string, options: Options = {}): Promise<Database> {
  const { database, jwt = "" } = ok(await tryBranch(source, name, options));
  return new Database(source.account, name, database.DbId, jwt);
}

describe("a branch", () => {
  it("starts as its source, goes its own way, and outlives it", async () => {
    const source = await cluster.newDatabase(SEEDED);
    const { databases } = source.account.api(1);
    await databases.create("preview", {
      group: "default",
      seed: { type: "database", name: "app" },
    });
    const preview = new Database(source.account, "preview", "", await source.account.groupToken());
    await source.column("INSERT INTO t VALUES ('source')");
    await preview.column("INSERT INTO t VALUES ('preview')");
    assert.deepEqual(await source.column(ROWS), ["first", "source"]);
    const second = await branch(preview, "second");
    await databases.delete("app");
    await databases.delete("preview");
    assert.deepEqual(await second.column(ROWS, 2), ["first", "preview"]);
    const shown = await source.account.call<{ database: { parent: { name: string } } }>(
      "/databases/second",
    );
    assert.equal(ok(shown).database.parent.name, "preview");
  });

  it("can start from a time in the past, but not from before its source", async () => {
    const source = await cluster.newDatabase(SEEDED);
    await sleep(20);
    const timestamp = new Date().toISOString();
    await sleep(20);
    await source.column("DROP TABLE t");
    assert.deepEqual(await (await branch(source, "restored", { timestamp })).column(ROWS), [
      "first",
    ]);
    assertError(await tryBranch(source, "ancient", { timestamp: "2001-01-01T00:00:00Z" }), 400);
  });

  it("gives its first answer to a repeat, even once the source is gone", async () => {
    const source = await cluster.newDatabase(SEEDED);
    const first = ok(await tryBranch(source, "preview", { key: "k" }));
    ok(await source.account.tryDelete("app"));
    assert.deepEqual(ok(await tryBranch(source, "preview", { key: "k" })), first);
    assertError(await tryBranch(source, "other", { key: "other" }), 404, /app/);
  });

  it("of a template moves to its creator's site, and still sees the template's changes", async () => {
    const template = await cluster.newDatabase(SEEDED);
    const home = (await cluster.locate(template)).shard;
    await times(16, (index) => branch(template, `early-${index}`, { edge: 1 }));
    let made = 0;
    const moved = await eventually(async () => {
      const database = await branch(template, `late-${++made}`, { edge: 1 });
      assert.notEqual((await cluster.locate(database)).shard, home);
      return database;
    });
    await template.column("INSERT INTO t VALUES ('second')");
    assert.deepEqual(await moved.column(ROWS), ["first"]);
    assert.deepEqual(await (await branch(template, "last", { edge: 1 })).column(ROWS), [
      "first",
      "second",
    ]);
  });
});

describe("a branch that names no group", () => {
  it("joins its source's group only if that is pinned, also from a template", async () => {
    const account = await cluster.newAccount();
    const create = async (body: object) =>
      ok(await account.call<{ database: { group: string } }>("/databases", { body })).database
        .group;
    const branch = (name: string, source: string, group?: string) =>
      create({ name, group, seed: { type: "database", name: source } });
    ok(await account.call("/groups", { body: { name: "pinned", location: "site-2" } }));
    ok(await account.call("/groups", { body: { name: "loose" } }));
    await create({ name: "patients", group: "pinned" });
    await create({ name: "menu", group: "loose" });

    assert.equal(await branch("menu-copy", "menu"), "default");
    assert.equal(await branch("asked-to-leave", "patients", "default"), "default");
    const { shards } = ok(
      await cluster.admin<{ shards: { shard: number; home_site: string }[] }>("/status"),
    );
    for (let i = 0; i < 24; i++) {
      const name = `preview-${i}`;
      assert.equal(await branch(name, "patients"), "pinned");
      const { shard } = await cluster.locate(new Database(account, name, "", ""));
      assert.equal(shards.find((each) => each.shard === shard)?.home_site, "site-2");
    }
    assert.equal(await branch("grandchild", "preview-0"), "pinned");
  });
});

describe("a branch into a pinned group", () => {
  it("is born at the group's site, also from a large source that is being written to", async () => {
    const source = await cluster.newDatabase(`${SEEDED}; CREATE TABLE files (data)`);
    const { account } = source;
    ok(await account.call("/groups", { body: { name: "pinned", location: "site-2" } }));
    const create = (name: string) =>
      account.call<Created>("/databases", {
        body: { name, group: "pinned", seed: { type: "database", name: "app" }, token: true },
        headers: { "Idempotency-Key": name },
      });

    for (const [name, megabytes] of [
      ["small", 0],
      ["large", 60],
    ] as const) {
      for (let filled = 0; filled < megabytes; filled += 5) {
        await source.column("INSERT INTO files VALUES (randomblob(5000000))");
      }
      const { database, jwt = "" } = await eventually(async () => {
        await source.column("UPDATE t SET x = ?", 0, [name]);
        await source.column("INSERT INTO files VALUES (1)");
        return ok(await create(name));
      });

      const made = new Database(account, name, database.DbId, jwt);
      const { shard } = await cluster.locate(made);
      const { shards } = ok(
        await cluster.admin<{ shards: { shard: number; home_site: string }[] }>("/status"),
      );
      assert.equal(shards.find((each) => each.shard === shard)?.home_site, "site-2");
      assert.deepEqual(await made.column(ROWS), [name]);
    }
  });
});

describe("a restore in place", () => {
  const restore = (database: Database, body: object): Promise<Reply> =>
    database.account.call(`/databases/${database.name}/restore`, { body }, 1);
  const moment = async (): Promise<string> => {
    await sleep(20);
    const timestamp = new Date().toISOString();
    await sleep(20);
    return timestamp;
  };

  it("undoes a migration, publishes a preview, and is itself undone, under one token", async () => {
    const app = await cluster.newDatabase(SEEDED);
    const preview = await branch(app, "preview");
    await preview.column("INSERT INTO t VALUES ('preview')");
    const beforeDrop = await moment();
    await app.column("DROP TABLE t");

    ok(await restore(app, { timestamp: beforeDrop }));
    assert.deepEqual(await app.column(ROWS, 2), ["first"]);
    await app.column("INSERT INTO t VALUES ('live')");
    const beforePublishing = await moment();
    ok(await restore(app, { source: "preview" }));
    assert.deepEqual(await app.column(ROWS), ["first", "preview"]);
    ok(await restore(app, { timestamp: beforePublishing }));
    assert.deepEqual(await app.column(ROWS), ["first", "live"]);
  });

  it("changes nothing when it is refused", async () => {
    const app = await cluster.newDatabase(SEEDED);
    assertError(await restore(app, {}), 400);
    assertError(await restore(app, { time: await moment() }), 400);
    assertError(await restore(app, { timestamp: "2001-01-01T00:00:00Z" }), 400);
    assertError(await restore(app, { source: "absent" }), 404);
    assert.deepEqual(await app.column(ROWS), ["first"]);
  });
});
