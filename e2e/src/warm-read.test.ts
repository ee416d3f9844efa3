import assert from "node:assert/strict";
import { Agent, request } from "node:http";
import { text } from "node:stream/consumers";
import { it } from "node:test";
import type { Database } from "./support/account.js";
import { Cluster } from "./support/cluster.js";

const CLIENTS = 32;
const READS = 30_000;
const ALLOCATED = "flotilla_heap_allocated_bytes_total";
const READ = JSON.stringify({
  requests: [
    {
      type: "execute",
      stmt: { sql: "SELECT x FROM t WHERE id = ?", args: [{ type: "integer", value: "1" }] },
    },
    { type: "close" },
  ],
});

async function readMany(database: Database, edge: number): Promise<void> {
  const agent = new Agent({ keepAlive: true });
  const url = `${database.url(edge)}v2/pipeline`;
  const headers = { authorization: `Bearer ${database.token}` };
  const read = () =>
    new Promise<string>((resolve, reject) => {
      request(url, { method: "POST", agent, headers }, (answer) => {
        resolve(text(answer));
      })
        .on("error", reject)
        .end(READ);
    });
  await Promise.all(
    Array.from({ length: CLIENTS }, async () => {
      for (let count = 0; count < READS / CLIENTS; count++) {
        assert.match(await read(), /"value":"warm"/);
      }
    }),
  );
  agent.destroy();
}

async function start(loops: number, sites: number) {
  process.env["FLOTILLA_JAVA_OPTS"] = `-Dflotilla.fronts=${loops}`;
  const cluster = await Cluster.start("warm-read", ["--sites", String(sites)]);
  const database = await cluster.newDatabase(
    "CREATE TABLE t (id INTEGER PRIMARY KEY, x); INSERT INTO t VALUES (1, 'warm'), (2, 0)",
  );
  const leader = await cluster.leaderOf(database);
  const byGroup = database.withToken(await database.account.groupToken());
  return { database, leader, home: cluster.edgeAt(leader), byGroup };
}

for (const loops of [0, 2]) {
  // With more replicas the leader also asks a quorum, at a cost that depends on how reads overlap.
  it(`a warm read on a lone host, with ${loops} client loops, allocates under 500 bytes`, async (test) => {
    const { database, leader, home, byGroup } = await start(loops, 1);
    await leader.metric(ALLOCATED);
    for (const reader of [database, byGroup]) {
      await readMany(reader, home);
      const first = await leader.metric(ALLOCATED);
      const before = await leader.metric(ALLOCATED);
      const scrape = before - first; // Asking for the metrics allocates megabytes.
      await readMany(reader, home);
      const bytes = ((await leader.metric(ALLOCATED)) - before - scrape) / READS;
      test.diagnostic(`${bytes.toFixed(0)} bytes, with all else that the node did`);
      assert.ok(bytes < 500);
    }
  });

  for (const sites of [1, 3]) {
    it(`a warm read on ${sites} hosts, with ${loops} client loops, sees each write and refuses a rotated token`, async () => {
      const { database, home, byGroup } = await start(loops, sites);
      await readMany(database, home);
      for (let value = 1; value <= 200; value++) {
        await database.column("UPDATE t SET x = ? WHERE id = 2", value, [value]);
        assert.deepEqual(await byGroup.column("SELECT x FROM t WHERE id = 2", home), [value]);
      }
      await database.account.call(`/databases/${database.name}/auth/rotate`, { method: "POST" });
      assert.equal((await database.probe(home)).status, 401);
      await database.account.call("/groups/default/auth/rotate", { method: "POST" }, home);
      assert.equal((await byGroup.probe(home)).status, 401);
    });
  }
}
