import { createClient } from "@libsql/client";
import { desc, gt, sql } from "drizzle-orm";
import { drizzle } from "drizzle-orm/libsql";
import { integer, sqliteTable, text } from "drizzle-orm/sqlite-core";
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { describe, it } from "node:test";
import { pathToFileURL } from "node:url";
import { flotilla } from "../support/cluster.js";
import { cluster } from "./cluster.js";

const jobs = sqliteTable("jobs", { id: text(), rank: integer(), owner: text() });

describe("the SQL of Turso and D1", () => {
  it("lets Drizzle claim and delete the first rows of a queue", async () => {
    const database = await cluster.newDatabase();
    const client = database.client(1);
    await client.executeMultiple(`BEGIN CONCURRENT;
      CREATE TABLE jobs (id TEXT DEFAULT (uuid7()) CHECK (id REGEXP '^[-0-9a-f]{36}$'), rank, owner);
      INSERT INTO jobs (rank) SELECT value FROM generate_series(1, 5); COMMIT`);
    const db = drizzle(client);

    const claimed = await db
      .update(jobs)
      .set({ owner: "me" })
      .where(gt(jobs.rank, 1))
      .orderBy(jobs.rank)
      .limit(2)
      .returning({ rank: sql<number>`${jobs.rank} * ${10}` });
    await db.delete(jobs).orderBy(desc(jobs.rank)).limit(1);

    assert.deepEqual(claimed, [{ rank: 20 }, { rank: 30 }]);
    assert.deepEqual(await database.column("SELECT owner FROM jobs"), [null, "me", "me", null]);
  });

  it("refuses libSQL's random rowids, and comes in with a spreadsheet", async () => {
    const account = await cluster.newAccount();
    const cli = (...args: string[]) =>
      flotilla(...args, "--dir", cluster.dir, "--org", account.slug);
    const file = join(cluster.dir, `${randomUUID()}.db`);
    const local = createClient({ url: pathToFileURL(file).href });
    await local.executeMultiple("CREATE TABLE t (x) RANDOM ROWID; INSERT INTO t VALUES (1)");
    local.close();
    const sheet = join(cluster.dir, `${randomUUID()}.CSV`);
    await writeFile(sheet, "\uFEFFcity;zip\r\nOslo;0150\r\n");

    await assert.rejects(cli("db", "import", "random", file), /t asks for RANDOM ROWID/);
    await cli("db", "import", "sheet", sheet, "--table", "t");

    assert.match(await cli("shell", "sheet", "SELECT city || zip FROM t"), /Oslo0150/);
  });
});
