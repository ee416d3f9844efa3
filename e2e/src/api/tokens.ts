import assert from "node:assert/strict";
import { describe, it } from "node:test";
import { Database } from "../support/account.js";
import { assertError, call } from "../support/http.js";
import { eventually } from "../support/wait.js";
import { cluster } from "./cluster.js";

const DENIED = [401, 403];

describe("tokens", () => {
  it("are needed for every query, and cannot be altered", async () => {
    const database = await cluster.newDatabase();
    const other = await database.account.create("other");
    const [header, claims] = database.token.split(".");
    const spliced = [header, claims, other.token.split(".")[2]].join(".");
    assertError(await call(`${database.url()}v2/pipeline`, { body: { requests: [] } }), 401);
    const last = database.token.charCodeAt(database.token.length - 1);
    // These two spell the same signature in other ways.
    const respelt = [
      database.token.slice(0, -1) + String.fromCharCode(last + 1),
      `${database.token}=`,
    ];
    for (const token of ["nonsense", spliced, ...respelt]) {
      assertError(await database.withToken(token).probe(), 401);
    }
  });

  it("open only their own database, group or account", async () => {
    const database = await cluster.newDatabase();
    const { account } = database;
    const sibling = await account.create("sibling");
    const stranger = await cluster.newDatabase();
    await account.api().groups.create("other", "site-1");
    const foreign = [
      sibling.token,
      stranger.token,
      await stranger.account.groupToken(),
      (await account.api().groups.createToken("other")).jwt,
      account.token,
      cluster.file.admin_token,
    ];
    for (const token of foreign) {
      assertError(await database.withToken(token).probe(), DENIED);
    }
    for (const token of [stranger.account.token, database.token, await account.groupToken()]) {
      assertError(await account.call("/databases", { token }), DENIED);
    }
  });

  it("do not open a later group of the same name", async () => {
    const account = await cluster.newAccount();
    const { groups, databases } = account.api();
    await groups.create("team", "site-1");
    const { jwt } = await groups.createToken("team");
    await groups.delete("team");
    await groups.create("team", "site-1");
    const { id } = await databases.create("app", { group: "team" });
    assertError(await new Database(account, "app", id, jwt).probe(), DENIED);
  });

  it("can be read-only", async () => {
    const database = await cluster.newDatabase("CREATE TABLE t (x); INSERT INTO t VALUES (1)");
    const { databases, groups } = database.account.api();
    const options = { authorization: "read-only" } as const;
    for (const { jwt } of [
      await databases.createToken("app", options),
      await groups.createToken("default", options),
    ]) {
      const reader = database.withToken(jwt);
      assert.deepEqual(await reader.column("SELECT x FROM t"), [1]);
      for (const sql of ["DELETE FROM t", "DROP TABLE t", "PRAGMA user_version = 1"]) {
        await assert.rejects(reader.column(sql), /read.?only/i);
      }
    }
    assert.deepEqual(await database.column("SELECT x FROM t"), [1]);
  });

  it("expire, also on a stream that is open", async () => {
    const database = await cluster.newDatabase();
    const { jwt } = await database.account.api().databases.createToken("app", { expiration: "3s" });
    const stream = database.withToken(jwt).stream();
    await stream.run("SELECT 1");
    await eventually(async () => {
      assertError(await stream.post([{ type: "get_autocommit" }]), 401, /expired/);
    }, 10_000);
  });

  it("are not minted on bad terms, or for what does not exist", async () => {
    const { account } = await cluster.newDatabase();
    const mint = (path: string) => account.call(path, { method: "POST" });
    assertError(await mint("/databases/app/auth/tokens?expiration=soon"), 400, /expiration/);
    assertError(await mint("/databases/app/auth/tokens?authorization=all"), 400, /authorization/);
    assertError(await mint("/databases/app/auth/tokens?foreign_keys=0"), 400, /on or off/);
    const body = { fine_grained_permissions: [{ t: null, a: ["data_delete"] }] };
    const forTables = await account.call("/databases/app/auth/tokens?foreign_keys=off", { body });
    assertError(forTables, 400, /token for tables/);
    assertError(await mint("/databases/none/auth/tokens"), 404);
    assertError(await mint("/groups/none/auth/tokens"), 404);
  });

  it("do not let a baton reach another database, or outdo a read-only token", async () => {
    const database = await cluster.newDatabase("CREATE TABLE t (x)");
    const other = await database.account.create("other");
    const stream = database.stream();
    await stream.run("SELECT 1");

    const elsewhere = other.stream();
    elsewhere.baton = stream.baton;
    assertError(await elsewhere.post([{ type: "get_autocommit" }]), [400, ...DENIED]);

    const options = { authorization: "read-only" } as const;
    const { jwt } = await database.account.api().databases.createToken("app", options);
    const reader = database.withToken(jwt).stream();
    reader.baton = stream.baton;
    await reader.failure("INSERT INTO t VALUES (1)");
    assert.deepEqual(await database.column("SELECT x FROM t"), []);
  });
});
