import assert from "node:assert/strict";
import { readdir, readFile, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { it } from "node:test";
import type { Database } from "./support/account.js";
import { backedUp } from "./support/backup.js";
import { Cluster } from "./support/cluster.js";
import { run } from "./support/command.js";
import { eventually } from "./support/wait.js";

const cluster = await Cluster.plan("override-backup");
const place = join(cluster.dir, "backup");
cluster.options.push("--backup", place);
await cluster.up();
const schema = "CREATE TABLE t (a); INSERT INTO t VALUES (1)";
const saved = await cluster.newDatabase(schema);
const shardOf = async (database: Database) => (await cluster.locate(database)).shard;
const savedShard = await shardOf(saved);
let damaged = saved;
for (let i = 0; (await shardOf(damaged)) === savedShard; i++) {
  damaged = await saved.account.create(`other-${i}`, schema);
}
const damagedShard = await shardOf(damaged);

await backedUp(cluster);
const hosts = cluster.nodes.filter(({ entry }) => entry.roles.includes("host"));
await Promise.all(hosts.map((node) => node.kill()));
for (const { entry } of hosts) await rm(entry.data_dir, { recursive: true });
await Promise.all(hosts.map((node) => node.start()));

const override = (shard: number, ...options: string[]) =>
  run(["shard", "override", `${shard}`, "--accept-data-loss", ...options, "--dir", cluster.dir]);

it("an override of a shard that has no copy goes on from its backup", async () => {
  await eventually(async () => {
    assert.equal((await override(savedShard)).status, 0);
  });
  assert.deepEqual(await saved.column("SELECT a FROM t"), [1]);
});

it("and gives a damaged backup up only when it is told to", async () => {
  const { id } = JSON.parse(await readFile(join(cluster.dir, "fleet.json"), "utf8")) as {
    id: string;
  };
  const snapshots = join(place, id, `shard-${damagedShard}`, "snapshots");
  for (const name of await readdir(snapshots)) await writeFile(join(snapshots, name), "damaged");

  assert.match((await override(damagedShard)).stderr, /cannot be restored.*--discard-backup/);
  assert.equal((await override(damagedShard, "--discard-backup")).status, 0);
  await assert.rejects(damaged.column("SELECT a FROM t"), /lost/);
});
