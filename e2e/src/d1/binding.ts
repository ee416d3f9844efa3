import type { D1Database } from "@cloudflare/workers-types";
import { d1 } from "flotilla-d1";
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { describe, it } from "node:test";
import { cluster } from "../api/cluster.js";
import { lossyProxy } from "../support/lossy-proxy.js";
import { answersOf, CASES } from "./cases.js";

/** measure/local-d1.mjs records them. */
const LOCAL_ANSWERS = JSON.parse(
  await readFile(new URL("../../src/d1/local-answers.json", import.meta.url), "utf8"),
) as Record<string, string[]>;

describe("the D1 binding", () => {
  for (const [name, run] of Object.entries(CASES)) {
    it(`answers as local D1 does: ${name}`, async () => {
      const database = await cluster.newDatabase();
      // eslint-disable-next-line @typescript-eslint/no-unsafe-class-instance-assignment -- its shape must fit
      const db: D1Database = d1({ url: database.url(), token: database.token });
      assert.deepEqual(await answersOf(run, db), LOCAL_ANSWERS[name]);
    });
  }

  it("repeats a request whose answer is lost, and applies a write once", async (test) => {
    const database = await cluster.newDatabase();
    const url = await lossyProxy(test, database.url(), ["INSERT", "WITH", "count"]);
    const db = d1({ url, token: database.token });
    await db.exec("CREATE TABLE t (v)");
    assert.equal((await db.prepare("INSERT INTO t VALUES (1)").run()).meta.last_row_id, 1);
    await db.prepare("WITH n AS (SELECT 2) INSERT INTO t SELECT * FROM n").run();
    assert.equal(await db.prepare("SELECT count(*) AS n FROM t").first("n"), 2);
  });

  it("takes a text that was cut inside an emoji", async () => {
    const database = await cluster.newDatabase();
    const db = d1({ url: database.url(), token: database.token });
    const cut = "a\u{1F389}".slice(0, 2);
    const both = db.prepare(`SELECT ? || '${cut}' AS text`).bind(cut);
    assert.equal(await both.first("text"), "a\uFFFDa\uFFFD");
  });

  it("loses no update among batches that read and then write", async () => {
    const database = await cluster.newDatabase();
    const db = d1({ url: database.url().replace(/\/$/, ""), token: database.token });
    await db.exec("CREATE TABLE t (n); INSERT INTO t VALUES (0)");
    const steps = [db.prepare("SELECT n FROM t"), db.prepare("UPDATE t SET n = n + 1")];
    const done = await Promise.all(
      Array.from({ length: 30 }, () => db.batch<{ n: number }>(steps)),
    );
    assert.equal(new Set(done.map(([read]) => read?.results[0]?.n)).size, 30);
  });

  it("refuses to tell of an earlier call's write", async () => {
    const database = await cluster.newDatabase();
    const db = d1({ url: database.url(), token: database.token });
    await db.exec(`CREATE TABLE changes (v)
      CREATE TRIGGER noted AFTER DELETE ON changes BEGIN SELECT last_insert_rowid(); END`);
    const insert = db.prepare("INSERT INTO changes (v) VALUES (7) RETURNING last_insert_rowid()");
    assert.deepEqual(await insert.raw(), [[1]]);
    for (const sql of [
      "INSERT INTO changes VALUES (LAST_INSERT_ROWID ())",
      "SELECT changes()",
      "UPDATE changes SET v = 8; SELECT last_insert_rowid()",
    ]) {
      await assert.rejects(db.prepare(sql).run(), /sees only its own batch/);
    }
    assert.deepEqual(await db.prepare("SELECT v FROM changes").raw(), [[7]]);
  });

  it("refuses a setting that would end before any statement has used it", async () => {
    const database = await cluster.newDatabase("CREATE TABLE t (v CHECK (v > 0))");
    const db = d1({ url: database.url(), token: database.token });
    const lax = db.prepare("PRAGMA main.'ignore_check_constraints' = ON");
    const insert = db.prepare("INSERT INTO t VALUES (0)");
    await assert.rejects(lax.run(), /would end with this call/);
    await assert.rejects(db.batch([db.prepare("SELECT 1"), lax]), /would end with this call/);
    await db.batch([lax, insert, db.prepare("PRAGMA ignore_check_constraints = OFF")]);
    assert.deepEqual(await database.column("SELECT v FROM t"), [0]);
  });

  it("finds a long number that D1 had stored as text, as the manual says", async () => {
    const database = await cluster.newDatabase(
      "CREATE TABLE t (k TEXT); INSERT INTO t VALUES ('1.76000000012346e+15')",
    );
    const db = d1({ url: database.url(), token: database.token });
    const count = (value: string) =>
      db.prepare(`SELECT count(*) n FROM t WHERE k = ${value}`).bind(1760000000123456).first("n");
    assert.deepEqual([await count("?"), await count("printf('%!.15g', ?)")], [0, 1]);
  });

  it("says when a write that has failed may have been applied", async (test) => {
    const statuses = [504, 401];
    const edge = createServer((_, reply) => reply.writeHead(statuses.shift() ?? 400).end());
    await once(edge.listen(0, "127.0.0.1"), "listening");
    test.after(() => edge.close());
    const db = d1({
      url: `http://127.0.0.1:${(edge.address() as AddressInfo).port}`,
      token: "any",
    });
    await assert.rejects(db.prepare("DELETE FROM t").run(), /HTTP 401.*may have been applied/);
  });

  it("names the cause of a refusal", async () => {
    const database = await cluster.newDatabase();
    const db = d1({ url: database.url(), token: "wrong" });
    await assert.rejects(db.prepare("SELECT 1").all(), /D1_ERROR: HTTP 401: .*token/);
  });
});
