import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { cp, mkdir, readdir, readFile, rename, rm, symlink, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { describe, it } from "node:test";
import type { Status } from "./generated/openapi.js";
import { Account, Database } from "./support/account.js";
import { backedUp, backupStatus, upDespite } from "./support/backup.js";
import { Cluster, flotilla, LAUNCHER } from "./support/cluster.js";
import { run } from "./support/command.js";
import { assertError, ok } from "./support/http.js";
import { eventually, sleep } from "./support/wait.js";

const cluster = await Cluster.plan("backup");
const objects = join(cluster.dir, "objects");
const folder = join(cluster.dir, "backup");

/** The backup's folder is a link, so that it can vanish and return in one step. */
async function pointBackupAt(target: string): Promise<void> {
  await symlink(target, `${folder}.next`);
  await rename(`${folder}.next`, folder);
}

await mkdir(objects);
await pointBackupAt(objects);
cluster.options.push("--backup", folder);
await cluster.up();

const account = await cluster.newAccount();
const TABLE = "CREATE TABLE t (a); INSERT INTO t VALUES (1)";
const ROWS = "SELECT a FROM t ORDER BY rowid";

const command = (...args: string[]) => run([...args, "--dir", cluster.dir, "--org", account.slug]);

async function restoredRows(name: string, copy: string, ...options: string[]): Promise<unknown[]> {
  const outcome = await command("backup", "restore", name, copy, ...options);
  assert.equal(outcome.status, 0, outcome.stderr);
  const token = await account.groupToken();
  return new Database(account, copy, "", token).column(ROWS);
}

/** Routing replicas with new disks may not be able to vouch for a 404 yet. */
async function assertGone(database: Database): Promise<void> {
  assertError(await database.probe(), [404, 503]);
  await eventually(async () => {
    assertError(await database.probe(), 404);
  });
}

/** A time that is after every commit so far, and before every later one. */
async function moment(): Promise<string> {
  await sleep(2);
  const now = new Date().toISOString();
  await sleep(2);
  return now;
}

describe("a database in the backup", () => {
  it("comes back as a new one, as of any time, also after a failover and its delete", async () => {
    await backedUp(cluster);
    const first = await account.create("shop", TABLE);
    const early = await moment();
    const leader = await cluster.leaderOf(first);
    await leader.kill();
    await leader.start();
    await cluster.healthy();
    await first.column("INSERT INTO t VALUES (2)");
    ok(await account.tryDelete("shop"));
    const late = await moment();
    await account.create("shop", "CREATE TABLE t (a); INSERT INTO t VALUES (3)");
    await account.create("blank");
    await backedUp(cluster);

    assert.deepEqual(await restoredRows("shop", "early", "--at", early), [1]);
    assert.deepEqual(await restoredRows("shop", "deleted", "--at", late), [1, 2]);
    assert.deepEqual(await restoredRows("shop", "namesake"), [3]);
    assert.equal((await command("backup", "restore", "blank", "still-blank")).status, 0);
    assert.match((await command("backup", "restore", "never", "x")).stderr, /no database never/);
  });

  it("has its last writes, though its delete is undone at once and the first try fails", async () => {
    const hasty = await account.create("hasty", TABLE);
    await backedUp(cluster);
    await hasty.column("INSERT INTO t VALUES (2)");
    await hasty.column("INSERT INTO t VALUES (3)");
    ok(await account.tryDelete("hasty"));
    await account.create("hasty");
    ok(await account.tryDelete("hasty"));

    assert.deepEqual(await restoredRows("hasty", "hasty"), [1, 2, 3]);
  });

  it("leaves no scratch store behind if its export is interrupted", async () => {
    await account.create("interrupted", TABLE);
    const out = join(cluster.dir, "interrupted");
    await mkdir(out);
    const scratch = async () => (await readdir(out)).filter((name) => name.includes("scratch"));
    const args = ["backup", "export", "interrupted", join(out, "app.db"), "--org", account.slug];
    const exporter = spawn(LAUNCHER, [...args, "--dir", cluster.dir], { stdio: "ignore" });
    const ended = once(exporter, "exit");
    while (exporter.exitCode === null && (await scratch()).length === 0) {
      await sleep(2);
    }
    exporter.kill("SIGINT");
    await ended;

    assert.deepEqual(await scratch(), []);
  });

  it("comes back in its pinned group, and asks for a group once that one is gone", async () => {
    ok(await account.call("/groups", { body: { name: "pinned", location: "site-2" } }));
    ok(await account.call("/databases", { body: { name: "patients", group: "pinned" } }));
    await backedUp(cluster);

    const restored = await command("backup", "restore", "patients", "again", "--json");
    assert.match(restored.stdout, /"group" ?: ?"pinned"/);

    ok(await account.tryDelete("patients"));
    ok(await account.tryDelete("again"));
    ok(await account.call("/groups/pinned", { method: "DELETE" }));
    ok(await account.call("/groups", { body: { name: "pinned" } }));
    const refused = await command("backup", "restore", "patients", "again");
    assert.match(refused.stderr, /was pinned to site-2/);
    const asked = await command("backup", "restore", "patients", "again", "--group", "default");
    assert.equal(asked.status, 0, asked.stderr);
  });
});

describe("shards whose three disks are lost", () => {
  it("come back from a backup that is behind, with no delete or rotation undone", async () => {
    const owner = await cluster.newAccount();
    const kept = await owner.create("kept", TABLE);
    const deleted = await owner.create("deleted", TABLE);
    const rotated = await owner.create("rotated", TABLE);
    const leaver = await cluster.newAccount();
    const { shard } = await cluster.locate(kept);
    const consent = { body: { accept_data_loss: true } };
    assertError(await cluster.admin(`/shards/${shard}/restore`, consent), 409, /has a copy/);
    await backedUp(cluster);

    await pointBackupAt(join(cluster.dir, "nowhere"));
    await kept.column("INSERT INTO t VALUES (2)");
    assertError(await owner.tryDelete("deleted"), 504, /in force, but the backup lacks it/);
    const rotation = await owner.call("/databases/rotated/auth/rotate", { method: "POST" });
    assertError(rotation, 504, /in force, but the backup lacks it/);
    assertError(await rotated.probe(), 401);
    const leave = () => cluster.admin(`/organizations/${leaver.slug}`, { method: "DELETE" });
    assertError(await leave(), 504, /in force, but the backup lacks it/);
    await eventually(async () => {
      assertError(await cluster.admin(`/organizations/${leaver.slug}`), 404);
    });
    assertError(await leave(), 504, /backup may still have it/);
    const young = await owner.create("young", TABLE);
    await eventually(async () => {
      assert.match(
        (await backupStatus(cluster)).warnings.join(),
        /backup of shard \d+ is \d+ s behind.*folder/,
      );
      assert.ok((await (await cluster.leaderOf(kept)).metric("flotilla_backup_lag_seconds")) > 10);
    });

    const hosts = cluster.withRole("host");
    await Promise.all(hosts.map((host) => host.kill()));
    await Promise.all(hosts.map((host) => rm(host.entry.data_dir, { recursive: true })));
    await Promise.all(hosts.map((host) => host.start()));
    const early = await run(["shard", "restore", "--accept-data-loss", "--dir", cluster.dir]);
    assert.match(early.stderr, /backup folder .* does not exist/);
    await pointBackupAt(objects);
    await flotilla("shard", "restore", "--accept-data-loss", "--dir", cluster.dir);

    await assertGone(deleted);
    assertError(await rotated.probe(), 401);
    assertError(await young.probe(), 503, /lost/);
    assert.deepEqual(await kept.column(ROWS), [1]);
    await eventually(async () => ok(await owner.tryDelete("young", "key")));
    await eventually(async () => {
      assertError(await leave(), 404);
    });
    await cluster.healthy();
    await kept.column("INSERT INTO t VALUES (3)");
    await owner.assertUsage({ databases: 2, rows_written: 4 });
  });
});

describe("verify", () => {
  it("passes the backup, and names an object with one wrong bit", async () => {
    await backedUp(cluster);
    assert.match((await command("backup", "verify")).stdout, /The backup is sound/);

    const names = await readdir(objects, { recursive: true });
    const name = names.find((it) => /shard-1000\/snapshots\/\w/.test(it));
    assert.ok(name);
    const sound = await readFile(join(objects, name));
    await writeFile(
      join(objects, name),
      sound.map((byte, at) => (at === 1 ? byte ^ 1 : byte)),
    );
    const outcome = await command("backup", "verify");
    await writeFile(join(objects, name), sound);
    assert.equal(outcome.status, 3);
    assert.ok(outcome.stdout.includes(`${name} fails its checksum`), outcome.stdout);
  });
});

const successor = await Cluster.plan("backup-successor");
const third = await Cluster.plan("backup-third");
const repeated = await Cluster.plan("backup-repeated");

describe("a fleet that is lost", () => {
  let lostApp: Database | undefined;

  function appOn(fleet: Cluster): Database {
    assert.ok(lostApp);
    const { account: owner, name, id, token } = lostApp;
    return new Database(new Account(fleet, owner.slug, owner.token), name, id, token);
  }

  let renamer: Account;

  /** The last moment's copy is whole if its upload had ended. If not, the status says so. */
  async function assertCopyIsWholeOrLost(fleet: Cluster): Promise<void> {
    const owner = new Account(fleet, renamer.slug, renamer.token);
    const copy = new Database(owner, "renamed", "", await owner.groupToken());
    await eventually(async () => {
      const { stuck } = ok(await fleet.admin<Status>("/status"));
      if (stuck.some((it) => it.includes("has lost the data of 1 databases"))) {
        assertError(await copy.probe(), 503, /lost/);
        ok(await owner.tryDelete("renamed"));
      } else {
        assert.deepEqual(await copy.column(ROWS), [1]);
      }
    });
  }

  it("comes back on new disks and ports, with its ids, tokens and usage", async () => {
    const owner = await cluster.newAccount();
    const app = await owner.create("app", TABLE);
    lostApp = app;
    const gone = await owner.create("gone", TABLE);
    ok(await owner.tryDelete("gone"));
    const usage = await owner.assertUsage({ databases: 1, rows_written: 2 });
    const other = await cluster.newAccount();
    renamer = other;
    const rotated = await other.create("rotated", TABLE);
    const last = await other.create("last", TABLE);
    // A restore brings back what was deleted within 2 s of the backup's end, or in the same upload.
    await backedUp(cluster);
    await sleep(2_000);
    await backedUp(cluster);
    // One of two changes in a row would wait 4 s for its upload.
    ok(await other.call("/groups/default/auth/rotate", { method: "POST" }));
    await sleep(500);
    ok(await other.call("/databases/rotated/auth/rotate", { method: "POST" }));
    const seed = { type: "database", name: "last" };
    const body = { name: "renamed", seed };
    await eventually(async () =>
      ok(await other.call("/databases", { body, headers: { "Idempotency-Key": "rename" } })),
    );
    await eventually(async () => ok(await other.tryDelete("last", "rename")));
    await Promise.all(cluster.nodes.map((node) => node.kill()));

    const safe = join(cluster.dir, "safe");
    await cp(join(cluster.dir, "fleet.json"), join(safe, "fleet.json"));
    await flotilla(...successor.upArguments, "--restore", safe, "--detach");
    await successor.load();

    const heir = new Account(successor, owner.slug, owner.token);
    const again = new Database(heir, app.name, app.id, app.token);
    assert.deepEqual(await again.column(ROWS), [1]);
    assert.equal((await successor.locate(again)).id, app.id);
    await assertGone(new Database(heir, gone.name, gone.id, gone.token));
    const otherHeir = new Account(successor, other.slug, other.token);
    assertError(
      await new Database(otherHeir, rotated.name, rotated.id, rotated.token).probe(),
      401,
    );
    await assertGone(new Database(otherHeir, last.name, last.id, last.token));
    const recovered = `last-recovered-${last.id.slice(0, 8)}`;
    const unblock = { method: "PATCH", body: { block_reads: false } };
    ok(await otherHeir.call(`/databases/${recovered}/configuration`, unblock));
    const source = new Database(otherHeir, recovered, "", await otherHeir.groupToken());
    assert.deepEqual(await source.column(ROWS), [1]);
    await assertCopyIsWholeOrLost(successor);
    await successor.healthy();
    await again.column("INSERT INTO t VALUES (2)");
    await heir.assertUsage({ databases: 1, writes: usage.writes + 1, rows_written: 3 });
    await heir.create("new", TABLE);
    assert.deepEqual(await heir.names(), ["app", "new"]);
    await backedUp(successor);
    await flotilla("backup", "verify", "--dir", successor.dir);

    const { edges, admin_token } = successor.file;
    const newFleet = ["--url", edges[0]?.url ?? "", "--admin-token", admin_token];
    const oldBackup = ["--dir", safe, "--org", owner.slug];
    const args = ["backup", "export", "app", join(safe, "app.db"), ...oldBackup, ...newFleet];
    assert.match((await run(args)).stderr, /may lack confirmed writes; --accept-older/);
    await flotilla(...args, "--accept-older");
  });

  it("has the shards that its successor's backup lacks, when that is lost too", async () => {
    const { shard } = await successor.locate(appOn(successor));
    const heir = appOn(successor).account;
    let young = await heir.create("young", TABLE);
    for (let edge = 1; (await successor.locate(young)).shard === shard; edge++) {
      young = await heir.create(`young-${edge}`, TABLE, edge);
    }
    await backedUp(successor);
    await Promise.all(successor.nodes.map((node) => node.kill()));
    const fleetFile = await readFile(join(successor.dir, "fleet.json"), "utf8");
    const { id } = JSON.parse(fleetFile) as { id: string };
    await rm(join(objects, id, `shard-${shard}`), { recursive: true });

    const refused = await run([...third.upArguments, "--restore", successor.dir, "--detach"]);
    assert.match(refused.stderr, /--accept-older/);
    assert.match(refused.stderr, new RegExp(`were not restored: ${shard}$`, "m"));
    await upDespite(third, /--accept-older/, () =>
      flotilla("shard", "restore", "--accept-data-loss", "--accept-older", "--dir", third.dir),
    );
    await third.load();

    assert.deepEqual(await appOn(third).column(ROWS), [1]);
    const owner = new Account(third, heir.slug, heir.token);
    assert.deepEqual(
      await new Database(owner, young.name, young.id, young.token).column(ROWS),
      [1],
    );
    await third.down();
  });

  it("comes back by a repeat of a restore that was cut short, which sets no shard back", async () => {
    const restore = [...repeated.upArguments, "--restore", cluster.dir, "--detach"];
    const first = spawn(LAUNCHER, restore, { stdio: "ignore" });
    const ended = once(first, "exit");
    await eventually(() => repeated.load());
    first.kill();
    await ended;
    await repeated.down();

    await flotilla(...restore);
    await repeated.load();
    assert.deepEqual(await appOn(repeated).column(ROWS), [1]);
    await assertCopyIsWholeOrLost(repeated);
    await repeated.healthy();
    await appOn(repeated).column("INSERT INTO t VALUES (2)");
    await repeated.down();
    assert.match((await run(restore)).stderr, /needs a new --dir/);

    // As if it had been cut short after the last shard.
    await writeFile(join(repeated.dir, "restoring-shards"), "");
    await repeated.up();
    assert.deepEqual(await appOn(repeated).column(ROWS), [1, 2]);
    await repeated.down(); // It backs up into the lost fleet's folder, which is removed first.
  });
});
