import assert from "node:assert/strict";
import { it } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Database } from "./support/account.js";
import { Cluster } from "./support/cluster.js";
import type { Node } from "./support/node.js";
import { Raw } from "./support/raw.js";
import { eventually, times } from "./support/wait.js";
import { LOG_TABLE, Writers } from "./support/writers.js";

const LINKS = "flotilla_transport_query_links";

process.env["FLOTILLA_JAVA_OPTS"] =
  `${process.env["FLOTILLA_JAVA_OPTS"] ?? ""} -Dflotilla.fronts=2`;
const cluster = await Cluster.start("query-links");

/** Reads at every edge until each of the leader's loops has a link to both other hosts. */
async function openLinks(database: Database, leader: Node): Promise<void> {
  await eventually(async () => {
    await times(90, (count) => database.column("SELECT 1", count % 3));
    assert.ok((await leader.metric(LINKS)) >= 4);
  });
}

it("transactions and large values cross the client loops' links", async () => {
  await cluster.settled();
  const database = await cluster.newDatabase("CREATE TABLE t (x)");
  const leader = await cluster.leaderOf(database);
  await openLinks(database, leader);
  const large = "large".repeat(400_000);

  await times(8, async (count) => {
    const stream = database.stream(cluster.edgeAt(leader) + 1 + (count % 2));
    await stream.run("BEGIN IMMEDIATE");
    await stream.run(`INSERT INTO t VALUES (${count})`);
    await stream.run(count < 4 ? "COMMIT" : "ROLLBACK");
  });
  const edge = cluster.edgeAt(leader) + 1;
  const [echo] = await database.column("SELECT ?", edge, [large]);

  assert.ok(echo === large);
  assert.deepEqual(await database.column("SELECT x FROM t ORDER BY x", edge), [0, 1, 2, 3]);
});

it("clients that pipeline get every answer while their writes wait", async () => {
  await cluster.settled();
  const database = await cluster.newDatabase("CREATE TABLE t (x)");
  const leader = await cluster.leaderOf(database);
  await openLinks(database, leader);
  const url = new URL(database.url(cluster.edgeAt(leader) + 1));
  const insert = { type: "execute", stmt: { sql: "INSERT INTO t VALUES (1)" } };
  const body = JSON.stringify({ requests: [insert, { type: "close" }] });
  const head = `Authorization: Bearer ${database.token}\r\nContent-Length: ${body.length}`;
  const write = `POST ${url.pathname}v3/pipeline HTTP/1.1\r\nHost: edge\r\n${head}\r\n\r\n${body}`;

  // The host asks the node's loop about these writes, while a client loop ends them.
  for (let round = 0; round < 10; round++) {
    const holder = database.stream(cluster.edgeAt(leader));
    const clients = await times(100, () => Raw.open(url.href));
    await holder.run("BEGIN IMMEDIATE");
    for (const client of clients) {
      await client.send(`${write}GET /health HTTP/1.1\r\nConnection: close\r\n\r\n`);
    }
    await sleep(120);
    await holder.run("ROLLBACK");
    for (const client of clients) {
      assert.match(await client.ended, /^HTTP\/1.1 200 OK.*HTTP\/1.1 200 OK/s);
    }
  }
  assert.deepEqual(await database.column("SELECT count(*) FROM t"), [1000]);
});

for (const fault of ["killed", "paused"] as const) {
  it(`writes on links to a leader that is ${fault} are each applied once`, async (test) => {
    await cluster.settled();
    const database = await cluster.newDatabase(LOG_TABLE);
    const leader = await cluster.leaderOf(database);
    await openLinks(database, leader);
    const writers = new Writers(database);
    test.after(() => writers.stop());
    await writers.progress();

    if (fault === "killed") await leader.kill();
    else leader.pause();
    await writers.assertNoneLost(cluster.edgeAt(leader) + 1);
    await writers.progress();
    if (fault === "killed") await leader.start();
    else leader.resume();
    await cluster.healthy();
    await openLinks(database, leader);
    await writers.stop();

    const [rows = 0] = await times(3, (edge) => writers.assertNoneLost(edge));
    await database.account.assertUsage({ writes: rows + 1, rows_written: rows });
  });
}
