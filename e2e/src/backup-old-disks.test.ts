import assert from "node:assert/strict";
import { cp, readFile, rename, rm } from "node:fs/promises";
import { join } from "node:path";
import { it } from "node:test";
import { backedUp, backupStatus, copyStore } from "./support/backup.js";
import { Cluster, flotilla } from "./support/cluster.js";
import { run } from "./support/command.js";
import { eventually } from "./support/wait.js";

const cluster = await Cluster.plan("backup-old-disks");
cluster.options.push("--backup", join(cluster.dir, "backup"));
await cluster.up();
const app = await cluster.newDatabase("CREATE TABLE t (a); INSERT INTO t VALUES (1)");
const disks = cluster.nodes.map((node) => node.entry.data_dir);

/** The nodes also lose both kinds of marks, by which they would know their disks for old. */
async function shutDown(): Promise<void> {
  const maps = await Promise.all(
    cluster.nodes.map((node) => readFile(`/proc/${node.pid}/maps`, "utf8")),
  );
  await cluster.down();
  const marks = maps.flatMap((it) => /\/dev\/shm\/flotilla-\w+/.exec(it)?.[0] ?? []);
  for (const mark of marks) await rm(mark, { force: true });
  await rm(join(cluster.dir, "marks"), { recursive: true });
}

await backedUp(cluster);
await shutDown();
for (const disk of disks) await cp(disk, `${disk}.old`, { recursive: true });
await copyStore(cluster.dir, join(cluster.dir, "old"));
await cluster.up();
await app.column("INSERT INTO t VALUES (2)");
await backedUp(cluster);
await shutDown();

it("a backup that was stopped by old disks goes on once the right ones are back", async () => {
  for (const disk of disks) {
    await rename(disk, `${disk}.right`);
    await cp(`${disk}.old`, disk, { recursive: true });
  }
  await copyStore(cluster.dir, join(cluster.dir, "right"));
  await copyStore(join(cluster.dir, "old"), cluster.dir);
  await cluster.up();
  await eventually(async () => {
    assert.match((await backupStatus(cluster)).warnings.join(), /catalog.*a later history/);
  });
  await shutDown();
  for (const disk of disks) {
    await rm(disk, { recursive: true });
    await rename(`${disk}.right`, disk);
  }
  await copyStore(join(cluster.dir, "right"), cluster.dir);
  await cluster.up();

  await app.column("INSERT INTO t VALUES (3)");
  await backedUp(cluster);
  await flotilla("backup", "verify", "--dir", cluster.dir);
});

it("an override does not go on from a copy that lacks writes of the backup", async () => {
  const { shard } = await cluster.locate(app);
  const hosts = cluster.withRole("host");
  await Promise.all(hosts.map((host) => host.kill()));
  for (const [index, { entry }] of hosts.entries()) {
    await rm(entry.data_dir, { recursive: true });
    if (index === 0) await rename(`${entry.data_dir}.old`, entry.data_dir);
  }
  await Promise.all(hosts.map((host) => host.start()));
  const override = (...options: string[]) =>
    run(["shard", "override", `${shard}`, "--accept-data-loss", ...options, "--dir", cluster.dir]);

  await eventually(async () => {
    assert.match((await override()).stderr, /has confirmed writes.*--discard-backup/);
  });
  await eventually(async () => {
    assert.equal((await override("--discard-backup")).status, 0);
  });
  assert.deepEqual(await eventually(() => app.column("SELECT a FROM t")), [1]);
});
