// Each archive in stored/ is a stopped cluster that a release wrote, and must open in every later
// one. To add one: STORE_AS=0.2.0 node --test build/stored-data.test.js
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { watch } from "node:fs";
import { readdir } from "node:fs/promises";
import { join } from "node:path";
import { it } from "node:test";
import { Cluster, flotilla, LAUNCHER } from "./support/cluster.js";
import { packCluster, setSecrets, unpackCluster } from "./support/stored.js";
import { eventually } from "./support/wait.js";

const STORED = join(import.meta.dirname, "../stored");

function commandsFor(cluster: Cluster) {
  return (...args: string[]) => flotilla(...args, "--dir", cluster.dir, "--org", "acme");
}

async function store(version: string): Promise<void> {
  const cluster = await Cluster.start("store", ["--sites", "1"]);
  const run = commandsFor(cluster);
  await run("org", "create", "acme");
  await run("db", "create", "shop");
  await run("shell", "shop", "create table t(a); insert into t values ('shared')");
  await run("db", "create", "preview", "--from", "shop");
  await run("shell", "preview", "insert into t values ('branched')");
  await run("db", "create", "gone");
  await run("db", "delete", "gone", "--yes");
  await cluster.down();
  await packCluster(cluster.dir, join(STORED, `${version}.tar.gz`));
}

/** Starts a node, and kills it as soon as a file of its store changes. */
async function killWhileOpening(cluster: Cluster, name: string): Promise<void> {
  const dir = join(cluster.dir, "nodes", name);
  const fleet = join(cluster.dir, "fleet.json");
  const node = spawn(LAUNCHER, ["node", "--fleet", fleet, "--name", name, "--dir", dir]);
  const watcher = watch(dir, { recursive: true }, (_, file) => {
    if (file?.startsWith("store-")) node.kill("SIGKILL");
  });
  const [, signal] = (await once(node, "exit")) as [number | null, string | null];
  watcher.close();
  assert.equal(signal, "SIGKILL");
}

if (process.env.STORE_AS) {
  await store(process.env.STORE_AS);
}

for (const archive of await readdir(STORED)) {
  it(`the cluster in ${archive} opens with its data after killed starts, and takes more`, async () => {
    const cluster = await Cluster.plan("stored");
    await unpackCluster(join(STORED, archive), cluster.dir);
    const secret = randomBytes(32).toString("hex");
    await setSecrets(cluster.dir, { admin_token: secret, node: secret, tokens: [secret] });
    await killWhileOpening(cluster, "site-1-a");
    await killWhileOpening(cluster, "site-1-a");
    await cluster.up();
    const run = commandsFor(cluster);

    assert.match(await run("db", "list"), /^NAME.*\npreview .*\nshop .*\n$/);
    assert.match(await run("shell", "shop", "select * from t"), /-\nshared\n$/);
    assert.match(await run("shell", "preview", "select * from t"), /-\nshared\nbranched\n$/);
    await run("db", "create", "gone", "--from", "preview");
    await run("shell", "gone", "insert into t values ('new')");
    await eventually(async () => {
      assert.match(await run("usage"), /Writes +4\n/);
    });
  });
}
