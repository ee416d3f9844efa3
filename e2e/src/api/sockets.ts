import { createClient } from "@libsql/client";
import { openHttp, openWs, type Client } from "@libsql/hrana-client";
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

const PROTOBUF_CLIENTS: Record<string, (database: Database) => Client> = {
  WebSocket: (database) => openWs(socketUrl(database), database.token, 3),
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
