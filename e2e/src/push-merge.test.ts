// The changes that a push cannot describe in full. By default each is refused. With accept_pushes,
// the server ends as the manual's rules say, which is not always as the replica does.
import assert from "node:assert/strict";
import { describe, it } from "node:test";
import type { Database } from "./support/account.js";
import { Cluster } from "./support/cluster.js";
import { ok } from "./support/http.js";
import { configure } from "./support/reshape.js";
import { openReplica, type TursoReplica } from "./support/turso-replica.js";

const SETUP = `
  CREATE TABLE notes (id TEXT PRIMARY KEY, body, edits); INSERT INTO notes VALUES ('n', 'a', 0);
  CREATE TABLE carts (id INTEGER PRIMARY KEY, owner); INSERT INTO carts VALUES (1, 'ann');
  CREATE TABLE items (id TEXT PRIMARY KEY, cart REFERENCES carts ON DELETE CASCADE, note REFERENCES notes ON DELETE CASCADE);
  INSERT INTO items VALUES ('x', 1, 'n'), ('y', 1, 'n');
  CREATE TABLE log (body)`;
const OWNERS = "SELECT id || owner FROM carts";
const ITEMS = "SELECT id FROM items ORDER BY id";
const LOG = "SELECT body FROM log";
const OTHERS_WRITE = "INSERT INTO carts VALUES (9, 'other')";

interface Case {
  /** More of the database's first content. */
  setup?: string;
  /** What the replica runs. */
  local: string;
  /** What another client then runs on the server. */
  remote?: string;
  /** What the replica does between that and its push. */
  before?: (replica: TursoReplica, database: Database) => Promise<unknown>;
  query: string;
  merged: unknown[];
}

const pull = (replica: TursoReplica) => replica.pull();

const RULES: Record<string, Record<string, Case>> = {
  "the later push wins": {
    "in one column": {
      local: "UPDATE notes SET body = 'mine'",
      remote: "UPDATE notes SET body = 'theirs', edits = 7",
      query: "SELECT body || edits FROM notes",
      merged: ["mine7"],
    },
    "over another client's new row": {
      local: "INSERT INTO carts (owner) VALUES ('me')",
      remote: "INSERT INTO carts (owner) VALUES ('zoe')",
      query: OWNERS,
      merged: ["1ann", "2me"],
    },
    "in an upsert of a row that the replica never had": {
      local: "INSERT INTO carts VALUES (4, 'me') ON CONFLICT DO UPDATE SET owner = 'me'",
      remote: "INSERT INTO carts VALUES (4, 'eve')",
      query: OWNERS,
      merged: ["1ann", "4me"],
    },
  },
  "a row is found by its key": {
    "also if that has been used again": {
      local: "UPDATE carts SET owner = 'ANN' WHERE owner = 'ann'",
      remote: "DELETE FROM carts; INSERT INTO carts (owner) VALUES ('zoe')",
      query: OWNERS,
      merged: ["1ANN"],
    },
    "also if that has two columns": {
      setup: "CREATE TABLE m (a, b, v, PRIMARY KEY (a, b)); INSERT INTO m VALUES (1,1,0), (1,2,0)",
      local: "DELETE FROM m WHERE b = 1; UPDATE m SET v = 5; INSERT INTO m VALUES (1, 3, 6)",
      query: "SELECT v FROM m ORDER BY b",
      merged: [5, 6],
    },
  },
  "the server's triggers fire": {
    "beside the rows that the replica's have written": {
      setup: "CREATE TRIGGER t AFTER INSERT ON notes BEGIN INSERT INTO log VALUES (new.id); END",
      local: "INSERT INTO notes (id) VALUES ('m')",
      query: LOG,
      merged: ["m", "m"],
    },
    "before a saved row's own stamp is written again": {
      setup: `CREATE TRIGGER t AFTER UPDATE ON notes WHEN new.edits = old.edits
              BEGIN UPDATE notes SET edits = new.edits + 1 WHERE id = new.id; END`,
      local: "UPDATE notes SET body = 'b', edits = 0",
      query: "SELECT body || edits FROM notes",
      merged: ["b0"],
    },
  },
  "foreign keys are neither checked nor acted on": {
    "for a child with no parent": {
      local: "INSERT INTO items (id, cart) VALUES ('z', 5)",
      query: ITEMS,
      merged: ["x", "y", "z"],
    },
    "for a deleted parent": { local: "DELETE FROM carts", query: ITEMS, merged: ["x", "y"] },
    "for a replaced parent": {
      local: "REPLACE INTO carts VALUES (1, 'bob')",
      query: `${OWNERS} UNION ALL SELECT id FROM items`,
      merged: ["1bob", "x", "y"],
    },
    "for a parent that is put back without its children": {
      local:
        "BEGIN; DELETE FROM items; DELETE FROM carts; INSERT INTO carts VALUES (1, 'bob'); COMMIT",
      query: `${OWNERS} UNION ALL SELECT id FROM items`,
      merged: ["1bob"],
    },
    "for upserts that a pull has turned into deletes and inserts": {
      local: `INSERT INTO notes (id) VALUES ('n') ON CONFLICT DO UPDATE SET body = 'b';
              INSERT INTO carts (id) VALUES (1) ON CONFLICT DO UPDATE SET owner = 'me'`,
      remote: OTHERS_WRITE,
      before: pull,
      query:
        "SELECT body || owner FROM items JOIN notes ON note = notes.id JOIN carts ON cart = carts.id",
      merged: ["bme", "bme"],
    },
  },
  "what the client leaves out does not arrive": {
    user_version: { local: "PRAGMA user_version = 4", query: "PRAGMA user_version", merged: [0] },
    "the rows of CREATE TABLE AS": {
      local: "CREATE TABLE copy AS SELECT body FROM notes",
      query: "SELECT count(*) FROM copy",
      merged: [0],
    },
    "a rename": {
      local: "ALTER TABLE log RENAME body TO line",
      query: "SELECT name FROM pragma_table_info('log')",
      merged: ["body"],
    },
    "a row's old key": {
      local: "UPDATE items SET id = 'z' WHERE id = 'y'",
      query: ITEMS,
      merged: ["x", "y"],
    },
  },
  "a push that overlaps a pull is sent again": {
    "and so adds a row with no key twice": {
      local: "INSERT INTO log VALUES ('mine')",
      remote: OTHERS_WRITE,
      before: (replica) => replica.pushDuringPull(),
      query: LOG,
      merged: ["mine", "mine"],
    },
    "and so wins over a later write": {
      local: "UPDATE notes SET body = 'mine'",
      remote: OTHERS_WRITE,
      before: async (replica, database) => {
        await replica.pushDuringPull();
        await database.column("UPDATE notes SET body = 'later'");
      },
      query: "SELECT body FROM notes",
      merged: ["mine"],
    },
  },
};

const cluster = await Cluster.start("push-merge", ["--sites", "1"]);

async function content(database: Database): Promise<string> {
  const headers = { authorization: `Bearer ${database.token}` };
  const dump = await fetch(`${database.url()}dump`, { headers });
  assert.equal(dump.status, 200);
  return dump.text();
}

for (const [rule, cases] of Object.entries(RULES)) {
  describe(rule, () => {
    for (const [name, { setup = "", local, remote, before, query, merged }] of Object.entries(
      cases,
    )) {
      it(`${name}, but only with accept_pushes`, async () => {
        const database = await cluster.newDatabase(`${SETUP}; ${setup}`);
        const replica = await openReplica(database);
        await replica.exec(local);
        if (remote) await database.client().executeMultiple(remote);
        const untouched = await content(database);
        await assert.rejects(replica.push(), /accept_pushes/);
        assert.equal(await content(database), untouched);

        await configure(database, { accept_pushes: true });
        await before?.(replica, database);
        await replica.push();
        assert.deepEqual(await database.column(query), merged);
      });
    }
  });
}

it("no column is dropped under a replica's unsent change", async () => {
  const database = await cluster.newDatabase(SETUP);
  await configure(database, { accept_pushes: true });
  const replica = await openReplica(database);
  await replica.exec("UPDATE notes SET edits = 5");
  await assert.rejects(database.column("ALTER TABLE notes DROP body"), /accept_pushes/);
  await database.column("ALTER TABLE notes ADD title");
  await replica.pull();
  await replica.push();
  assert.deepEqual(await database.column("SELECT body || edits FROM notes"), ["a5"]);
});

it("a push is refused if the replica has dropped a column that it had written", async () => {
  const database = await cluster.newDatabase(SETUP);
  await configure(database, { accept_pushes: true });
  const replica = await openReplica(database);
  await replica.exec("UPDATE notes SET body = 'mine'; ALTER TABLE notes DROP body");
  await assert.rejects(replica.push(), /before it dropped the column body/);
  assert.deepEqual(await database.column("SELECT body || edits FROM notes"), ["a0"]);
});

it("the next database of a name refuses what was pushed to the last", async () => {
  const first = await cluster.newDatabase(SETUP);
  await configure(first, { accept_pushes: true });
  const replica = await openReplica(first.withToken(await first.account.groupToken()));
  await replica.write("INSERT INTO log VALUES ('old')");
  ok(await first.account.tryDelete("app"));
  const second = await first.account.create("app", SETUP);
  await assert.rejects(replica.push(), /accept_pushes/);
  assert.deepEqual(await second.column(LOG), []);

  await configure(second, { accept_pushes: true });
  await replica.push();
  assert.deepEqual(await second.column(LOG), ["old"]);
});
