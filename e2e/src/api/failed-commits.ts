import { createClient } from "@libsql/client";
import KnexLibsql from "@libsql/knex-libsql";
import { connect } from "@tursodatabase/serverless";
import knex from "knex";
import Libsql from "libsql";
import assert from "node:assert/strict";
import { describe, it } from "node:test";
import type { Database } from "../support/account.js";
import { ok } from "../support/http.js";
import { configure } from "../support/reshape.js";
import { newReplicaPath } from "../support/turso-replica.js";
import { eventually } from "../support/wait.js";
import { cluster } from "./cluster.js";

const TABLES = `CREATE TABLE parent (id INTEGER PRIMARY KEY);
  CREATE TABLE child (parent REFERENCES parent DEFERRABLE INITIALLY DEFERRED)`;

async function open() {
  const database = await cluster.newDatabase(TABLES);
  return { database, client: connect({ url: database.url(), authToken: database.token }) };
}

const LARGE = "CREATE TABLE large AS SELECT zeroblob(200000)";

async function nearlyFull() {
  const database = await cluster.newDatabase(TABLES);
  await configure(database, { size_limit: "100kb" });
  return database;
}

describe("a COMMIT that its host fails", () => {
  for (const scheme of ["http", "ws"]) {
    it(`leaves Knex able to go on, over ${scheme}`, async (test) => {
      const database = await nearlyFull();
      const filename = `${database.url().replace(/^http/, scheme)}?authToken=${database.token}`;
      const db = knex({ client: KnexLibsql, useNullAsDefault: true, connection: { filename } });
      test.after(() => db.destroy());
      await assert.rejects(
        db.transaction((open) => open.raw(LARGE)),
        /size_limit/,
      );

      await db("parent").insert({ id: 2 });
      assert.deepEqual(await database.column("SELECT id FROM parent"), [2]);
    });
  }

  it("is named by a replica's migrate(), which leaves foreign keys on", async () => {
    const database = await nearlyFull();
    const url = `file:${await newReplicaPath()}`;
    const client = createClient({ url, syncUrl: database.url(), authToken: database.token });
    await assert.rejects(client.migrate([LARGE]), /size_limit/);

    await assert.rejects(client.execute("INSERT INTO child VALUES (1)"), /FOREIGN KEY/);
    await client.execute("INSERT INTO parent VALUES (2)");
    assert.deepEqual(await database.column("SELECT id FROM parent"), [2]);
  });

  for (const isReplica of [false, true]) {
    it(`is named by libsql's transaction(), ${isReplica ? "with" : "without"} a file`, async () => {
      const database = await nearlyFull();
      const options = { authToken: database.token, syncUrl: isReplica ? database.url() : "" };
      const path = isReplica ? await newReplicaPath() : database.url();
      const db = new Libsql(path, options);
      assert.throws(
        db.transaction(() => db.exec(LARGE)),
        /size_limit/,
      );

      db.transaction(() => db.exec("INSERT INTO parent VALUES (2)"))();
      assert.deepEqual(await database.column("SELECT id FROM parent"), [2]);
    });
  }

  for (const way of ["exec", "run"] as const) {
    it(`needs no ROLLBACK, which Go's pool would not send, through ${way}`, async () => {
      const { database, client } = await open();
      await client.exec("BEGIN; INSERT INTO parent VALUES (1)");
      await configure(database, { block_writes: true });
      await assert.rejects(client[way]("COMMIT"), /block_writes/);
      await configure(database, { block_writes: false });

      assert.equal(client.inTransaction, false);
      await client.exec("INSERT INTO parent VALUES (2)");
      assert.deepEqual(await database.column("SELECT id FROM parent"), [2]);
    });
  }

  it("still takes the ROLLBACK that JavaScript's driver sends, whose error would hide the first", async () => {
    const { database, client } = await open();
    await client.exec("BEGIN; INSERT INTO parent VALUES (1)");
    await configure(database, { block_writes: true });
    await assert.rejects(client.exec("COMMIT"), /block_writes/);

    await client.exec("ROLLBACK");
    assert.deepEqual(await database.column("SELECT id FROM parent"), []);
  });

  for (const rollback of ["", "ROLLBACK"]) {
    it(`keeps temporary tables and settings, ${rollback ? "with" : "without"} a ROLLBACK`, async () => {
      const { database, client } = await open();
      await client.exec("CREATE TEMP TABLE mine AS SELECT 2 AS id; PRAGMA recursive_triggers = ON");
      await client.exec("BEGIN; INSERT INTO parent VALUES (1); INSERT INTO mine VALUES (3)");
      await configure(database, { block_writes: true });
      await assert.rejects(client.exec("COMMIT"), /block_writes/);
      await configure(database, { block_writes: false });
      if (rollback) await client.exec(rollback);

      await client.exec("INSERT INTO parent SELECT id FROM mine");
      assert.deepEqual(await database.column("SELECT id FROM parent"), [2]);
      const setting = (await client.get("PRAGMA recursive_triggers")) as Record<string, unknown>;
      assert.equal(setting.recursive_triggers, 1);
    });
  }

  it("leaves the transaction open after a deferred foreign key, as SQLite does", async () => {
    const { database, client } = await open();
    await client.exec("BEGIN; INSERT INTO child VALUES (1)");
    await assert.rejects(client.exec("COMMIT"), /FOREIGN KEY/);

    await client.exec("INSERT INTO parent VALUES (1); COMMIT");
    assert.deepEqual(await database.column("SELECT parent FROM child"), [1]);
  });
});

describe("libsql's COMMIT and ROLLBACK that are refused before they run", () => {
  const obstacles: Record<string, (database: Database, isOn: boolean) => Promise<void>> = {
    block_reads: (database, isOn) => configure(database, { block_reads: isOn }),
    "a suspension": async (database, isOn) => {
      const path = `/organizations/${database.account.slug}`;
      ok(await cluster.admin(path, { method: "PATCH", body: { suspended: isOn } }));
      await eventually(async () => {
        assert.equal((await database.probe()).status, isOn ? 403 : 200);
      });
    },
  };

  for (const [name, set] of Object.entries(obstacles)) {
    for (const way of ["exec", "prepare", "a query's BEGIN"]) {
      it(`leave no transaction for later writes to join, under ${name}, by ${way}`, async () => {
        const database = await cluster.newDatabase(TABLES);
        const db = new Libsql(database.url(), { authToken: database.token } as Libsql.Options);
        const run = (sql: string) => (way === "prepare" ? db.prepare(sql).run() : db.exec(sql));
        if (way === "a query's BEGIN") db.prepare("BEGIN").all();
        else run("BEGIN");
        run("SELECT 1"); // A write would keep the lock until the idle limit.
        await set(database, true);
        assert.throws(() => run("COMMIT"));
        run("ROLLBACK");
        await set(database, false);

        run("INSERT INTO parent VALUES (2)");
        assert.deepEqual(await database.column("SELECT id FROM parent"), [2]);
      });
    }
  }
});
