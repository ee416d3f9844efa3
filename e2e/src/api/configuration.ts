import assert from "node:assert/strict";
import { describe, it } from "node:test";
import { Database } from "../support/account.js";
import { assertError, ok } from "../support/http.js";
import { eventually, times } from "../support/wait.js";
import { cluster } from "./cluster.js";

const TABLE = "CREATE TABLE t (x)";
const INSERT = "INSERT INTO t VALUES (1)";
const BLOCKED = { code: "BLOCKED" };

const NO_LIMITS = {
  requests_per_second: null,
  request_millis: null,
  quota: { rows_read: null, rows_written: null, cpu_ms: null, egress_bytes: null },
};

async function configure(database: Database, body: object): Promise<unknown> {
  const path = `/databases/${database.name}/configuration`;
  return ok(await database.account.call(path, { method: "PATCH", body }, 1));
}

describe("rotating tokens", () => {
  it("voids a database's at once on every edge, in an open transaction too", async () => {
    const database = await cluster.newDatabase(TABLE);
    const stream = database.stream();
    await stream.run("BEGIN");
    await stream.run(INSERT);
    const { databases } = database.account.api(1);
    await databases.rotateTokens("app");
    assertError(await stream.post([{ type: "execute", stmt: { sql: "COMMIT" } }]), 401);
    await times(3, async (edge) => {
      assertError(await database.probe(edge), 401);
    });
    for (const token of [
      (await databases.createToken("app")).jwt,
      await database.account.groupToken(),
    ]) {
      assert.deepEqual(await database.withToken(token).column("SELECT x FROM t"), []);
    }
  });

  it("voids a group's on every edge, and leaves its databases' own", async () => {
    const database = await cluster.newDatabase();
    const old = database.withToken(await database.account.groupToken());
    await times(3, async (edge) => ok(await old.probe(edge)));
    await database.account.api().groups.rotateTokens("default");
    assertError(await old.probe(0), 401, /rotated/);
    const fresh = database.withToken(await database.account.groupToken(2));
    await times(3, async (edge) => {
      ok(await fresh.probe(edge));
      ok(await database.probe(edge));
      await eventually(async () => {
        assertError(await old.probe(edge), 401);
      }, 5_000);
    });
  });
});

describe("a database's configuration", () => {
  it("changes only in the fields that are given", async () => {
    const database = await cluster.newDatabase();
    await configure(database, { size_limit: "2mb", delete_protection: true });
    const expected = {
      size_limit: "2000000",
      block_reads: false,
      block_writes: true,
      accept_pushes: false,
      delete_protection: true,
      read_regions: null,
      ...NO_LIMITS,
    };
    assert.deepEqual(await configure(database, { block_writes: true }), expected);
    assert.deepEqual(ok(await database.account.call("/databases/app/configuration")), expected);
  });

  it("blocks writes and reads until it is changed back", async () => {
    const database = await cluster.newDatabase(TABLE);
    await configure(database, { block_writes: true });
    await assert.rejects(database.column(INSERT), BLOCKED);
    assert.deepEqual(await database.column("SELECT x FROM t"), []);
    await configure(database, { block_reads: true });
    await assert.rejects(database.column("SELECT x FROM t"), BLOCKED);
    await configure(database, { block_reads: false, block_writes: false });
    await database.column(INSERT);
    assert.deepEqual(await database.column("SELECT x FROM t"), [1]);
  });

  it("limits its size, from its creation on", async () => {
    const account = await cluster.newAccount();
    ok(await account.call("/databases", { body: { name: "small", size_limit: "100kb" } }));
    const { jwt } = await account.api().databases.createToken("small");
    const database = new Database(account, "small", "", jwt);
    const fill = "CREATE TABLE t AS SELECT zeroblob(200000)";
    await assert.rejects(database.column(fill), /limit/);
    await configure(database, { size_limit: "0" });
    await database.column(fill);
  });

  it("protects it from a delete", async () => {
    const database = await cluster.newDatabase();
    await configure(database, { delete_protection: true });
    assertError(await database.account.tryDelete("app"), 403, /protect/);
    await configure(database, { delete_protection: false });
    ok(await database.account.tryDelete("app"));
  });
});

describe("an account's settings", () => {
  it("change one at a time", async () => {
    const { slug } = await cluster.newAccount(5_000_000);
    const patch = async (body: object) =>
      ok(await cluster.admin(`/organizations/${slug}`, { method: "PATCH", body }));
    const { id } = ok(await cluster.admin<{ id: number }>(`/organizations/${slug}`));
    const expected = {
      id,
      slug,
      name: slug,
      storage_limit_bytes: 5_000_000,
      history_seconds: 60,
      accept_pushes: false,
      suspended: false,
      deleting: false,
      ...NO_LIMITS,
    };
    assert.deepEqual(await patch({ history_seconds: 60 }), expected);
    assert.deepEqual(await patch({ storage_limit_bytes: null }), {
      ...expected,
      storage_limit_bytes: null,
    });
  });
});
