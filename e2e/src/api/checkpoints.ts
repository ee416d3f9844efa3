import assert from "node:assert/strict";
import { describe, it } from "node:test";
import type { Checkpoint } from "../generated/openapi.js";
import { Database, type Account, type Created } from "../support/account.js";
import { run } from "../support/command.js";
import { assertError, ok } from "../support/http.js";
import { runJob } from "../support/jobs.js";
import { eventually } from "../support/wait.js";
import { cluster } from "./cluster.js";

const NOTES = "CREATE TABLE notes (text); INSERT INTO notes VALUES ('first')";
const TEXTS = "SELECT text FROM notes";

function mark({ account, name }: Database, checkpoint: string, edge = 0) {
  return account.call(`/databases/${name}/checkpoints`, { body: { name: checkpoint } }, edge);
}

async function list({ account, name }: Database): Promise<Checkpoint[]> {
  const path = `/databases/${name}/checkpoints`;
  return ok(await account.call<{ checkpoints: Checkpoint[] }>(path)).checkpoints;
}

function restore({ account, name }: Database, body: object) {
  return account.call(`/databases/${name}/restore`, { body });
}

async function branch(account: Account, name: string, seed: object, group?: string) {
  const body = { name, group, token: true, seed: { type: "database", ...seed } };
  const { database, jwt = "" } = ok(await account.call<Created>("/databases", { body }));
  return new Database(account, name, database.DbId, jwt);
}

describe("a checkpoint", () => {
  it("is restored and branched after its history has gone, and billed from then on", async () => {
    const account = await cluster.newAccount();
    const patch = { method: "PATCH", body: { history_seconds: 1 } };
    ok(await cluster.admin(`/organizations/${account.slug}`, patch));
    const app = await account.create("app", NOTES);
    const { storage_bytes } = await account.assertUsage({ storage_bytes: 8192 });
    ok(await mark(app, "one", 1));
    await app.column("UPDATE notes SET text = 'second'");
    await eventually(async () => {
      assert.equal((await list(app))[0]?.storage_bytes, 4096);
    }, 60_000);
    await account.assertUsage({ storage_bytes: storage_bytes + 4096, history_bytes: 0 });

    const old = await branch(account, "old", { name: "app", checkpoint: "one" });
    assert.deepEqual([await old.column(TEXTS), await list(old)], [["first"], []]);
    ok(await mark(app, "two"));
    ok(await restore(app, { checkpoint: "one" }));
    assert.deepEqual(await app.column(TEXTS), ["first"]);
    ok(await restore(old, { source: "app", checkpoint: "two" }));
    assert.deepEqual(await old.column(TEXTS), ["second"]);
  });

  it("takes a migration back with the data", async () => {
    const app = await (await cluster.newAccount()).create("app", NOTES);
    ok(await mark(app, "before"));
    await runJob(app.account, { select: {}, sql: "DROP TABLE notes; PRAGMA user_version = 2" });
    ok(await restore(app, { checkpoint: "before" }));
    assert.deepEqual(await app.column("PRAGMA user_version"), [0]);
    assert.deepEqual(await app.column(TEXTS), ["first"]);
  });

  it("is refused with a bad or taken name, and goes with its database", async () => {
    const account = await cluster.newAccount();
    const app = await account.create("app");
    ok(await mark(app, "empty"));
    assertError(await mark(app, "empty"), 409);
    assertError(await mark(app, "Upper"), 400, /name/);
    assertError(await restore(app, { checkpoint: "none" }), 400, /no checkpoint named none/);
    assertError(await restore(app, { checkpoint: "" }), 400, /name/);
    const both = { checkpoint: "empty", timestamp: new Date().toISOString() };
    assertError(await restore(app, both), 400, /not both/);
    await app.client().executeMultiple(NOTES);
    ok(await restore(app, { checkpoint: "empty" }));
    assert.deepEqual(await app.column("SELECT name FROM sqlite_schema"), []);

    ok(await account.tryDelete("app"));
    assertError(await mark(app, "late"), 404);
    assert.deepEqual(await list(await account.create("app")), []);
  });

  it("is made, used and deleted from the command line", async () => {
    const app = await (await cluster.newAccount()).create("app", NOTES);
    const db = async (...args: string[]) => {
      const env = { FLOTILLA_URL: cluster.edge(0), FLOTILLA_TOKEN: app.account.token };
      const { status, stdout, stderr } = await run(["db", ...args], { env });
      assert.equal(status, 0, stderr);
      return stdout;
    };
    await db("checkpoint", "create", "app", "safe");
    await app.column("DROP TABLE notes");
    await db("create", "bare", "--from", "app", "--checkpoint", "safe", "--schema-only");
    await db("restore", "app", "--checkpoint", "safe");
    assert.deepEqual(await app.column(TEXTS), ["first"]);
    assert.match(await db("checkpoint", "list", "app"), /\nsafe /);
    await db("checkpoint", "delete", "app", "safe", "--yes");
    assert.deepEqual(await list(app), []);
  });
});

describe("a seed with schema_only", () => {
  const SCHEMA =
    "SELECT sql FROM sqlite_schema WHERE name != 'sqlite_stat1' AND name != 'sqlite_stat4' ORDER BY name, type";
  const APP = `
    CREATE TABLE users (id INTEGER PRIMARY KEY AUTOINCREMENT, email TEXT UNIQUE, e F32_BLOB(2));
    CREATE INDEX near ON users (libsql_vector_idx(e));
    CREATE TABLE articles (id INTEGER PRIMARY KEY, text);
    CREATE TABLE "odd ""name" (k PRIMARY KEY, v AS (upper(k)) STORED) WITHOUT ROWID;
    CREATE VIRTUAL TABLE search USING fts5 (text, content = articles, content_rowid = id);
    CREATE VIRTUAL TABLE posts USING fts5 (text);
    CREATE VIRTUAL TABLE boxes USING rtree (id, low, high);
    CREATE TABLE old_content (text);
    CREATE VIRTUAL TABLE old USING fts5 (text, content = old_content);
    CREATE VIEW emails AS SELECT email FROM users;
    CREATE TRIGGER users AFTER INSERT ON users BEGIN INSERT INTO posts VALUES (new.email); END;
    INSERT INTO posts (posts, rank) VALUES ('rank', 'bm25(7)');
    INSERT INTO users (email, e) VALUES ('secret', vector('[1,2]'));
    INSERT INTO articles VALUES (1, 'secret');
    INSERT INTO search (search) VALUES ('rebuild');
    INSERT INTO boxes VALUES (1, 2, 3);
    PRAGMA user_version = 7;
    VACUUM;
    ANALYZE`;

  for (const location of ["", "site-1", "site-2"]) {
    it(`has every definition and no byte of a row, in the location "${location}"`, async () => {
      const account = await cluster.newAccount();
      const app = await account.create("app", APP);
      ok(await account.call("/groups", { body: { name: "previews", location } }));
      const bare = await branch(account, "bare", { name: "app", schema_only: true }, "previews");

      assert.deepEqual(await bare.column(SCHEMA), await app.column(SCHEMA));
      assert.deepEqual(await bare.column("PRAGMA user_version"), [7]);
      assert.deepEqual(await bare.column("SELECT v FROM posts_config WHERE k = 'rank'"), [
        "bm25(7)",
      ]);
      const headers = { authorization: `Bearer ${bare.token}` };
      assert.doesNotMatch(await (await fetch(`${bare.url()}export`, { headers })).text(), /secret/);
      const insert = "INSERT INTO users (email, e) VALUES ('new', vector('[1,0]')) RETURNING id";
      assert.deepEqual(await bare.column(insert), [1]);
      assert.deepEqual(await bare.column("SELECT text FROM posts('new')"), ["new"]);
      assert.deepEqual(
        await bare.column("SELECT id FROM vector_top_k('near', vector('[1,1]'), 5)"),
        [1],
      );
      assert.deepEqual(await bare.column("SELECT count(*) FROM boxes"), [0]);
      assert.deepEqual(await bare.column("PRAGMA integrity_check"), ["ok"]);
    });
  }

  it("is never mistaken for a whole branch of the same commit, however many there are", async () => {
    const account = await cluster.newAccount();
    await account.create("app", NOTES);
    for (let i = 0; i < 40; i++) {
      const schema_only = i % 2 === 0;
      const copy = await branch(account, `copy-${i}`, { name: "app", schema_only });
      assert.deepEqual(await copy.column(TEXTS), schema_only ? [] : ["first"]);
    }
  });

  it("of an empty database is empty", async () => {
    const account = await cluster.newAccount();
    await account.create("app");
    const bare = await branch(account, "bare", { name: "app", schema_only: true });
    assert.deepEqual(await bare.column("SELECT name FROM sqlite_schema"), []);
  });
});
