import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { join } from "node:path";
import { it } from "node:test";
import { promisify } from "node:util";
import { Cluster } from "./support/cluster.js";
import { assertError } from "./support/http.js";
import { eventually } from "./support/wait.js";

const cluster = await Cluster.plan("crash");
const library = join(import.meta.dirname, "crash.so");
const source = join(import.meta.dirname, "../../src/test/c/crash.c");
await promisify(execFile)("gcc", ["-shared", "-fPIC", "-o", library, source]);
process.env.LD_PRELOAD = library;
await cluster.up();

it("a statement that crashes its leader is not sent to the next, and the shard goes on", async () => {
  const database = await cluster.newDatabase("CREATE TABLE t AS SELECT 1 AS x");
  const leader = await cluster.leaderOf(database);
  const edge = cluster.edgeAt(leader) + 1;

  const reply = await database.probe(edge, "UPDATE t SET x = acosh(x + 1)");

  assertError(reply, 503, /leader was lost while it ran this long request/);
  assert.deepEqual(await database.column("SELECT x FROM t", edge), [1]);
  await eventually(() => {
    assert.deepEqual(
      cluster.nodes.filter((node) => !node.isRunning),
      [leader],
    );
    return Promise.resolve();
  });
});
