import assert from "node:assert/strict";
import { it } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Database } from "./support/account.js";
import { Cluster } from "./support/cluster.js";
import type { Pipeline, StmtResult } from "./support/hrana.js";
import { call, ok } from "./support/http.js";
import type { Node } from "./support/node.js";
import { frame, Raw } from "./support/raw.js";

const cluster = await Cluster.start("paused-edge");

async function edgesOf(database: Database): Promise<{ near: number; far: Node }> {
  const near = cluster.edgeAt(await cluster.leaderOf(database));
  const far = cluster.withRole("edge").find((node) => cluster.edgeAt(node) !== near);
  assert.ok(far);
  return { near, far };
}

it("a try that waited at a paused edge does not pay once its repeat has been refused", async () => {
  await cluster.settled();
  const database = await cluster.newDatabase("CREATE TABLE money (x); CREATE TABLE payments (x)");
  const { near, far } = await edgesOf(database);
  const stmt = { sql: "INSERT INTO payments SELECT x FROM money" };
  const pay = (edge: number) =>
    call<Pipeline>(`${database.url(edge)}v3/pipeline`, {
      token: database.token,
      headers: { "Idempotency-Key": "payment" },
      body: { requests: [{ type: "execute", stmt }, { type: "close" }] },
    });
  const paid = async (edge: number) => {
    const [result] = ok(await pay(edge)).results;
    assert.ok(result?.type === "ok");
    return (result.response.result as StmtResult).affected_row_count;
  };

  far.pause();
  const first = pay(cluster.edgeAt(far));
  await sleep(500);
  assert.equal(await paid(near), 0);
  await database.column("INSERT INTO money VALUES (10)", near);
  far.resume();

  // Its client has not hung up.
  assert.equal((await first).status, 503);
  assert.deepEqual(await database.column("SELECT count(*) FROM payments", near), [0]);
  assert.equal(await paid(near), 1);
});

it("writes whose clients gave up on a paused edge replace no later write", async () => {
  await cluster.settled();
  const database = await cluster.newDatabase(
    "CREATE TABLE t (k, v); INSERT INTO t VALUES ('http', 0), ('socket', 0), ('patient', 0)",
  );
  const { near, far } = await edgesOf(database);
  const url = new URL(database.url(cluster.edgeAt(far)));
  const update = (key: string) => ({
    type: "execute",
    stmt: { sql: `UPDATE t SET v = 'first' WHERE k = '${key}'` },
  });
  const post = async (key: string) => {
    const body = JSON.stringify({ requests: [update(key), { type: "close" }] });
    const raw = await Raw.open(url.href);
    await raw.head(`POST ${url.pathname}v3/pipeline`, [
      `Authorization: Bearer ${database.token}`,
      `Content-Length: ${body.length}`,
    ]);
    await raw.send(body);
    return raw;
  };
  await database.column("SELECT 1", cluster.edgeAt(far));
  const socket = await Raw.webSocket(database, cluster.edgeAt(far));

  far.pause();
  for (const request of [{ type: "open_stream" }, update("socket")]) {
    const message = { type: "request", request_id: 1, request: { ...request, stream_id: 1 } };
    await socket.send(frame(JSON.stringify(message)));
  }
  socket.socket.destroy();
  (await post("http")).socket.destroy();
  const patient = await post("patient");
  patient.socket.end();
  await database.column("UPDATE t SET v = 'later' WHERE k != 'patient'", near);
  far.resume();

  // One that has only finished sending is served.
  assert.match(await patient.ended, /^HTTP\/1.1 200 OK/);
  await sleep(500);
  assert.deepEqual(await database.column("SELECT v FROM t", near), ["later", "later", "first"]);
});
