import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { describe, it } from "node:test";
import { Database } from "./support/account.js";
import { Cluster, flotilla } from "./support/cluster.js";
import { assertError, ok } from "./support/http.js";
import { configure, minted, moveElsewhere, restorePoint } from "./support/reshape.js";
import { openReplica } from "./support/turso-replica.js";
import { eventually } from "./support/wait.js";

const SETUP =
  "CREATE TABLE notes (id INTEGER PRIMARY KEY, body); INSERT INTO notes VALUES (1, 'a')";
const UNIQUE = `${SETUP}; CREATE UNIQUE INDEX once ON notes (body)`;
const SEARCH = "create virtual table f using fts5(a); CREATE VIRTUAL TABLE r USING rtree(id, a, b)";
const FILL = "CREATE TRIGGER fill AFTER INSERT ON notes BEGIN INSERT INTO f VALUES (NEW.body); END";
const BODIES = "SELECT body FROM notes ORDER BY id";
const REFUSED = /its owner can set accept_pushes/;
const add = (body: string) => `INSERT INTO notes (body) VALUES ('${body}')`;

/** An organization's setting takes effect within this time. */
const SETTING_LAG_MS = 5_000;

const cluster = await Cluster.start("pushes");

async function accepting(script: string): Promise<Database> {
  const database = await cluster.newDatabase(script);
  await configure(database, { accept_pushes: true });
  return database;
}

describe("accept_pushes", () => {
  it("is off at first, and a refused change waits in its replica through a pull", async () => {
    const database = await cluster.newDatabase(SETUP);
    const replica = await openReplica(database);
    await assert.rejects(replica.push(), REFUSED);
    await assert.rejects(replica.write("INSERT INTO notes VALUES (7, 'c')"), REFUSED);
    await database.column(add("b"));
    await replica.pull();
    assert.deepEqual(await replica.column(BODIES), ["a", "b", "c"]);
    assert.deepEqual(await database.column(BODIES), ["a", "b"]);

    await configure(database, { accept_pushes: true });
    await replica.push();
    await configure(database, { accept_pushes: false });
    await assert.rejects(replica.write(add("d")), REFUSED);
    assert.deepEqual(await database.column(BODIES), ["a", "b", "c"]);
  });

  it("is judged again when the push itself comes", async () => {
    const database = await accepting(SETUP);
    const replica = await openReplica(database, {
      fetch: async (url, request) => {
        const answer = await fetch(url, request);
        if ((url as string).endsWith("pipeline")) {
          await configure(database, { accept_pushes: false });
        }
        return answer;
      },
    });
    await assert.rejects(replica.write(add("b")), REFUSED);
    assert.deepEqual(await database.column(BODIES), ["a"]);
  });

  it("can be set for a whole organization, and for no other", async () => {
    const [database, others] = [await cluster.newDatabase(SETUP), await cluster.newDatabase(SETUP)];
    const { account } = database;
    const set = (body: object) => account.call("", { method: "PATCH", body });
    assertError(await set({}), 400, /accept_pushes/);
    assertError(await set({ accept_pushes: true, suspended: false }), 400, /suspended/);
    ok(await set({ accept_pushes: true }));
    const replica = await openReplica(database);
    await replica.exec(add("b"));
    await eventually(() => replica.push(), SETTING_LAG_MS);
    assert.deepEqual(await database.column(BODIES), ["a", "b"]);
    await assert.rejects((await openReplica(others)).push(), REFUSED);

    const target = ["--dir", cluster.dir, "--org", account.slug];
    const shown = await flotilla("org", "config", "--no-accept-pushes", ...target);
    assert.match(shown, /Accept pushes +false/);
    await eventually(() => assert.rejects(replica.push(), REFUSED), SETTING_LAG_MS);
  });

  it("leaves an organization's other settings as they are", async () => {
    const account = await cluster.newAccount(5_000_000);
    const { organization } = ok(
      await account.call<{ organization: object }>("", {
        method: "PATCH",
        body: { accept_pushes: true },
      }),
    );
    const expected = { ...organization, accept_pushes: true, storage_limit_bytes: 5_000_000 };
    assert.deepEqual(organization, expected);
  });

  it("can be set at a create, outlasts a move and a restore, and passes to no branch", async () => {
    const account = await cluster.newAccount();
    const run = (...args: string[]) =>
      flotilla("db", ...args, "--dir", cluster.dir, "--org", account.slug);
    const named = (name: string) => minted(new Database(account, name, "", ""), "");
    await run("create", "app", "--accept-pushes");
    const database = await named("app");
    const replica = await openReplica(database);
    await replica.write(SETUP);
    const restore = await restorePoint(database);
    await moveElsewhere(database);
    await restore();
    await replica.write(add("b"));
    assert.deepEqual(await database.column(BODIES), ["a", "b"]);

    await run("create", "branch", "--from", "app");
    const ofBranch = await openReplica(await named("branch"));
    await assert.rejects(ofBranch.push(), REFUSED);
    assert.match(await run("config", "branch", "--accept-pushes"), /Accept pushes +true/);
    await ofBranch.push();
  });

  it("lets no read-only token and no token for tables push", async () => {
    const database = await accepting(SETUP);
    const first = await openReplica(database);
    await first.exec(add("b"));
    await first.close();
    const rules = { fine_grained_permissions: [{ t: ["notes"], a: ["data_read", "data_add"] }] };
    for (const [limited, error] of [
      [await minted(database, "?authorization=read-only"), /may only read/],
      [await minted(database, "", rules), /token for tables/],
    ] as const) {
      const replica = await openReplica(limited, { path: first.path });
      await assert.rejects(replica.push(), error);
      await replica.close();
    }
    assert.deepEqual(await database.column(BODIES), ["a"]);
  });

  it("is not needed for writes that the client runs on the server", async () => {
    const database = await cluster.newDatabase(SETUP);
    const replica = await openReplica(database, { remoteWritesExperimental: true });
    await replica.exec(add("b"));
    assert.deepEqual(await database.column(BODIES), ["a", "b"]);
    assert.deepEqual(await replica.column(BODIES), ["a", "b"]);
  });
});

describe("a push", () => {
  it("keeps nothing if one row fails, and loses nothing in the replica", async () => {
    const database = await accepting(SETUP);
    const replica = await openReplica(database);
    const swap = "INSERT INTO notes VALUES (2, zeroblob(9000000)); DELETE FROM notes WHERE id = 1";
    await assert.rejects(replica.write(swap), /nothing was kept/);
    await database.column("INSERT INTO notes VALUES (3, 'c')");
    await replica.pull();
    assert.deepEqual(await database.column(BODIES), ["a", "c"]);
    assert.deepEqual(await replica.column("SELECT id FROM notes"), [2, 3]);
  });

  it("is applied once if its request is sent twice", async () => {
    const database = await accepting("CREATE TABLE log (body)");
    const replica = await openReplica(database, {
      fetch: async (url, request) => {
        await (await fetch(url, request)).arrayBuffer();
        return fetch(url, request);
      },
    });
    await replica.write("INSERT INTO log VALUES ('a')");
    assert.deepEqual(await database.column("SELECT body FROM log"), ["a"]);
  });

  for (const [name, hadPushed] of [
    ["first", false],
    ["later", true],
  ] as const) {
    it(`is not sent again after a restore has undone a ${name} one`, async () => {
      const database = await accepting(SETUP);
      const replica = await openReplica(database);
      if (hadPushed) await replica.write("UPDATE notes SET body = 'a'");
      const restore = await restorePoint(database);
      await replica.write("DELETE FROM notes WHERE id = 1");
      await database.column(
        "INSERT INTO turso_sync_last_change_id SELECT 'it''s ' || value, 1, 2 FROM generate_series(1, 50000)",
      );
      await restore();
      await replica.write("INSERT INTO notes VALUES (2, 'b')");
      await replica.pull();
      assert.deepEqual(await replica.column(BODIES), ["a", "b"]);
      await replica.write(add("c"));
      assert.deepEqual(await database.column(BODIES), ["a", "b", "c"]);
      assert.deepEqual(await database.column("PRAGMA integrity_check"), ["ok"]);
    });
  }

  it("has a trigger's rows written once if its transform leaves them out", async () => {
    const database = await accepting(
      `${SETUP}; CREATE TABLE log (body);
       CREATE TRIGGER logs AFTER INSERT ON notes BEGIN INSERT INTO log VALUES (new.body); END`,
    );
    const replica = await openReplica(database, {
      transform: ({ tableName }) => (tableName === "log" ? { operation: "skip" } : null),
    });
    await replica.exec("INSERT INTO notes (body) VALUES ('b'), ('c'), ('d')");
    await database.column("UPDATE notes SET body = 'z'");
    await replica.pull();
    await replica.push();
    assert.deepEqual(await database.column("SELECT body FROM log"), ["b", "c", "d"]);
  });

  it("gets past a conflict that its transform leaves out, and pulls again", async () => {
    const database = await accepting(UNIQUE);
    let skipped = 0;
    const replica = await openReplica(database, {
      transform: ({ id }) => (id === skipped ? { operation: "skip" } : null),
    });
    await replica.exec("INSERT INTO notes VALUES (7, 'b'), (8, 'c')");
    await database.column(add("b"));
    await assert.rejects(replica.push(), /UNIQUE/);
    skipped = 7;
    await replica.push();
    assert.equal(await replica.pull(), true);
    assert.deepEqual(await database.column(BODIES), ["a", "b", "c"]);
  });

  for (const pushesFirst of [true, false]) {
    it(`gets past a conflict that a pull ${pushesFirst ? "after" : "before"} it has met`, async () => {
      const database = await accepting(UNIQUE);
      const replica = await openReplica(database);
      await replica.exec("INSERT INTO notes VALUES (7, 'b'), (8, 'c')");
      await database.column(add("b"));
      if (pushesFirst) await assert.rejects(replica.push(), /UNIQUE/);
      await assert.rejects(replica.pull(), /UNIQUE/);
      assert.deepEqual(await replica.column(BODIES), ["a", "b", "c"]);
      assert.deepEqual(await database.column("SELECT name FROM sqlite_schema"), ["notes", "once"]);
      await replica.write("DELETE FROM notes WHERE id = 7");
      await replica.pull();
      assert.deepEqual(await replica.column(BODIES), ["a", "b", "c"]);
      assert.deepEqual(await replica.column("PRAGMA integrity_check"), ["ok"]);
    });
  }

  for (const [key, more, error] of [
    ["TEXT PRIMARY KEY", "ALTER TABLE t RENAME TO u", /renamed/],
    ["INTEGER PRIMARY KEY DESC", "", /not its rowid/],
  ] as const) {
    it(`is refused if it names a row with a ${key} by its rowid`, async () => {
      const database = await accepting(`CREATE TABLE t (id ${key}); INSERT INTO t VALUES (2), (1)`);
      const replica = await openReplica(database);
      await assert.rejects(replica.write(`DELETE FROM t WHERE id = '2'; ${more}`), error);
      assert.deepEqual(await database.column("SELECT count(*) FROM t"), [2]);
    });
  }

  it("is split between transactions by pushOperationsThreshold", async () => {
    const database = await accepting(UNIQUE);
    const replica = await openReplica(database, { pushOperationsThreshold: 1 });
    await replica.exec("INSERT INTO notes VALUES (7, 'c'); INSERT INTO notes VALUES (8, 'b')");
    await database.column(add("b"));
    await assert.rejects(replica.push(), /UNIQUE/);
    assert.deepEqual(await database.column(BODIES), ["a", "b", "c"]);
  });

  it("runs the statement that its transform puts in place of a change", async () => {
    const database = await accepting(SETUP);
    const replica = await openReplica(database, {
      transform: () => ({ operation: "rewrite", stmt: { sql: add("mine"), values: [] } }),
    });
    await database.column(add("theirs"));
    await replica.write(add("mine"));
    assert.deepEqual(await database.column(BODIES), ["a", "theirs", "mine"]);
  });

  it("drops no table for a rebuild whose rename the client leaves out", async () => {
    const database = await accepting(SETUP);
    const rebuild = `CREATE TABLE next (id INTEGER PRIMARY KEY, body NOT NULL);
      INSERT INTO next SELECT * FROM notes; DROP TABLE notes; ALTER TABLE next RENAME TO notes`;
    await assert.rejects((await openReplica(database)).write(rebuild), /renamed/);
    assert.deepEqual(await database.column(BODIES), ["a"]);
  });
});

describe("a replica", () => {
  it("gets no trigger or view of ours, which version 0.4 of the client could not open", async () => {
    const replica = await openReplica(await cluster.newDatabase(SETUP));
    const added = "SELECT name FROM sqlite_schema WHERE type IN ('trigger', 'view')";
    assert.deepEqual(await replica.column(added), []);
  });

  it("pulls and pushes beside virtual tables, which the server fills", async () => {
    const database = await accepting(`${SEARCH}; ${SETUP}; ${FILL}`);
    const replica = await openReplica(database);
    await replica.write(add("b"));
    await database.column(add("c"));
    await replica.pull();
    assert.deepEqual(await replica.column(BODIES), ["a", "b", "c"]);
    assert.deepEqual(await database.column("SELECT a FROM f"), ["b", "c"]);
  });

  it("stays sound while its database grows and frees pages", async () => {
    const database = await accepting(`${SETUP}; ${SEARCH}; CREATE TABLE log (body)`);
    const replica = await openReplica(database);
    for (let round = 1; round <= 20; round++) {
      await database.column(
        round % 8 === 0 ? "DELETE FROM log" : "INSERT INTO log VALUES (zeroblob(9000))",
      );
      await replica.exec("INSERT INTO notes (body) VALUES (zeroblob(30000))");
      await replica.pull();
      assert.deepEqual(await replica.column("SELECT count(*) FROM log"), [round % 8]);
    }
    await replica.push();
    assert.deepEqual(await database.column("SELECT count(*) FROM notes"), [21]);
  });

  for (const [schema, feature] of [
    ["PRAGMA auto_vacuum = FULL", "autovacuum"],
    ["CREATE TABLE g (a, b AS (a + 1))", "generated_columns"],
  ] as const) {
    it(`opens with the client's flag ${feature}`, async () => {
      const database = await cluster.newDatabase(`${schema}; ${SETUP}`);
      const replica = await openReplica(database, { experimental: [feature] });
      assert.deepEqual(await replica.column(BODIES), ["a"]);
    });
  }

  it("can be uploaded, and passes its unsent changes to no other replica", async () => {
    const replica = await openReplica(
      await cluster.newDatabase(`${SETUP}; CREATE TABLE log (body); ${SEARCH}; ${FILL}`),
    );
    await replica.exec("INSERT INTO log VALUES ('once')");
    await replica.checkpoint();
    const database = await accepting("");
    const uploaded = await fetch(`${database.url()}v1/upload`, {
      method: "POST",
      headers: { authorization: `Bearer ${database.token}` },
      body: await readFile(replica.path),
    });
    assert.equal(uploaded.status, 200, await uploaded.text());
    const types = "SELECT type FROM sqlite_schema WHERE name IN ('f', 'fill')";
    assert.deepEqual(await database.column(types), ["table", "trigger"]);
    await (await openReplica(database)).write("INSERT INTO log VALUES ('next')");
    assert.deepEqual(await database.column("SELECT body FROM log"), ["once", "next"]);
  });
});
