import assert from "node:assert/strict";
import { readFile, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { it } from "node:test";
import { Account, Database } from "./support/account.js";
import { backedUp, copyStore, upDespite } from "./support/backup.js";
import { Cluster, flotilla } from "./support/cluster.js";
import { run } from "./support/command.js";
import { eventually } from "./support/wait.js";

const first = await Cluster.plan("refusals");
const second = await Cluster.plan("refusals-restored");
const third = await Cluster.plan("refusals-short");
const place = join(first.dir, "backup");
first.options.push("--backup", place);
await first.up();
const app = await first.newDatabase("CREATE TABLE t (a); INSERT INTO t VALUES (1)");

const restoreShards = (of: Cluster, ...options: string[]) =>
  run(["shard", "restore", "--accept-data-loss", ...options, "--dir", of.dir]);

async function lose(cluster: Cluster): Promise<void> {
  await Promise.all(cluster.nodes.map((node) => node.kill()));
  for (const { entry } of cluster.nodes) await rm(entry.data_dir, { recursive: true });
}

const start = (cluster: Cluster) => Promise.all(cluster.nodes.map((node) => node.start()));

it("no shard is restored under a catalog that is older than its backup", async () => {
  const nightly = join(first.dir, "nightly");
  await backedUp(first);
  await first.down();
  await copyStore(first.dir, nightly);
  await first.up();
  const late = await app.account.create("late", "CREATE TABLE t (a)");
  const { shard } = await first.locate(late);
  await backedUp(first);
  await lose(first);
  await copyStore(nightly, first.dir);
  await start(first);

  await eventually(async () => {
    const command = ["shard", "restore", `${shard}`, "--accept-data-loss", "--dir", first.dir];
    assert.match((await run(command)).stderr, /later history.*fleet restore/);
  });
  await Promise.all(first.nodes.map((node) => node.kill()));
});

it("an earlier fleet's backup does not stand in for one that has just changed its place", async () => {
  async function restartWith(folder: string): Promise<void> {
    const file = join(second.dir, "fleet.json");
    const fleet = JSON.parse(await readFile(file, "utf8")) as { backup: { folder: string } };
    fleet.backup.folder = folder;
    await writeFile(file, JSON.stringify(fleet));
    await start(second);
  }

  await flotilla(...second.upArguments, "--restore", first.dir, "--detach");
  await second.load();
  const owner = new Account(second, app.account.slug, app.account.token);
  const again = new Database(owner, app.name, app.id, app.token);
  await again.column("INSERT INTO t VALUES (2)");
  await backedUp(second);
  await lose(second);

  await restartWith(second.dir);
  await eventually(async () => {
    assert.match((await restoreShards(second)).stderr, /an earlier place may/);
  });

  await Promise.all(second.nodes.map((node) => node.kill()));
  await restartWith(place);
  await eventually(async () => {
    assert.equal((await restoreShards(second)).status, 0);
  });
  assert.deepEqual(await again.column("SELECT a FROM t ORDER BY a"), [1, 2]);

  await lose(second);
  await restartWith(second.dir);
  await eventually(async () => {
    assert.equal((await restoreShards(second, "--accept-older")).status, 0);
  });
  assert.deepEqual(await again.column("SELECT a FROM t ORDER BY a"), [1]);
  await second.down();
});

it("a plain `up` waits for the override of a shard that has no backup", async () => {
  const shard = "1011";
  const { id } = JSON.parse(await readFile(join(first.dir, "fleet.json"), "utf8")) as {
    id: string;
  };
  await rm(join(place, id, `shard-${shard}`), { recursive: true });
  const up = [...third.upArguments, "--detach"];
  assert.match((await run([...up, "--restore", first.dir])).stderr, /only the override/);

  await upDespite(third, /only the override/, async () => {
    await flotilla("shard", "override", shard, "--accept-data-loss", "--dir", third.dir);
    assert.equal((await restoreShards(third)).status, 0);
  });
  await third.down();
});
