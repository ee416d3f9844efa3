import assert from "node:assert/strict";
import { it } from "node:test";
import { createClient } from "@libsql/client";
import { Cluster } from "./support/cluster.js";
import { isWaiting, sleep } from "./support/wait.js";

const cluster = await Cluster.start("dead-edge");

/** Far enough below the idle limit of 10 s, and far enough above the 2 s for a busy machine. */
const FREED_MS = 5_000;

/** A new database, an edge that does not lead it, and the index of another edge. */
async function setUp() {
  await cluster.settled();
  const database = await cluster.newDatabase("CREATE TABLE t(v)");
  const leader = await cluster.leaderOf(database);
  const node = cluster.withRole("edge").find(({ name }) => name !== leader.name);
  assert.ok(node);
  const edge = cluster.edgeAt(node);
  return { database, node, edge, otherEdge: edge + 1 };
}

it("an edge's pause ends no transaction, and its death frees a WebSocket's lock", async (test) => {
  const { database, node, edge, otherEdge } = await setUp();
  const url = database.url(edge).replace("http", "ws");
  const client = createClient({ url, authToken: database.token });
  test.after(() => {
    client.close();
  });
  const write = (value: string) =>
    database.client(otherEdge).execute("INSERT INTO t VALUES (?)", [value]);

  const paused = await client.transaction("write");
  await paused.execute("INSERT INTO t VALUES ('paused')");
  const afterPause = write("after the pause");
  node.pause();
  await sleep(2_500);
  node.resume();
  await paused.commit();
  await afterPause;

  const killed = await client.transaction("write");
  await killed.execute("INSERT INTO t VALUES ('killed')");
  const afterKill = write("after the kill");
  assert.ok(await isWaiting(afterKill));
  const start = performance.now();
  await Promise.all([node.kill(), afterKill]);
  const waitedMs = performance.now() - start;

  test.diagnostic(`the lock was free after ${Math.round(waitedMs)} ms`);
  assert.ok(waitedMs < FREED_MS);
  const values = await database.column("SELECT v FROM t", otherEdge);
  assert.deepEqual(values, ["paused", "after the pause", "after the kill"]);
  await node.start();
});

it("an HTTP transaction goes on at another edge, though a writer waits", async () => {
  const { database, node, edge, otherEdge } = await setUp();
  const stream = database.stream(edge);
  await stream.run("BEGIN");
  await stream.run("INSERT INTO t VALUES ('first')");
  const waiting = database.client(otherEdge).execute("INSERT INTO t VALUES ('second')");
  await node.kill();
  await sleep(2_500);

  const continued = database.stream(otherEdge);
  continued.baton = stream.baton;
  await continued.run("COMMIT");
  await waiting;
  assert.deepEqual(await database.column("SELECT v FROM t", otherEdge), ["first", "second"]);
});
