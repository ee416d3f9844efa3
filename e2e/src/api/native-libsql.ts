import { createClient } from "@libsql/client";
import Libsql from "libsql";
import assert from "node:assert/strict";
import { join } from "node:path";
import { describe, it } from "node:test";
import type { Database } from "../support/account.js";
import { ok } from "../support/http.js";
import { lossyProxy } from "../support/lossy-proxy.js";
import { minted } from "../support/reshape.js";
import { cluster } from "./cluster.js";

const FAMILY = `
  CREATE TABLE parent (id INTEGER PRIMARY KEY); INSERT INTO parent VALUES (1), (2), (3), (4);
  CREATE TABLE child (id REFERENCES parent ON DELETE CASCADE); INSERT INTO child SELECT * FROM parent`;
const CHILDREN = "SELECT id FROM child";
const remove = (id: number) => `DELETE FROM parent WHERE id = ${id}`;

function open(url: string, authToken: string): Libsql.Database {
  return new Libsql(url, { authToken } as Libsql.Options);
}

const WAYS: Record<string, (client: Libsql.Database, setting: string) => unknown> = {
  "pragma()": (client, setting) => client.pragma(setting),
  "a statement": (client, setting) => client.prepare(`PRAGMA ${setting}`).run(),
  "a script": (client, setting) => client.exec(`PRAGMA ${setting}; DROP TABLE IF EXISTS next`),
  "a script that begins a transaction": (client, setting) => {
    client.exec(`PRAGMA ${setting}; BEGIN`);
    client.prepare("COMMIT").run();
  },
  "a script with another setting": (client, setting) =>
    client.exec(`PRAGMA defer_foreign_keys = ON; PRAGMA ${setting}`),
  "pragma() after another setting": (client, setting) => {
    client.pragma("defer_foreign_keys = ON");
    client.pragma(setting);
  },
  "a script that fails": (client, setting) => {
    const script = `PRAGMA ${setting}; SELECT absent; PRAGMA foreign_keys = OFF`;
    assert.throws(() => client.exec(script), /no such column/);
  },
};

const INSERT = "INSERT INTO notes VALUES (?)";

/** Each begins a transaction in which the client closes its stream, and gives a way to insert. */
const UNSEEN: Record<string, (client: Libsql.Database) => (n: number) => unknown> = {
  "that a query has begun": (client) => {
    client.prepare("BEGIN").all();
    return (n) => client.prepare(INSERT).run(n);
  },
  "whose statement was prepared before it": (client) => {
    const insert = client.prepare(INSERT);
    client.exec("BEGIN");
    return (n) => insert.run(n);
  },
};

describe("the libsql package", () => {
  for (const [way, set] of Object.entries(WAYS)) {
    it(`keeps the foreign_keys that it sets by ${way}`, async () => {
      const database = await cluster.newDatabase(FAMILY);
      const client = open(database.url(), database.token);
      set(client, "foreign_keys = OFF");
      client.exec(remove(1));
      client.exec(remove(2));
      set(client, "foreign_keys = ON");
      client.exec(remove(3));
      client.exec(remove(4));
      assert.deepEqual(await database.column(CHILDREN), [1, 2]);
    });
  }

  it("keeps none that SQLite has ignored in a transaction", async () => {
    const database = await cluster.newDatabase(FAMILY);
    const client = open(database.url(), database.token);
    client.exec("PRAGMA foreign_keys = OFF");
    client.exec("BEGIN; PRAGMA foreign_keys = ON; COMMIT");
    client.exec("DROP TABLE parent");
    assert.deepEqual(await database.column(CHILDREN), [1, 2, 3, 4]);
  });

  it("goes on after a PRAGMA that its token forbids", async () => {
    const database = await cluster.newDatabase(FAMILY);
    const body = {
      fine_grained_permissions: [{ t: ["parent", "child"], a: ["data_read", "data_add"] }],
    };
    const path = `/databases/${database.name}/auth/tokens`;
    const { jwt } = ok(await database.account.call<{ jwt: string }>(path, { body }));
    const client = open(database.url(), jwt);
    assert.throws(() => client.exec("PRAGMA foreign_keys = OFF"));
    client.exec("INSERT INTO child VALUES (NULL)");
    assert.deepEqual(await database.column(CHILDREN), [1, 2, 3, 4, null]);
  });

  it("is refused settings that it would lose behind an unknown proxy", async (test) => {
    const database = await cluster.newDatabase(FAMILY);
    const client = open(await lossyProxy(test, database.url(), []), database.token);
    const settings = "PRAGMA foreign_keys = OFF; PRAGMA defer_foreign_keys = ON";
    assert.throws(() => client.exec(settings), /public_url/);
    client.exec(`PRAGMA foreign_keys = OFF; ${remove(1)}; PRAGMA foreign_keys = ON`);
    client.exec(remove(2));
    assert.deepEqual(await database.column(CHILDREN), [1, 3, 4]);
  });

  it("is refused an infinity, which it cannot read, and the write does not commit", async () => {
    const database = await cluster.newDatabase("CREATE TABLE t (v)");
    const write = "INSERT INTO t VALUES (1e999) RETURNING v";
    const replica = createClient({
      url: `file:${join(cluster.dir, `${database.id}.db`)}`,
      syncUrl: database.url(),
      authToken: database.token,
    });
    await assert.rejects(replica.execute(write), /infinity/);
    assert.throws(() => open(database.url(), database.token).prepare(write).all(), /infinity/);
    assert.deepEqual(await database.column("SELECT count(*) FROM t"), [0]);
    await replica.execute(`${write} || ''`);
    assert.deepEqual(await database.column("SELECT v FROM t"), [Infinity]);
  });

  for (const [way, begin] of Object.entries(UNSEEN)) {
    const NOTES = "CREATE TABLE notes (n UNIQUE); INSERT INTO notes VALUES (0)";
    const notesIn = (database: Database) => database.column("SELECT n FROM notes ORDER BY n");

    for (const query of ["", "?foreign_keys=off"]) {
      it(`keeps a transaction whole ${way}, with the token "${query}"`, async () => {
        const database = await cluster.newDatabase(NOTES);
        const client = open(database.url(), (await minted(database, query)).token);
        for (const end of ["ROLLBACK", "COMMIT"]) {
          const insert = begin(client);
          assert.throws(() => insert(0), /UNIQUE/);
          insert(1);
          assert.throws(() => insert(1), /UNIQUE/);
          insert(2);
          assert.deepEqual(client.prepare("SELECT count(*) FROM notes").raw().all(), [[3]]);
          insert(3);
          assert.deepEqual(await notesIn(database), [0]);
          client.prepare(end).all();
        }
        client.exec("INSERT INTO notes VALUES (4)");
        assert.deepEqual(await notesIn(database), [0, 1, 2, 3, 4]);
      });
    }

    it(`is refused all of one ${way} behind an unknown proxy`, async (test) => {
      const database = await cluster.newDatabase(NOTES);
      const client = open(await lossyProxy(test, database.url(), []), database.token);
      const insert = begin(client);
      assert.throws(() => insert(0), /UNIQUE/);
      assert.throws(() => insert(1), /rolled back.*public_url/);
      for (const n of [2, 3]) assert.throws(() => insert(n), /ROLLBACK/);
      client.exec("ROLLBACK");
      client.exec("INSERT INTO notes VALUES (4)");
      assert.deepEqual(await notesIn(database), [0, 4]);
    });

    it(`runs no statement in autocommit once one ${way} has expired`, async () => {
      const database = await cluster.newDatabase(NOTES);
      const client = open(database.url(), database.token);
      const insert = begin(client);
      insert(1);
      // This write gets the lock once the idle transaction has been rolled back.
      await database.column("UPDATE notes SET n = n");
      for (const n of [2, 3]) assert.throws(() => insert(n), /STREAM_EXPIRED/);
      client.exec("ROLLBACK");
      client.exec("INSERT INTO notes VALUES (4)");
      assert.deepEqual(await notesIn(database), [0, 4]);
    });
  }

  it("keeps a transaction whose COMMIT a deferred key has refused", async () => {
    const database = await cluster.newDatabase(`${FAMILY};
      CREATE TABLE late (id REFERENCES parent DEFERRABLE INITIALLY DEFERRED)`);
    const client = open(database.url(), database.token);
    client.exec("BEGIN; INSERT INTO late VALUES (5)");
    assert.throws(() => client.exec("COMMIT"), /FOREIGN KEY/);
    client.exec("INSERT INTO parent VALUES (5)");
    client.exec("COMMIT");
    assert.deepEqual(await database.column("SELECT id FROM late"), [5]);
  });

  it("is refused a SAVEPOINT that it would lose, outside a transaction", async () => {
    const database = await cluster.newDatabase(FAMILY);
    const client = open(database.url(), database.token);
    assert.throws(() => client.exec(`SAVEPOINT a; ${remove(1)}`), /BEGIN/);
    assert.throws(() => client.prepare("SAVEPOINT a").run(), /BEGIN/);
    assert.equal(client.inTransaction, false);
    client.exec(`SAVEPOINT a; ${remove(2)}; RELEASE a`);
    for (const sql of ["BEGIN", remove(3), "SAVEPOINT a", remove(4), "ROLLBACK TO a", "COMMIT"]) {
      client.exec(sql);
    }
    assert.deepEqual(await database.column(CHILDREN), [1, 4]);
  });
});
