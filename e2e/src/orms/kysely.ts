import { LibsqlDialect } from "@libsql/kysely-libsql";
import { Kysely, Migrator, type Generated, type Migration } from "kysely";
import assert from "node:assert/strict";
import { describe, it } from "node:test";
import { cluster } from "../api/cluster.js";

interface Tables {
  tasks: { id: Generated<number>; title: string };
}

const MIGRATIONS: Record<string, Migration> = {
  tasks: {
    up: (db) =>
      db.schema
        .createTable("tasks")
        .addColumn("id", "integer", (column) => column.primaryKey())
        .addColumn("title", "text", (column) => column.notNull().unique())
        .execute(),
  },
};

describe("Kysely", () => {
  for (const scheme of ["http", "ws"]) {
    it(`migrates, inspects, queries and rolls back over ${scheme}`, async (test) => {
      const database = await cluster.newDatabase();
      const url = database.url().replace(/^http/, scheme);
      const db = new Kysely<Tables>({
        dialect: new LibsqlDialect({ url, authToken: database.token }),
      });
      test.after(() => db.destroy());
      const provider = { getMigrations: () => Promise.resolve(MIGRATIONS) };
      assert.ifError((await new Migrator({ db, provider }).migrateToLatest()).error);
      assert.deepEqual(
        (await db.introspection.getTables()).map((table) => table.name),
        ["tasks"],
      );

      const { insertId } = await db.insertInto("tasks").values({ title: "a" }).executeTakeFirst();
      assert.equal(insertId, 1n);
      const clash = db.transaction().execute(async (transaction) => {
        await transaction.insertInto("tasks").values({ title: "b" }).execute();
        await transaction.insertInto("tasks").values({ title: "a" }).execute();
      });
      await assert.rejects(clash, /UNIQUE constraint failed/);
      assert.deepEqual(await db.selectFrom("tasks").selectAll().execute(), [{ id: 1, title: "a" }]);
    });
  }
});
