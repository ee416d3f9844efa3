import { createClient } from "@libsql/client";
import Libsql from "libsql";
import assert from "node:assert/strict";
import { join } from "node:path";
import { describe, it } from "node:test";
import { ok } from "../support/http.js";
import { lossyProxy } from "../support/lossy-proxy.js";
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
