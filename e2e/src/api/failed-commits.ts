import { connect } from "@tursodatabase/serverless";
import assert from "node:assert/strict";
import { describe, it } from "node:test";
import { configure } from "../support/reshape.js";
import { cluster } from "./cluster.js";

const TABLES = `CREATE TABLE parent (id INTEGER PRIMARY KEY);
  CREATE TABLE child (parent REFERENCES parent DEFERRABLE INITIALLY DEFERRED)`;

async function open() {
  const database = await cluster.newDatabase(TABLES);
  return { database, client: connect({ url: database.url(), authToken: database.token }) };
}

describe("a COMMIT that its host fails", () => {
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
