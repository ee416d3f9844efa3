import assert from "node:assert/strict";
import { describe, it } from "node:test";
import { assertError, call, ok } from "../support/http.js";
import { minted } from "../support/reshape.js";
import { isWaiting, times } from "../support/wait.js";
import { cluster } from "./cluster.js";

const COUNTER = "CREATE TABLE counter (n); INSERT INTO counter VALUES (0)";

describe("streams", () => {
  it("keep their PRAGMAs, temporary tables and last row id to themselves", async () => {
    const database = await cluster.newDatabase(COUNTER);
    const first = database.stream();
    assert.deepEqual(await first.run("PRAGMA foreign_keys"), ["1"]);
    // Only such a token may send this PRAGMA over HTTP. It changes no stream by itself.
    const lax = (await minted(database, "?foreign_keys=off")).stream();
    lax.baton = first.baton;
    assert.deepEqual(await lax.run("PRAGMA foreign_keys"), ["1"]);
    await lax.run("PRAGMA foreign_keys = OFF");
    first.baton = lax.baton;
    await first.run("PRAGMA recursive_triggers = ON");
    await first.run("CREATE TEMP TABLE scratch (x)");
    await first.run("INSERT INTO counter VALUES (1)");

    const assertFresh = async () => {
      const other = database.stream();
      assert.deepEqual(await other.run("PRAGMA foreign_keys"), ["1"]);
      assert.deepEqual(await other.run("PRAGMA recursive_triggers"), ["0"]);
      assert.deepEqual(
        await other.run("SELECT last_insert_rowid() + changes() + total_changes()"),
        ["0"],
      );
      assert.match((await other.failure("SELECT * FROM scratch")).message, /no such table/);
      await other.close();
    };
    await assertFresh();
    assert.deepEqual(await first.run("PRAGMA foreign_keys"), ["0"]);
    assert.deepEqual(await first.run("SELECT last_insert_rowid()"), ["2"]);
    await first.close();
    await assertFresh();
    await database.column("INSERT INTO counter VALUES (2)");
    await assertFresh();
  });

  it("read committed data beside a write transaction, and queue their writes behind it", async () => {
    const database = await cluster.newDatabase(COUNTER);
    const transaction = await database.client(0).transaction("write");
    await transaction.execute("UPDATE counter SET n = n + 1");

    const queued = database.column("UPDATE counter SET n = n * 10 RETURNING n", 1);
    assert.ok(await isWaiting(queued));
    assert.deepEqual(await database.column("SELECT n FROM counter", 2), [0]);
    await transaction.commit();
    assert.deepEqual(await queued, [10]);
  });

  it("lose no update when many transactions contend", async () => {
    const database = await cluster.newDatabase(COUNTER);
    await times(30, async (edge) => {
      const transaction = await database.client(edge).transaction("write");
      const { rows } = await transaction.execute("SELECT n FROM counter");
      await transaction.execute({
        sql: "UPDATE counter SET n = ?",
        args: [Number(rows[0]?.n) + 1],
      });
      await transaction.commit();
    });
    assert.deepEqual(await database.column("SELECT n FROM counter"), [30]);
  });

  it("keep their snapshot, and cannot write from a stale one", async () => {
    const database = await cluster.newDatabase(COUNTER);
    const stream = database.stream();
    await stream.run("BEGIN");
    assert.deepEqual(await stream.run("SELECT n FROM counter"), ["0"]);
    await database.column("UPDATE counter SET n = 5", 1);

    assert.deepEqual(await stream.run("SELECT n FROM counter"), ["0"]);
    assert.equal(
      (await stream.failure("UPDATE counter SET n = n + 1")).code,
      "SQLITE_BUSY_SNAPSHOT",
    );
    await stream.run("ROLLBACK");
    assert.deepEqual(await stream.run("SELECT n FROM counter"), ["5"]);
  });

  it("refuse writes in a read transaction", async () => {
    const database = await cluster.newDatabase(COUNTER);
    const client = database.client();
    const refused = { code: "SQLITE_READONLY" };
    await assert.rejects(client.batch(["DELETE FROM counter"], "read"), refused);
    const transaction = await client.transaction("read");
    await assert.rejects(transaction.execute("DROP TABLE counter"), refused);
    assert.equal((await transaction.execute("SELECT n FROM counter")).rows.length, 1);
    await transaction.commit();

    const stream = database.stream();
    await stream.run("begin /* only looks */ transaction readonly;");
    assert.equal((await stream.failure("UPDATE counter SET n = 1")).code, refused.code);
    await stream.run("COMMIT");
    assert.deepEqual(await stream.run("UPDATE counter SET n = n + 2 RETURNING n"), ["2"]);
  });

  it("do not tell a repeated COMMIT that it was rolled back", async () => {
    const database = await cluster.newDatabase(COUNTER);
    const stream = database.stream();
    await stream.run("BEGIN");
    await stream.run("UPDATE counter SET n = n + 1");
    const { baton } = stream;
    await stream.run("COMMIT");

    stream.baton = baton;
    const { message } = await stream.failure("COMMIT");
    assert.match(message, /unknown/);
    assert.doesNotMatch(message, /rolled back/);
    assert.deepEqual(await database.column("SELECT n FROM counter"), [1]);
  });

  it("give 409 to a keyed transaction that is run again and was shown other row ids", async () => {
    const database = await cluster.newDatabase(COUNTER);
    const send = (key: string, baton: string | null, ...texts: string[]) =>
      call<{ baton: string }>(`${database.url()}v3/pipeline`, {
        token: database.token,
        headers: { "idempotency-key": key },
        body: { baton, requests: texts.map((sql) => ({ type: "execute", stmt: { sql } })) },
      });
    const run = async (key: string, sql: string) => {
      const { baton } = ok(await send(`write-${key}`, null, "BEGIN", sql));
      return send(`commit-${key}`, baton, "COMMIT");
    };

    ok(await run("same", "UPDATE counter SET n = n + 1"));
    ok(await run("same", "UPDATE counter SET n = n + 1"));
    ok(await run("other", "INSERT INTO counter VALUES (7)"));
    assertError(await run("other", "INSERT INTO counter VALUES (7)"), 409, /committed before/);
    assert.deepEqual(await database.column("SELECT n FROM counter"), [1, 7]);
  });

  it("see another stream's migration", async () => {
    const database = await cluster.newDatabase(COUNTER);
    const stream = database.stream();
    await stream.run("SELECT * FROM counter");
    await database
      .client(1)
      .executeMultiple("DROP TABLE counter; CREATE TABLE counter AS SELECT 'new' AS m");
    assert.deepEqual(await stream.run("SELECT * FROM counter"), ["new"]);
  });
});
