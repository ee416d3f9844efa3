import assert from "node:assert/strict";
import { it } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Cluster } from "./support/cluster.js";
import type { Pipeline, StmtResult } from "./support/hrana.js";
import { call, ok } from "./support/http.js";

const cluster = await Cluster.start("refused-repeats");

it("a try that waited at a paused edge does not pay once its repeat has been refused", async () => {
  await cluster.settled();
  const database = await cluster.newDatabase("CREATE TABLE money (x); CREATE TABLE payments (x)");
  const near = cluster.edgeAt(await cluster.leaderOf(database));
  const far = cluster.withRole("edge").find((node) => cluster.edgeAt(node) !== near);
  assert.ok(far);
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
