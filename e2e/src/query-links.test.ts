import assert from "node:assert/strict";
import { it } from "node:test";
import type { Database } from "./support/account.js";
import { Cluster } from "./support/cluster.js";
import type { Node } from "./support/node.js";
import { eventually, times } from "./support/wait.js";
import { LOG_TABLE, Writers } from "./support/writers.js";

const LINKS = "flotilla_transport_query_links";

process.env["FLOTILLA_JAVA_OPTS"] =
  `${process.env["FLOTILLA_JAVA_OPTS"] ?? ""} -Dflotilla.fronts=2 -Dflotilla.checkOwners=true`;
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
