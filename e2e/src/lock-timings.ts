// Times a turn at one database's write lock, on a local cluster:
//   npm run timings:lock
// Clients that never pause keep the lock's queue full, so a turn is the time between two commits.
import assert from "node:assert/strict";
import { it } from "node:test";
import type { Database } from "./support/account.js";
import { Cluster } from "./support/cluster.js";
import { ok } from "./support/http.js";
import { times } from "./support/wait.js";

const CLIENTS = 8;
const TURNS = 1_000;
const WARM_UP_ROUNDS = 3;

const execute = (sql: string) => ({ type: "execute", stmt: { sql } });
const cluster = await Cluster.start("lock-timings");

/** The mean time of one of TURNS calls, which the clients share. */
async function millisEach(clients: number, call: () => Promise<unknown>): Promise<number> {
  const start = performance.now();
  await times(clients, async () => {
    for (let done = 0; done < TURNS / clients; done++) {
      await call();
    }
  });
  return (performance.now() - start) / TURNS;
}

/** It keeps the lock over two round trips. */
async function transact(database: Database, edge: number, first: string[]): Promise<void> {
  const stream = database.stream(edge);
  ok(await stream.post(first.map(execute)));
  await stream.run("UPDATE t SET n = n + 1");
  ok(await stream.post([execute("COMMIT"), { type: "close" }]));
}

async function measure(database: Database, edge: number): Promise<Record<string, number>> {
  const nothing = () => fetch(`${cluster.edge(edge)}/health`).then((reply) => reply.text());
  const read = () => database.stream(edge).post([execute("SELECT 1"), { type: "close" }]);
  const turn = (...first: string[]) => millisEach(CLIENTS, () => transact(database, edge, first));
  return {
    "empty request": await millisEach(1, nothing),
    "SELECT 1": await millisEach(1, read),
    "turn that begins alone": await turn("BEGIN IMMEDIATE"),
    "turn that begins with a read": await turn("BEGIN IMMEDIATE", "SELECT n FROM t"),
  };
}

it("times a turn at the write lock", async () => {
  await cluster.settled();
  const database = await cluster.newDatabase("CREATE TABLE t AS SELECT 0 AS n");
  const home = cluster.edgeAt(await cluster.leaderOf(database));
  let commits = 0;
  for (let round = 0; round <= WARM_UP_ROUNDS; round++) {
    for (const edge of [home, home + 1]) {
      const millis = await measure(database, edge);
      commits += 2 * TURNS;
      if (round === WARM_UP_ROUNDS) {
        const figures = Object.entries(millis).map(([what, ms]) => `${what} ${ms.toFixed(2)} ms`);
        console.log(`${edge === home ? "The leader's" : "Another"} edge: ${figures.join(", ")}`);
      }
    }
  }
  assert.deepEqual(await database.column("SELECT n FROM t"), [commits]);
});
