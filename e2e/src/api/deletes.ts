import assert from "node:assert/strict";
import { describe, it } from "node:test";
import { assertError, ok } from "../support/http.js";
import { times } from "../support/wait.js";
import { cluster } from "./cluster.js";

describe("deleting a database", () => {
  it("ends its answers at once, on edges that have its route cached", async () => {
    const account = await cluster.newAccount();
    const groupToken = await account.groupToken();
    for (let i = 0; i < 9; i++) {
      const database = await account.create(`app-${i}`, "CREATE TABLE t (x)", i);
      const handles = [database, database.withToken(groupToken)];
      const probeAll = async () =>
        (await times(3, (edge) => Promise.all(handles.map((handle) => handle.probe(edge))))).flat();
      (await probeAll()).forEach(ok);
      await account.api(i + 1).databases.delete(database.name);
      for (const reply of await probeAll()) {
        assertError(reply, 404);
      }
    }
  });

  it("ends its open transactions, and the writes that wait behind them", async () => {
    const database = await cluster.newDatabase("CREATE TABLE t (x)");
    const writer = await database.client(1).transaction("write");
    await writer.execute("INSERT INTO t VALUES (1)");
    const reader = await database.client(2).transaction("read");
    await reader.execute("SELECT * FROM t");
    const queued = assert.rejects(database.column("INSERT INTO t VALUES (2)"));

    await database.account.api().databases.delete("app");
    await assert.rejects(reader.execute("SELECT * FROM t"));
    await assert.rejects(writer.commit());
    await queued;
    await database.account.assertUsage({ writes: 1, databases: 0 });
  });

  it("frees its name for a new database, which its token does not open", async () => {
    const old = await cluster.newDatabase("CREATE TABLE t (x)");
    const byName = old.withToken(await old.account.groupToken());
    await times(3, async (edge) => ok(await byName.probe(edge)));
    ok(await old.account.tryDelete("app"));
    const { database } = ok(await old.account.tryCreate("app", undefined, 1));

    assert.notEqual(database.DbId, old.id);
    await times(3, async (edge) => {
      assert.equal((await byName.probe(edge)).headers.get("flotilla-database-id"), database.DbId);
      assert.deepEqual(await byName.column("SELECT name FROM sqlite_schema", edge), []);
      assertError(await old.probe(edge), 403, /earlier database/);
    });
  });

  it("is a 404 the second time, unless it is a repeat, which spares a new database", async () => {
    const { account } = await cluster.newDatabase();
    ok(await account.tryDelete("app", "key"));
    assertError(await account.tryDelete("app", undefined, 1), 404);
    const successor = await account.create("app");
    assert.deepEqual(ok(await account.tryDelete("app", "key", 2)), { database: "app" });
    ok(await successor.probe());
  });
});
