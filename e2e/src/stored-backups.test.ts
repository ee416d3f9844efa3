// Each archive in stored-backups/ is a stopped cluster with its backup, as a release wrote them.
// To add one: STORE_AS=0.3.0 STORE_WITH=that/release/bin/flotilla node build/stored-backups.test.js
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { randomBytes } from "node:crypto";
import { mkdir, readdir, readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { it } from "node:test";
import { promisify } from "node:util";
import { backedUp } from "./support/backup.js";
import { Cluster, flotilla, LAUNCHER } from "./support/cluster.js";
import { unpackCluster } from "./support/stored.js";

const STORED = join(import.meta.dirname, "../stored-backups");
const execute = promisify(execFile);

function commandsFor(cluster: Cluster, launcher = LAUNCHER) {
  return async (...args: string[]) =>
    (await execute(launcher, [...args, "--dir", cluster.dir, "--org", "acme"])).stdout;
}

async function editFleetFile(cluster: Cluster, fields: object): Promise<void> {
  const file = join(cluster.dir, "fleet.json");
  const fleet = JSON.parse(await readFile(file, "utf8")) as object;
  await writeFile(file, JSON.stringify({ ...fleet, ...fields }));
}

async function store(version: string, launcher: string): Promise<void> {
  const cluster = await Cluster.plan("store", ["--sites", "1"]);
  const backup = join(cluster.dir, "backup");
  await execute(launcher, [...cluster.upArguments, "--backup", backup, "--detach"]);
  await cluster.load();
  const run = commandsFor(cluster, launcher);
  await run("org", "create", "acme");
  await run("db", "create", "shop");
  await run("shell", "shop", "create table t(a); insert into t values ('old')");
  await backedUp(cluster);
  await cluster.down();

  await editFleetFile(cluster, { secrets: {}, backup: null });
  const unneeded = ["tmp", "reserve", "LOG*", "OPTIONS-*", "backup-folder"];
  const parts = (await readdir(cluster.dir)).filter((it) =>
    /^(fleet|catalog|nodes|backup)/.test(it),
  );
  await mkdir(STORED, { recursive: true });
  await execute("tar", [
    ...["-czf", join(STORED, `${version}.tar.gz`), "-C", cluster.dir],
    ...unneeded.map((name) => `--exclude=${name}`),
    ...parts,
  ]);
}

async function restoredRows(lost: Cluster): Promise<string> {
  const successor = await Cluster.plan("stored-successor", ["--restore", lost.dir]);
  await successor.up();
  const rows = await commandsFor(successor)("shell", "shop", "select * from t");
  await successor.down();
  return rows;
}

if (process.env.STORE_AS) {
  await store(process.env.STORE_AS, process.env.STORE_WITH ?? LAUNCHER);
}

for (const archive of await readdir(STORED)) {
  it(`the backup in ${archive} restores its fleet, and goes on after an upgrade`, async () => {
    const cluster = await Cluster.plan("stored-backup");
    await unpackCluster(join(STORED, archive), cluster.dir);
    const folder = join(cluster.dir, "backup");
    const secret = randomBytes(32).toString("hex");
    await editFleetFile(cluster, {
      secrets: { admin_token: secret, node: secret, tokens: [secret] },
      backup: { folder },
    });
    assert.match(await restoredRows(cluster), /-\nold\n$/);

    await cluster.up();
    await commandsFor(cluster)("shell", "shop", "insert into t values ('new')");
    await backedUp(cluster);
    await cluster.down();
    const report = await flotilla("backup", "verify", "--dir", cluster.dir);
    assert.match(report, /The backup is sound/);
    assert.doesNotMatch(report, /has no history/);
    assert.match(await restoredRows(cluster), /-\nold\nnew\n$/);
  });
}
