import assert from "node:assert/strict";
import { mkdir, readdir, rename, rm } from "node:fs/promises";
import { join } from "node:path";
import { it } from "node:test";
import type { Database } from "./support/account.js";
import { backedUp } from "./support/backup.js";
import { Cluster, flotilla, type Status } from "./support/cluster.js";
import { assertError, ok } from "./support/http.js";
import { eventually, isWaiting } from "./support/wait.js";

const cluster = await Cluster.plan("backup-moves", ["--sites=6", "--regions=2"]);
const folder = join(cluster.dir, "backup");
await mkdir(folder);
cluster.options.push("--backup", folder);
await cluster.up();
await cluster.settled();

const doomedHosts = cluster.withRole("host").filter((host) => host.entry.region === "region-2");
const dataShards = ok(await cluster.admin<Status>("/status")).shards.filter((s) => s.shard >= 1000);

function shardIn(region: string, index: number): number {
  const found = dataShards.filter(({ members }) =>
    members.every((member) => cluster.node(member).entry.region === region),
  )[index];
  assert.ok(found);
  return found.shard;
}

const safe = shardIn("region-1", 0);
const doomed = (index: number) => shardIn("region-2", index);

/** It takes several parcels. */
const TABLE = `CREATE TABLE t (a, filler); INSERT INTO t VALUES (1, randomblob(1800000))`;

async function move(database: Database, ...shards: number[]): Promise<void> {
  const path = `/organizations/${database.account.slug}/databases/${database.name}/move`;
  for (const shard of shards) {
    if ((await cluster.locate(database)).shard !== shard) {
      ok(await cluster.admin(path, { body: { shard } }));
    }
    await eventually(async () => {
      const now = ok(await cluster.admin<{ shard: number; moving_to: number | null }>(path));
      assert.deepEqual([now.shard, now.moving_to], [shard, null]);
    });
  }
}

async function loseRegionAndRestore(whileDown: () => Promise<unknown>): Promise<void> {
  await Promise.all(doomedHosts.map((host) => host.kill()));
  await Promise.all(doomedHosts.map((host) => rm(host.entry.data_dir, { recursive: true })));
  await whileDown();
  await Promise.all(doomedHosts.map((host) => host.start()));
  await flotilla("shard", "restore", "--accept-data-loss", "--dir", cluster.dir);
}

async function assertWhole(database: Database, rows: number[]): Promise<void> {
  await eventually(async () => ok(await database.probe()));
  assert.deepEqual(await database.column("SELECT a FROM t ORDER BY rowid"), rows);
  await database.column("INSERT INTO t VALUES (9, NULL)");
  assert.deepEqual(await database.column("PRAGMA integrity_check"), ["ok"]);
}

it("restores a database that had just moved to a lost shard, as its source froze it", async () => {
  const owner = await cluster.newAccount();
  const app = await owner.create("app", TABLE);
  const deleted = await owner.create("deleted", TABLE);
  await Promise.all([move(app, safe), move(deleted, safe)]);
  await backedUp(cluster);
  const listing = async () =>
    (await readdir(folder, { recursive: true })).filter((name) =>
      name.includes(`shard-${doomed(0)}/`),
    );
  const before = new Set(await listing());

  await app.column("INSERT INTO t VALUES (2, NULL)");
  await Promise.all([move(app, doomed(0)), move(deleted, doomed(0))]);
  await app.column("INSERT INTO t VALUES (3, NULL)");
  ok(await owner.tryDelete("deleted"));
  await loseRegionAndRestore(async () => {
    const later = (await listing()).filter((name) => !before.has(name));
    await Promise.all(
      later.map((name) => rm(join(folder, name), { recursive: true, force: true })),
    );
  });

  await assertWhole(app, [1, 2]);
  assertError(await deleted.probe(), [404, 503]);
  await cluster.settled();
  await owner.assertUsage({ databases: 1 });
  ok(await owner.tryDelete("app"));
  await owner.assertUsage({ databases: 0, storage_bytes: 0, history_bytes: 0 });
});

it("restores databases whose sources were lost too, over any number of moves", async () => {
  const owner = await cluster.newAccount();
  const journeys = await Promise.all(
    Object.entries({ once: [1], onward: [1, 2], back: [1, 0] }).map(async ([name, stops]) => ({
      database: await owner.create(name, TABLE),
      shards: stops.map(doomed),
    })),
  );
  await Promise.all(journeys.map(({ database }) => move(database, doomed(0))));
  await backedUp(cluster);

  await rename(folder, `${folder}.away`);
  await Promise.all(journeys.map(({ database, shards }) => move(database, ...shards)));
  await loseRegionAndRestore(() => rename(`${folder}.away`, folder));

  await Promise.all(journeys.map(({ database }) => assertWhole(database, [1])));
  await cluster.settled();
  await owner.assertUsage({ databases: journeys.length });
  for (const { database } of journeys) {
    ok(await owner.tryDelete(database.name));
  }
  await owner.assertUsage({ databases: 0, storage_bytes: 0, history_bytes: 0 });
});

it("lets no database leave a new leader whose backup may have a later history", async () => {
  const app = await cluster.newDatabase("CREATE TABLE t (a)");
  await move(app, doomed(0));
  await rename(folder, `${folder}.away`);
  const leader = await cluster.leaderOf(app);
  await leader.kill();
  await leader.start();
  await cluster.settled();

  const moved = move(app, safe);
  for (let i = 0; i < 4; i++) {
    assert.ok(await isWaiting(moved));
    await app.column("INSERT INTO t VALUES (1)");
  }
  await rename(`${folder}.away`, folder);
  await moved;
  assert.deepEqual(await app.column("SELECT count(*) FROM t"), [4]);
});

it("lets no database come to a shard that may have no snapshot", async () => {
  const resident = await cluster.newDatabase("CREATE TABLE t (a)");
  const app = await resident.account.create("mover", "CREATE TABLE t (a)");
  await Promise.all([move(resident, doomed(0)), move(app, safe)]);
  await rename(folder, `${folder}.away`);
  const leader = await cluster.leaderOf(resident);
  await leader.kill();
  await leader.start();
  await cluster.settled();

  const moved = move(app, doomed(0));
  for (let i = 0; i < 4; i++) {
    assert.ok(await isWaiting(moved));
  }
  await rename(`${folder}.away`, folder);
  await moved;
});
