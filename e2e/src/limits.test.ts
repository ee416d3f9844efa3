import assert from "node:assert/strict";
import { describe, it } from "node:test";
import { gzipSync } from "node:zlib";
import { Cluster } from "./support/cluster.js";
import type { StmtResult } from "./support/hrana.js";
import { ok } from "./support/http.js";
import { eventually, sleep, times } from "./support/wait.js";

// The limits whose defaults take too long to reach, on the smallest cluster.
const limits = [
  "request_millis=4000",
  "idle_transaction_millis=2000",
  "idle_stream_millis=5000",
  "database_bytes=3000000",
  "transaction_bytes=2500000",
  "history_bytes=4000000",
];
const cluster = await Cluster.start("limits", [
  ...["--sites", "1", "--object-memory", "2000000"],
  ...limits.flatMap((limit) => ["--limit", limit]),
]);

const ENDLESS = "WITH n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n)";

describe("an operator's limits", () => {
  it("stop an endless query, undo its changes, and let its neighbours work meanwhile", async () => {
    const database = await cluster.newDatabase("CREATE TABLE t (x)");
    const neighbour = await cluster.newDatabase("CREATE TABLE t (x)");
    const sql = `${ENDLESS} INSERT INTO t SELECT i FROM n WHERE i < 10`;
    const endless = database.stream().failure(sql);
    const node = cluster.node("site-1-a");
    await eventually(async () => {
      assert.ok((await node.metric("flotilla_objects_heavy_requests_total")) > 0);
    });
    const writes = times(10, () => neighbour.column("INSERT INTO t VALUES (1)"));
    assert.equal(await Promise.race([writes.then(() => "neighbour"), endless]), "neighbour");
    assert.match((await endless).message, /4,?000 ms|4 s/);
    assert.deepEqual(await database.column("SELECT x FROM t"), []);
  });

  it("fail a check that runs out of time, which finds no damage", async () => {
    const database = await cluster.newDatabase("CREATE TABLE t AS SELECT zeroblob(2400000)");
    // The checks run until the time is up, and nearly all of it is spent among their pages.
    const check = { type: "execute", stmt: { sql: "PRAGMA quick_check" } };
    const { results } = ok(await database.stream().post(Array<object>(20_000).fill(check)));
    const verdicts = results.map((it) =>
      it.type === "ok" ? (it.response.result as StmtResult).rows[0]?.[0]?.value : it.error.code,
    );
    assert.deepEqual([...new Set(verdicts)], ["ok", "SQLITE_INTERRUPT"]);
  });

  it("keep a history whole past history_bytes, while the disk has room", async () => {
    const database = await cluster.newDatabase("CREATE TABLE doc AS SELECT 0 AS body");
    const born = await database.historyFrom();
    for (let i = 0; i < 40; i++) {
      await database.column("UPDATE doc SET body = randomblob(500000)");
    }

    await eventually(async () => {
      const { writes, history_bytes } = await database.account.usage();
      assert.equal(writes, 41);
      assert.ok(history_bytes > 19_000_000, String(history_bytes));
    });
    await sleep(2500); // Two passes of the trimmer.
    assert.equal(await database.historyFrom(), born);
    assert.deepEqual(await database.column("SELECT length(body) FROM doc"), [500000]);
  });

  it("roll back an idle transaction, whose later statements never run", async () => {
    const database = await cluster.newDatabase("CREATE TABLE t (x)");
    const stream = database.stream();
    await stream.run("BEGIN");
    await stream.run("INSERT INTO t VALUES ('idle')");
    await database.column("INSERT INTO t VALUES ('queued')");

    assert.match((await stream.failure("INSERT INTO t VALUES ('late')")).message, /2,?000 ms|2 s/);
    await stream.failure("INSERT INTO t VALUES ('later')");
    await stream.failure("COMMIT");
    assert.deepEqual(await database.column("SELECT x FROM t"), ["queued"]);
  });

  it("end a stream that is idle, and no other", async () => {
    const database = await cluster.newDatabase();
    const [idle, busy] = [database.stream(), database.stream()];
    await idle.run("CREATE TEMP TABLE t (x)");
    await busy.run("CREATE TEMP TABLE t (x)");
    for (let second = 0; second < 7; second++) {
      await sleep(1_000);
      await busy.run("SELECT * FROM t");
    }
    assert.equal((await idle.failure("SELECT 1")).code, "STREAM_EXPIRED");
  });

  it("keep a database within its size", async () => {
    const database = await cluster.newDatabase("CREATE TABLE t (x)");
    const insert = "INSERT INTO t VALUES (zeroblob(2000000))";
    await database.column(insert);
    await assert.rejects(database.column(insert), /3,?000,?000/);
    assert.deepEqual(await database.column("SELECT count(*) FROM t"), [1]);
  });

  it("refuse a transaction that changes too much, and keep none of it", async () => {
    const database = await cluster.newDatabase("CREATE TABLE t (x)");
    const insert = "INSERT INTO t VALUES (zeroblob(1300000))";
    await assert.rejects(
      database.column(`${insert}, (zeroblob(1300000))`),
      /2500000 bytes on the bytes that a transaction changes/,
    );
    assert.deepEqual(await database.column("SELECT count(*) FROM t"), [0]);
    await database.column(insert);
  });

  it("refuse a VACUUM that would rewrite more than a transaction may, and say what to do", async () => {
    const database = await cluster.newDatabase("CREATE TABLE t (x)");
    await database.column("INSERT INTO t VALUES (zeroblob(1400000))");
    await database.column("INSERT INTO t VALUES (zeroblob(1400000))");
    await assert.rejects(database.column("VACUUM"), /VACUUM would rewrite more .* export a dump/);
    await database.column("DELETE FROM t WHERE rowid = 1");
    await database.column("VACUUM");
    assert.deepEqual(await database.column("PRAGMA freelist_count"), [0]);
  });

  it("keep nothing in free pages, which no limit counts", async () => {
    const database = await cluster.newDatabase("CREATE TABLE t AS SELECT randomblob(2000000)");
    await database.column("DELETE FROM t");
    const headers = { authorization: `Bearer ${database.token}` };
    const file = await (await fetch(`${database.url()}export`, { headers })).arrayBuffer();
    assert.ok(file.byteLength > 2_000_000 && gzipSync(file).length < 20_000);
  });

  it("put databases to sleep when memory is short, and wake them with their data", async () => {
    const account = await cluster.newAccount();
    const databases = [];
    for (let i = 0; i < 200; i++) {
      databases.push(await account.create(`app-${i}`, `CREATE TABLE t AS SELECT ${i} AS x`));
    }
    const woken = () => cluster.node("site-1-a").metric("flotilla_objects_woken_total");
    const before = await woken();
    for (const [i, database] of databases.entries()) {
      assert.deepEqual(await database.column("SELECT x FROM t"), [i]);
    }
    assert.ok((await woken()) > before);
  });
});
