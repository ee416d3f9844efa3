import assert from "node:assert/strict";
import { it } from "node:test";
import { Database } from "./support/account.js";
import { Cluster, type Status } from "./support/cluster.js";
import { run } from "./support/command.js";
import { assertError, ok } from "./support/http.js";
import type { Node } from "./support/node.js";
import { olderSqlite, skip } from "./support/sqlite.js";
import { eventually, times } from "./support/wait.js";

const VERSION = "SELECT sqlite_version()";

async function restart(node: Node, library?: string): Promise<void> {
  await node.kill();
  const setting = library === undefined ? [] : [`FLOTILLA_SQLITE_LIBRARY=${library}`];
  await node.start(["env", ...setting, ...node.entry.command]);
}

it("the default SQLite is no older than Turso's", async () => {
  const cluster = await Cluster.start("sqlite-default", ["--sites", "1"]);
  const database = await cluster.newDatabase(
    "CREATE TABLE t (at DEFAULT (unixepoch('subsec') * 1000)); INSERT INTO t DEFAULT VALUES",
  );
  const sql = "SELECT concat(typeof(at), ' ', typeof(jsonb('1'))) FROM t";
  assert.deepEqual(await database.column(sql), ["real blob"]);
});

it("a node refuses an older one, and says where a newer is", { skip }, async () => {
  const cluster = await Cluster.plan("sqlite-refused", ["--sites", "1"]);
  const env = { FLOTILLA_SQLITE_LIBRARY: await olderSqlite("3.44.2") };
  const { status, stderr } = await run([...cluster.upArguments, "--detach"], { env });
  assert.equal(status, 1);
  assert.match(stderr, /3\.44\.2 is too old.* 3\.49 or later, and brings one at .*libsqlite3\.so/);
});

it("a database never runs on an older SQLite than has written it", { skip }, async () => {
  const cluster = await Cluster.start("sqlite-upgrade");
  const library = await olderSqlite("3.49.1");
  await Promise.all(cluster.nodes.map((node) => restart(node, library)));
  await cluster.healthy();
  const database = await cluster.newDatabase("CREATE TABLE t (x)");
  const first = cluster.node("site-1-a"); // Its shard's usual leader.
  const edge = cluster.edgeAt(first) + 1;
  const [older] = await database.column(VERSION);

  await restart(first);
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
  await first.start(["env", `FLOTILLA_SQLITE_LIBRARY=${library}`, ...first.entry.command]);
  await restart(cluster.withRole("host").find((node) => node !== first) ?? assert.fail());
  await times(3, (at) =>
    eventually(async () => {
      assert.deepEqual(await database.column(`${VERSION} FROM t`, at), [newer]);
    }),
  );
});
