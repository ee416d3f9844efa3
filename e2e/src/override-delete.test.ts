import assert from "node:assert/strict";
import { rm } from "node:fs/promises";
import { it } from "node:test";
import { Cluster } from "./support/cluster.js";
import { ok } from "./support/http.js";
import { eventually, sleep } from "./support/wait.js";

const cluster = await Cluster.start("override-delete");

it("an override in a central outage does not bring a deleted database back", async () => {
  const database = await cluster.newDatabase("CREATE TABLE t AS SELECT 'secret' AS x");
  const { shard } = await cluster.locate(database);
  const hosts = cluster.withRole("host");
  const centre = cluster.withRole("control");
  const behind = hosts.find((node) => cluster.edgeAt(node) === 2);
  assert.ok(behind);
  const read = (edge: number) => database.probe(edge, "SELECT x FROM t");
  const override = () =>
    cluster.admin(`/shards/${shard}/override`, { body: { accept_data_loss: true } }, 2);
  ok(await read(2));
  await sleep(1000);

  await behind.kill();
  await eventually(async () => ok(await database.account.tryDelete(database.name, "key")));
  await Promise.all(cluster.nodes.filter((node) => node !== behind).map((node) => node.kill()));
  for (const node of hosts.filter((node) => node !== behind)) {
    await rm(node.entry.data_dir, { recursive: true });
  }

  const end = new AbortController();
  const statuses = new Set<number | undefined>();
  const readers = hosts.map(async (_, edge) => {
    while (!end.signal.aborted) {
      statuses.add((await read(edge).catch(() => undefined))?.status);
      await sleep(50);
    }
  });
  try {
    await Promise.all(hosts.map((node) => node.start()));
    await eventually(async () => {
      assert.equal((await override()).status, 503);
    });
    await Promise.all(centre.map((node) => node.start()));
    await eventually(async () => ok(await override()));
    await Promise.all(centre.map((node) => node.kill()));
    await sleep(10_000);
    await Promise.all(centre.map((node) => node.start()));
    await eventually(async () => {
      assert.equal((await read(2)).status, 404);
    });
  } finally {
    end.abort();
    await Promise.all(readers);
  }

  assert.ok(!statuses.has(200), "a query on the deleted database succeeded");
});
