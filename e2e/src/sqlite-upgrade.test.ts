import assert from "node:assert/strict";
import { it } from "node:test";
import { Database } from "./support/account.js";
import { Cluster, type Status } from "./support/cluster.js";
import { assertError, ok } from "./support/http.js";
import type { Node } from "./support/node.js";
import { eventually, times } from "./support/wait.js";

const NEWER = process.env.FLOTILLA_TEST_SQLITE_LIBRARY;
const skip = NEWER === undefined && "FLOTILLA_TEST_SQLITE_LIBRARY names no newer SQLite";
const VERSION = "SELECT sqlite_version()";

async function upgrade(node: Node): Promise<void> {
  await node.kill();
  await node.start(["env", `FLOTILLA_SQLITE_LIBRARY=${NEWER ?? ""}`, ...node.entry.command]);
}

it("a database never runs on an older SQLite than has written it", { skip }, async () => {
  const cluster = await Cluster.start("sqlite-upgrade");
  const database = await cluster.newDatabase("CREATE TABLE t (x)");
  const first = await cluster.leaderOf(database);
  const edge = cluster.edgeAt(first) + 1;
  const [older] = await database.column(VERSION);

  await upgrade(first);
  await eventually(async () => {
    assert.notDeepEqual(await database.column(VERSION), [older]);
  });
  const [newer] = await database.column("INSERT INTO t VALUES (sqlite_version()) RETURNING x");
  const branch = { name: "branch", token: true, seed: { type: "database", name: "app" } };
  ok(await database.account.call("/databases", { body: branch }));
  const untouched = await database.account.create("untouched");

  // With the only upgraded host gone, what it wrote waits, and the rest goes on.
  await first.kill();
  const refusal = new RegExp(`SQLite ${newer as string} has written it.* only ${older as string}`);
  const token = await database.account.groupToken(edge);
  for (const name of ["app", "branch"]) {
    await eventually(async () => {
      assertError(await new Database(database.account, name, "", token).probe(edge), 503, refusal);
    });
  }
  await eventually(async () => {
    assertError(await database.probe(edge), 503, refusal);
    assert.match(ok(await cluster.admin<Status>("/status", {}, edge)).stuck.join(), refusal);
    assert.deepEqual(await untouched.column(VERSION, edge), [older]);
  });

  // One upgraded member is enough, even if it is not the shard's usual leader.
  await first.start();
  await upgrade(cluster.withRole("host").find((node) => node !== first) ?? assert.fail());
  await times(3, (at) =>
    eventually(async () => {
      assert.deepEqual(await database.column(`${VERSION} FROM t`, at), [newer]);
    }),
  );
});
