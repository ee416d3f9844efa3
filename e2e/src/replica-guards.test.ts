import { connect } from "@tursodatabase/sync";
import assert from "node:assert/strict";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, describe, it } from "node:test";
import type { Database } from "./support/account.js";
import { Cluster } from "./support/cluster.js";
import { ok } from "./support/http.js";

const SETUP = `
  CREATE TABLE notes (id INTEGER PRIMARY KEY, body); INSERT INTO notes VALUES (1, 'a');
  CREATE TABLE tags (id TEXT COLLATE NOCASE PRIMARY KEY, note REFERENCES notes ON DELETE CASCADE);
  INSERT INTO tags VALUES ('x', 1), ('y', 1);
  CREATE TABLE links (a, b, PRIMARY KEY (a, b)); INSERT INTO links VALUES (1, 2), (1, 3);
  CREATE TABLE log (body)`;
const SEARCH = "create virtual table f using fts5(a); CREATE VIRTUAL TABLE r USING rtree(id, a, b)";
const FILL = "CREATE TRIGGER fill AFTER INSERT ON notes BEGIN INSERT INTO f VALUES (NEW.body); END";
const BODIES = "SELECT body FROM notes ORDER BY id";
const TAGS = "SELECT id FROM tags ORDER BY id";
const add = (body: string) => `INSERT INTO notes (body) VALUES ('${body}')`;
const log = (body: string) => `INSERT INTO log (body) VALUES ('${body}')`;

const cluster = await Cluster.start("replica-guards", ["--sites", "1"]);
const folder = await mkdtemp(join(tmpdir(), "flotilla-guards-"));
after(() => rm(folder, { recursive: true }));

type Options = Partial<Parameters<typeof connect>[0]>;

async function open(database: Database, options: Options = {}) {
  const path = options.path ?? join(await mkdtemp(join(folder, "replica-")), "local.db");
  let meanwhile: (() => Promise<unknown>) | undefined;
  const client = await connect({
    url: database.url(),
    authToken: database.token,
    fetch: async (url, request) => {
      const answer = await fetch(url, request);
      const body = await answer.arrayBuffer();
      const work = meanwhile;
      meanwhile = undefined;
      await work?.();
      return new Response(body, answer);
    },
    ...options,
    path,
  });
  return Object.assign(client, {
    path,
    column: async (sql: string) =>
      ((await client.prepare(sql)) as { pluck(): { all(): Promise<unknown[]> } }).pluck().all(),
    /** It pushes when the server has answered the pull. */
    pushDuringPull: async () => {
      await database.column("UPDATE links SET b = b + 10");
      meanwhile = () => client.push();
      await client.pull();
    },
  });
}

describe("a pull", () => {
  it("seldom sends the guards again while the database grows and frees pages", async () => {
    const tables = Array.from(
      { length: 100 },
      (_, at) => `CREATE TABLE t${at} (id INTEGER PRIMARY KEY)`,
    );
    const database = await cluster.newDatabase(`${SETUP}; ${tables.join(";")}`);
    const replica = await open(database);
    const received = async () => (await replica.stats()).networkReceivedBytes;
    let large = 0;
    for (let round = 0; round < 20; round++) {
      await database.column(
        round % 8 === 7 ? "DELETE FROM log" : "INSERT INTO log VALUES (zeroblob(9000))",
      );
      await replica.exec("INSERT INTO notes (body) VALUES (zeroblob(30000))");
      const before = await received();
      await replica.pull();
      if ((await received()) - before > 150_000) large++;
      assert.deepEqual(await replica.column("PRAGMA integrity_check"), ["ok"]);
    }
    assert.ok(large <= 1, `${large} pulls were large`);
  });

  it("gives no unsent row the id of another client's", async () => {
    const database = await cluster.newDatabase(SETUP);
    const replica = await open(database);
    await replica.exec(add("mine"));
    await database.column(add("theirs"));
    for (let round = 0; round < 2; round++) {
      await assert.rejects(replica.pull(), /has the id of a row of the server/);
      await assert.rejects(replica.push(), /would overwrite/);
    }
    assert.deepEqual(await replica.column(BODIES), ["a", "mine"]);
    await replica.close();

    const mended = await open(database, {
      path: replica.path,
      transform: ({ tableName, id }) =>
        tableName === "notes" && id === 2
          ? { operation: "rewrite", stmt: { sql: add("mine"), values: [] } }
          : null,
    });
    await mended.pull();
    await mended.push();
    assert.deepEqual(await database.column(BODIES), ["a", "theirs", "mine"]);
  });

  for (const [name, local, remote] of [
    ["drops", "UPDATE users SET nick = 'boss'", "ALTER TABLE users DROP fax"],
    ["adds", "ALTER TABLE users ADD own; UPDATE users SET nick = 'boss', own = 1", ""],
  ] as const) {
    it(`puts no unsent value in another column after the server ${name} one`, async () => {
      const database = await cluster.newDatabase(
        "CREATE TABLE users (id TEXT PRIMARY KEY, fax, nick, role); INSERT INTO users VALUES ('u', 0, 'al', 'guest')",
      );
      const replica = await open(database);
      await replica.exec(local);
      await database.client().executeMultiple(`${remote}; ALTER TABLE users ADD phone`);
      await assert.rejects(replica.pull(), /push before you pull/);
      await replica.push();
      await replica.pull();
      await replica.exec("UPDATE users SET role = upper(role)");
      await replica.push();
      const user = "SELECT json_array(nick, role, phone) FROM users";
      assert.deepEqual(await database.column(user), ['["boss","GUEST",null]']);
    });
  }

  for (const [own, others, isSafe] of [
    ["DROP a", "ADD y", true],
    ["", "DROP c", false],
    ["DROP c", "DROP a", false],
    ["ADD x", "ADD y", false],
  ] as const) {
    it(`${isSafe ? "passes" : "fails"} after the server's ${others} and its own ${own || "update"}`, async () => {
      const database = await cluster.newDatabase(
        "CREATE TABLE t (id INTEGER PRIMARY KEY, a, b, d, c); INSERT INTO t (id) VALUES (1)",
      );
      const replica = await open(database);
      await database.column(`ALTER TABLE t ${others}`);
      if (own) await replica.exec(`ALTER TABLE t ${own}`);
      await replica.push();
      const column = own === "ADD x" ? "x" : "b";
      await replica.exec(`UPDATE t SET ${column} = 8`);
      await (isSafe ? replica.pull() : assert.rejects(replica.pull(), /push before you pull/));
      await replica.push();
      assert.deepEqual(await database.column(`SELECT ${column} FROM t`), [8]);
    });
  }
});

describe("a push during a pull", () => {
  for (const pulls of [0, 1, 3]) {
    it(`is applied once, with ${pulls} more pulls before the next`, async () => {
      const database = await cluster.newDatabase(SETUP);
      const replica = await open(database);
      for (const body of ["b", "c"]) {
        await replica.exec(`${add(body)}; UPDATE notes SET body = '' WHERE id = 1; ${log("same")}`);
        await replica.exec("DELETE FROM tags WHERE id = 'x'");
        await replica.pushDuringPull();
        await database.column("UPDATE notes SET body = 'later' WHERE id = 1");
        await database.column("INSERT INTO tags VALUES ('x', 1)");
        await replica.exec(log("same"));
        for (let round = 0; round < pulls; round++) {
          await database.column("UPDATE links SET a = a + 1");
          await replica.pull();
        }
        await replica.push();
        await replica.pull();
      }
      assert.deepEqual(await database.column(BODIES), ["later", "b", "c"]);
      assert.deepEqual(await database.column(TAGS), ["x", "y"]);
      assert.deepEqual(await database.column("SELECT count(*) FROM log"), [4]);
      assert.deepEqual(await replica.column("SELECT count(*) FROM log"), [4]);
    });
  }

  it("is not taken for a later change that is just like it", async () => {
    const database = await cluster.newDatabase(SETUP);
    const replica = await open(database);
    await replica.exec(`${log("once")}; DELETE FROM tags WHERE id = 'x'`);
    await replica.pushDuringPull();
    await replica.pull();
    await database.column("INSERT INTO tags VALUES ('x', 1)");
    await replica.pull();
    await replica.exec("DELETE FROM tags WHERE id = 'x'");
    await replica.push();
    assert.deepEqual(await database.column("SELECT id FROM tags, log"), ["y"]);
  });

  it("is applied once if the one before it was during a pull too", async () => {
    const database = await cluster.newDatabase(SETUP);
    const replica = await open(database);
    for (const body of ["a", "b"]) {
      await replica.exec(log(body));
      await replica.pushDuringPull();
      await replica.pull();
    }
    await replica.push();
    assert.deepEqual(await database.column("SELECT body FROM log"), ["a", "b"]);
  });

  it("lets no other unsent row take another client's id", async () => {
    const database = await cluster.newDatabase(SETUP);
    const replica = await open(database);
    await replica.exec(add("b"));
    await replica.pushDuringPull();
    await replica.exec(add("mine"));
    await database.column(add("theirs"));
    await assert.rejects(replica.pull(), /has the id of a row of the server/);
    await assert.rejects(replica.push(), /would overwrite/);
  });
});

describe("the next database of a name", () => {
  for (const [name, setup, change] of [
    ["row", SETUP, log("old")],
    ["table", "", `CREATE TABLE log (body); ${log("old")}`],
  ] as const) {
    it(`gets no ${name} that was pushed to the last`, async () => {
      const first = await cluster.newDatabase(setup);
      const replica = await open(first.withToken(await first.account.groupToken()));
      await replica.exec(change);
      await replica.push();
      ok(await first.account.tryDelete("app"));
      const second = await first.account.create("app", setup);
      for (let round = 0; round < 3; round++) {
        await assert.rejects(replica.push(), /another database/);
        await assert.rejects(replica.pull(), /another database/);
      }
      await second.column("CREATE TABLE IF NOT EXISTS log (body)");
      assert.deepEqual(await second.column("SELECT body FROM log"), []);
      assert.deepEqual(await replica.column("SELECT body FROM log"), ["old"]);
    });
  }

  it("takes the pushes of a replica that came to it with no changes", async () => {
    const first = await cluster.newDatabase(SETUP);
    const replica = await open(first.withToken(await first.account.groupToken()));
    await replica.exec(log("same"));
    await replica.push();
    await replica.pull();
    ok(await first.account.tryDelete("app"));
    const second = await first.account.create("app", SETUP);
    await replica.push();
    await replica.pull();
    await replica.exec(log("same"));
    await replica.push();
    assert.deepEqual(await second.column("SELECT body FROM log"), ["same"]);
  });
});

describe("a replica", () => {
  for (const change of [
    "UPDATE notes SET id = 2",
    "UPDATE notes SET id = 1, body = 'b'",
    "INSERT INTO notes VALUES (1, '') ON CONFLICT DO UPDATE SET id = 5, body = 'b'",
    "UPDATE OR REPLACE tags SET id = 'y', note = NULL WHERE id = 'x'",
    "INSERT INTO tags VALUES ('x', 1) ON CONFLICT DO UPDATE SET id = 'z'",
    "UPDATE OR REPLACE links SET a = 1, b = 3",
    "ALTER TABLE notes RENAME TO memos",
    "ALTER TABLE notes RENAME body TO title",
  ]) {
    it(`refuses ${change}, and goes on`, async () => {
      const database = await cluster.newDatabase(SETUP);
      const first = await open(database);
      await first.exec(`BEGIN; ${log("kept")}`);
      await assert.rejects(first.exec(change), /would not be pushed/);
      await first.exec("COMMIT");
      await first.close();
      const replica = await open(database, { path: first.path });
      await replica.exec(add("b"));
      await replica.push();
      for (const side of [replica, database]) {
        assert.deepEqual(await side.column(BODIES), ["a", "b"]);
        assert.deepEqual(await side.column(TAGS), ["x", "y"]);
        assert.deepEqual(await side.column("SELECT body FROM log"), ["kept"]);
      }
    });
  }

  const ALL = `SELECT group_concat(id || body, '') FROM notes UNION ALL SELECT id FROM tags`;
  for (const [change, expected] of [
    ["INSERT INTO notes VALUES (1, '') ON CONFLICT DO UPDATE SET body = 'b'", "1b,x,y"],
    ["INSERT INTO notes VALUES (1, '') ON CONFLICT DO UPDATE SET id = 1, body = 'b'", "1b,x,y"],
    ["UPDATE tags SET id = 'X' WHERE id = 'x'", "1a,X,y"],
    [`UPDATE links SET a = 1, b = 2 WHERE b = 2; ${add("b")}`, "1a2b,x,y"],
    ["BEGIN; DELETE FROM notes; INSERT INTO notes VALUES (2, 'a'); COMMIT", "2a"],
  ] as const) {
    for (const pulls of [0, 2]) {
      it(`pushes ${change} after ${pulls} pulls`, async () => {
        const database = await cluster.newDatabase(SETUP);
        const replica = await open(database);
        await replica.exec(change);
        for (let round = 0; round < pulls; round++) {
          await database.column(log(""));
          await replica.pull();
        }
        await replica.push();
        assert.deepEqual(await database.column(ALL), expected.split(","));
      });
    }
  }

  const onNotes = (event: string) =>
    `CREATE TABLE notes (id INTEGER PRIMARY KEY, body, owner); INSERT INTO notes VALUES (1, 'a', 'ann');
     CREATE TABLE tags (id TEXT PRIMARY KEY); INSERT INTO tags VALUES ('x');
     CREATE TRIGGER t AFTER ${event} ON notes BEGIN DELETE FROM tags; END`;
  const PUT_BACK = `BEGIN; DELETE FROM notes; ${add("b")}; COMMIT`;
  const UPSERT = "INSERT INTO notes (id) VALUES (1) ON CONFLICT DO UPDATE SET body = 'b'";
  for (const [event, change, tags] of [
    ["DELETE", PUT_BACK, []],
    ["UPDATE OF owner", UPSERT, ["x"]],
    ["UPDATE OF owner, body", UPSERT, []],
  ] as const) {
    it(`has the server run a trigger on ${event} as it did itself`, async () => {
      const database = await cluster.newDatabase(onNotes(event));
      const replica = await open(database, {
        transform: ({ tableName }) => (tableName === "tags" ? { operation: "skip" } : null),
      });
      await replica.exec(change);
      await replica.push();
      assert.deepEqual(await database.column(BODIES), ["b"]);
      assert.deepEqual(await database.column(TAGS), tags);
    });
  }

  for (const change of [
    "REPLACE INTO notes VALUES (1, 'b')",
    `INSERT OR IGNORE INTO notes VALUES (1, ''); DELETE FROM notes; ${add("b")}`,
  ]) {
    it(`is not taken to upsert a parent by ${change}`, async () => {
      const replica = await open(
        await cluster.newDatabase(`${SETUP}; DELETE FROM tags WHERE id = 'y'`),
      );
      await replica.exec(`PRAGMA foreign_keys = ON; ${change}`);
      await assert.rejects(replica.push(), /ON DELETE/);
    });
  }

  it("upserts a parent by a unique column, under a trigger that only checks", async () => {
    const database = await cluster.newDatabase(
      `${SETUP}; CREATE UNIQUE INDEX once ON notes (body);
       CREATE TRIGGER t BEFORE INSERT ON notes WHEN NEW.body = '' BEGIN SELECT RAISE(ABORT, 'empty'); END`,
    );
    const replica = await open(database);
    await replica.exec(`${add("a")} ON CONFLICT (body) DO UPDATE SET body = 'b'`);
    await database.column(log(""));
    await replica.pull();
    await replica.push();
    assert.deepEqual(await database.column("SELECT body FROM notes, tags"), ["b", "b"]);
  });

  const people = (key: string) => `
    CREATE TABLE people (id ${key} PRIMARY KEY, name, visits DEFAULT 0); CREATE TABLE log (body);
    CREATE UNIQUE INDEX once ON people (name COLLATE NOCASE);
    INSERT INTO people (id, name) VALUES (1, 'ann'), (3, 'bob');
    CREATE TABLE pets (id TEXT PRIMARY KEY, owner REFERENCES people ON DELETE CASCADE);
    INSERT INTO pets SELECT name, id FROM people`;
  const VISIT = "ON CONFLICT DO UPDATE SET visits = visits + 1";
  const PEOPLE = "SELECT name || visits FROM people UNION ALL SELECT count(*) FROM pets ORDER BY 1";
  for (const [rows, expected] of [
    [`(name) VALUES ('BOB') ${VISIT}`, "2,ann0,bob1"],
    [`(name) VALUES ('bob'), ('ann'), ('bob') ${VISIT}`, "2,ann1,bob2"],
    [`(id, name) VALUES (9, 'cy'), (1, ''), (2, 'di'), (3, '') ${VISIT}`, "2,ann1,bob1,cy0,di0"],
    [`(id) VALUES (3), (1) ${VISIT}, id = excluded.id`, "2,ann1,bob1"],
  ] as const) {
    for (const [key, pulls] of [
      ["INTEGER", 0],
      ["INTEGER", 2],
    ] as const) {
      it(`upserts ${key} parents ${rows} across ${pulls} pulls`, async () => {
        const database = await cluster.newDatabase(people(key));
        const replica = await open(database);
        await replica.exec(`INSERT INTO people ${rows}`);
        for (let round = 0; round < pulls; round++) {
          await database.column(log(""));
          await replica.pull();
        }
        await replica.push();
        assert.equal((await database.column(PEOPLE)).map(String).join(), expected);
      });
    }
  }

  for (const [id, change, skipped] of [
    [2, `INSERT INTO people (id) VALUES (2), (1) ${VISIT}`, 0],
    [2, `INSERT INTO people (id) VALUES (3), (2), (2) ${VISIT}, id = excluded.id`, 0],
    [4, `INSERT INTO people (name) VALUES ('ann'), ('cy'), ('cy'), ('bob') ${VISIT}`, 0],
    [2, `INSERT INTO people (id) VALUES (1), (3) ${VISIT}; INSERT INTO people (id) VALUES (2)`, 0],
    [2, `INSERT INTO people (id) VALUES (1), (3) ${VISIT}; INSERT INTO people (id) VALUES (2)`, 3],
  ] as const) {
    it(`takes no other client's id by ${change}, with ${skipped} left out`, async () => {
      const database = await cluster.newDatabase(people("INTEGER"));
      const replica = await open(database, {
        transform: (it) =>
          it.tableName === "people" && it.id === skipped ? { operation: "skip" } : null,
      });
      await replica.exec(change);
      await database.column(`INSERT INTO people (id, name) VALUES (${id}, 'zoe')`);
      await assert.rejects(replica.push(), /would overwrite/);
    });
  }

  it("gives no new row a deleted one's children after an ignored insert and a pull", async () => {
    const database = await cluster.newDatabase(people("INTEGER"));
    const replica = await open(database);
    await replica.exec("PRAGMA foreign_keys = ON; INSERT OR IGNORE INTO people (id) VALUES (3)");
    await database.column(log(""));
    await replica.pull();
    await replica.exec("DELETE FROM people WHERE id = 3; INSERT INTO people (id) VALUES (3)");
    await assert.rejects(replica.push(), /ON DELETE/);
  });

  it("gives no new row a deleted one's children in an upsert of several", async () => {
    const replica = await open(await cluster.newDatabase(people("INTEGER")));
    await replica.exec("PRAGMA foreign_keys = ON; DELETE FROM people WHERE id = 3");
    await replica.exec(`INSERT INTO people (id) VALUES (3), (1) ${VISIT}`);
    await assert.rejects(replica.push(), /ON DELETE/);
  });

  it("upserts a row that it has pushed, after an ignored insert and an update", async () => {
    const database = await cluster.newDatabase(people("INTEGER"));
    const replica = await open(database);
    await replica.exec("INSERT OR IGNORE INTO people (name) VALUES ('cy'), ('ann')");
    await replica.exec("UPDATE people SET visits = 5");
    await replica.push();
    await replica.exec(`INSERT INTO people (name) VALUES ('cy'), ('ann') ${VISIT}`);
    await replica.push();
    assert.deepEqual(await database.column(PEOPLE), [2, "ann6", "bob5", "cy6"]);
  });

  it("drops a column that was unique", async () => {
    const database = await cluster.newDatabase(
      `${SETUP}; CREATE UNIQUE INDEX once ON notes (body)`,
    );
    const replica = await open(database);
    await replica.exec("DROP INDEX once; ALTER TABLE notes DROP body");
    await replica.push();
    assert.deepEqual(await database.column("SELECT name FROM pragma_table_info('notes')"), ["id"]);
  });

  it("pushes a delete whose trigger keeps a record of it", async () => {
    const database = await cluster.newDatabase(
      `${SETUP}; CREATE TRIGGER t AFTER DELETE ON tags BEGIN ${add("gone")}; END`,
    );
    const replica = await open(database);
    await replica.exec("DELETE FROM tags WHERE id = 'x'");
    await replica.push();
    assert.deepEqual(await database.column(BODIES), ["a", "gone"]);
  });

  it("may not overwrite a row for having ignored an insert of its id before a pull", async () => {
    const database = await cluster.newDatabase(SETUP);
    const replica = await open(database);
    await replica.exec("INSERT OR IGNORE INTO notes VALUES (1, 'a')");
    await database.column("DELETE FROM notes");
    await replica.pull();
    await replica.exec(add("mine"));
    await database.column(add("theirs"));
    await assert.rejects(replica.push(), /would overwrite/);
  });

  it("opens and pushes beside a virtual table", async () => {
    const database = await cluster.newDatabase(`${SETUP}; CREATE VIRTUAL TABLE f USING fts5(a)`);
    const replica = await open(database);
    await replica.exec(add("b"));
    await replica.push();
    assert.deepEqual(await database.column(BODIES), ["a", "b"]);
  });

  it("pulls and has its guards beside virtual tables, which the server fills", async () => {
    const database = await cluster.newDatabase(`${SEARCH}; ${SETUP}; ${FILL}`);
    const replica = await open(database);
    await assert.rejects(replica.exec("ALTER TABLE notes RENAME TO memos"), /would not be pushed/);
    await replica.exec(`${UPSERT}; ${add("c")}`);
    await replica.push();
    await database.column(add("d"));
    await replica.pull();
    assert.deepEqual(await replica.column(BODIES), ["b", "c", "d"]);
    assert.deepEqual(await database.column("SELECT a FROM f"), ["c", "d"]);
  });

  it("can be uploaded, and leaves its guards behind", async () => {
    const replica = await open(await cluster.newDatabase(`${SETUP}; ${SEARCH}; ${FILL}`));
    await replica.exec(log("once"));
    await replica.checkpoint();
    const database = await cluster.newDatabase();
    const uploaded = await fetch(`${database.url()}v1/upload`, {
      method: "POST",
      headers: { authorization: `Bearer ${database.token}` },
      body: await readFile(replica.path),
    });
    assert.equal(uploaded.status, 200, await uploaded.text());
    await database.column("UPDATE tags SET id = 'z' WHERE id = 'x'");
    const types = "SELECT type FROM sqlite_schema WHERE name IN ('f', 'fill')";
    assert.deepEqual(await database.column(types), ["table", "trigger"]);
    const next = await open(database);
    await next.exec(log("next"));
    await next.push();
    assert.deepEqual(await database.column("SELECT body FROM log"), ["once", "next"]);
  });
});
