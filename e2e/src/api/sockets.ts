import { createClient } from "@libsql/client";
import { openHttp, openWs, WebSocket, WsClient, type Client } from "@libsql/hrana-client";
import assert from "node:assert/strict";
import { describe, it } from "node:test";
import type { Database } from "../support/account.js";
import { configure } from "../support/reshape.js";
import { eventually, times } from "../support/wait.js";
import { cluster } from "./cluster.js";

const TABLE = "CREATE TABLE t (x)";

function socketUrl(database: Database): string {
  return database.url(1).replace(/^http/, "ws");
}

describe("@libsql/client over WebSocket", () => {
  it("runs statements, batches and transactions, many at once", async (test) => {
    const database = await cluster.newDatabase(TABLE);
    const client = createClient({ url: socketUrl(database), authToken: database.token });
    test.after(() => {
      client.close();
    });
    const sql = "INSERT INTO t VALUES (?)";
    await times(100, (x) => client.execute({ sql, args: [x] }));
    await client.batch(
      [100, 101].map((x) => ({ sql, args: [x] })),
      "write",
    );
    const transaction = await client.transaction("write");
    await transaction.execute("DELETE FROM t WHERE x < 100");
    assert.deepEqual(await database.column("SELECT count(*) FROM t"), [102]);
    await transaction.commit();
    assert.deepEqual(await database.column("SELECT x FROM t"), [100, 101]);
  });

  it("is told why its token is refused", async () => {
    const database = await cluster.newDatabase();
    const client = createClient({ url: socketUrl(database), authToken: database.account.token });
    await assert.rejects(client.execute("SELECT 1"), /API token cannot run SQL/);
    client.close();
  });

  it("rolls back the transaction of a client that goes away", async () => {
    const database = await cluster.newDatabase(TABLE);
    const client = createClient({ url: socketUrl(database), authToken: database.token });
    await (await client.transaction("write")).execute("INSERT INTO t VALUES ('lost')");
    client.close();
    await database.column("INSERT INTO t VALUES ('kept')");
    assert.deepEqual(await database.column("SELECT x FROM t"), ["kept"]);
  });
});

/** Its package has no types. */
const Socket = WebSocket as new (url: string, subprotocol: string) => object;

const PROTOBUF_CLIENTS: Record<string, (database: Database) => Client> = {
  // Left to itself, the client also offers JSON, which the edge prefers.
  WebSocket: (database) =>
    new WsClient(new Socket(socketUrl(database), "hrana3-protobuf"), database.token),
  HTTP: (database) => openHttp(database.url(1), database.token, undefined, undefined, 3),
};

for (const [transport, open] of Object.entries(PROTOBUF_CLIENTS)) {
  describe(`Hrana 3 as protobuf over ${transport}`, () => {
    it("carries every kind of value, and a long cursor", async (test) => {
      const client = open(await cluster.newDatabase());
      test.after(() => {
        client.close();
      });
      assert.equal(await client.getVersion(), 3);
      client.intMode = "bigint";
      const stream = client.openStream();
      const values = [null, -(2n ** 63n), 0.1, "żółć 🐢", new Uint8Array([0, 255]).buffer];
      const sql = "SELECT ?, ?, ?, ?, ?, -1e999, CAST(x'61ff' AS TEXT)";
      const { row } = await stream.queryRow([sql, values]);
      assert.deepEqual(Array.from(row ?? []), [...values, -Infinity, "a\uFFFD"]);

      const batch = stream.batch(true);
      const counted = batch
        .step()
        .query("WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 20000) SELECT i FROM n");
      await batch.execute();
      const expected = Array.from({ length: 20_000 }, (_, index) => BigInt(index + 1));
      assert.deepEqual(
        (await counted)?.rows.map((each) => each[0]),
        expected,
      );
    });
  });
}

describe("a WebSocket's stream", () => {
  for (const first of ["SELECT 1", "PRAGMA foreign_keys = OFF", "CREATE TEMP TABLE report (n)"]) {
    it(`outlasts a write that a quota refuses, after ${first}`, async (test) => {
      const database = await cluster.newDatabase("CREATE TABLE t AS SELECT 1 AS n");
      await configure(database, { quota: { rows_written: 0 } });
      await eventually(async () => {
        assert.equal((await database.probe(0, "UPDATE t SET n = 1")).status, 429);
      });
      const client = openWs(socketUrl(database), database.token, 3);
      test.after(() => {
        client.close();
      });
      const stream = client.openStream();
      await stream.run(first);
      await assert.rejects(stream.run("UPDATE t SET n = 2"), { code: "QUOTA_EXCEEDED" });
      assert.equal((await stream.queryValue("SELECT n FROM t")).value, 1);
    });
  }
});

describe("@libsql/hrana-client's cursor", () => {
  it("gives the true last rowid over a WebSocket, and none as protobuf over HTTP", async () => {
    const database = await cluster.newDatabase(TABLE);
    const told = [];
    for (const client of [
      openWs(socketUrl(database), database.token, 3),
      openHttp(database.url(), database.token, undefined, undefined, 3),
    ]) {
      await client.getVersion();
      const batch = client.openStream().batch(true);
      const result = batch.step().run("INSERT INTO t DEFAULT VALUES");
      await batch.execute();
      told.push((await result)?.lastInsertRowid);
      client.close();
    }
    assert.deepEqual(told, [1n, undefined]);
  });
});

describe("a WebSocket's stream that closes just after it has turned foreign keys off", () => {
  const OFF = "PRAGMA foreign_keys = OFF";
  const FAMILY = `CREATE TABLE parent (id INTEGER PRIMARY KEY); INSERT INTO parent VALUES (1);
    CREATE TABLE child (id REFERENCES parent ON DELETE CASCADE); INSERT INTO child VALUES (1)`;

  for (const script of [OFF, `${OFF}; BEGIN; ${TABLE}; COMMIT;`, OFF.padEnd(20_000)])
    it(`has the socket's next request fail, and those behind that: ${script.length} bytes`, async (test) => {
      const database = await cluster.newDatabase(FAMILY);
      const client = openWs(socketUrl(database), database.token);
      test.after(() => {
        client.close();
      });
      await client.getVersion();
      const first = client.openStream();
      await first.sequence(script);
      first.close();
      const next = client.openStream();
      const outcomes = [next.run("SELECT 1"), next.run("DELETE FROM parent")];
      await Promise.all(outcomes.map((each) => assert.rejects(each, /--foreign-keys-off/)));
      assert.equal((await client.openStream().queryValue("SELECT id FROM child")).value, 1);
    });

  it("unless it has used the setting, or has loaded a dump into an empty database", async (test) => {
    const database = await cluster.newDatabase();
    const client = openWs(socketUrl(database), database.token);
    test.after(() => {
      client.close();
    });
    await client.getVersion();
    for (const scripts of [[`${OFF}; BEGIN; ${FAMILY}; COMMIT;`], [OFF, "DELETE FROM parent"]]) {
      const stream = client.openStream();
      for (const script of scripts) await stream.sequence(script);
      stream.close();
      assert.equal((await client.openStream().queryValue("SELECT id FROM child")).value, 1);
    }
  });
});
