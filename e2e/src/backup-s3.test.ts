import assert from "node:assert/strict";
import { mkdir, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, describe, it } from "node:test";
import { run } from "./support/command.js";
import { Fleet } from "./support/fleet.js";
import { startMinio } from "./support/minio.js";
import { reservePorts } from "./support/ports.js";
import { eventually } from "./support/wait.js";

const ports = await reservePorts();
const s3 = await startMinio(ports.last);
const lost = await Fleet.create();
const successor = await Fleet.create();
after(async () => {
  await lost.destroy();
  await successor.destroy();
  ports.release();
});

function topology(port: number, bucket = s3): object {
  const roles = ["edge", "routing", "host", "control"];
  const address = { host: "127.0.0.1", port, metrics_port: port + 1, http_port: port + 2 };
  return {
    node_tls: true,
    edge_tls: true,
    backup: { s3: bucket },
    nodes: [{ name: "only", site: "ams", region: "eu", roles, ...address }],
  };
}

const ORG = ["--org", "acme"];

async function rows(fleet: Fleet, name: string): Promise<unknown> {
  const answer = await fleet.succeeds("shell", name, "SELECT a FROM t", "--json", ...ORG);
  return (JSON.parse(answer) as { rows: unknown }).rows;
}

describe("a backup in a bucket", () => {
  it("is kept up and verified, and brings back a deleted database", async () => {
    assert.equal((await lost.configure("init", topology(ports.first))).status, 0);
    lost.start("only");
    await eventually(() => lost.succeeds("status"));
    await lost.succeeds("org", "create", "acme");
    await lost.succeeds("db", "create", "shop");
    await lost.succeeds("shell", "shop", "CREATE TABLE t (a); INSERT INTO t VALUES (7)");
    await lost.succeeds("db", "delete", "shop", "--yes");
    await backedUp();

    assert.match(await lost.succeeds("backup", "verify"), /The backup is sound/);
    await lost.succeeds("backup", "restore", "shop", "again");
    assert.deepEqual(await rows(lost, "again"), [[7]]);
  });

  it("brings back the fleet, at other addresses", async () => {
    await backedUp();
    await lost.stop("only", "SIGKILL");

    const file = join(successor.root, "topology.json");
    await writeFile(file, JSON.stringify(topology(ports.first + 3)));
    const restore = ["fleet", "restore", file, "--from", lost.dir, "--dir", successor.dir];
    // The first run cannot write the last of its files.
    const obstacle = join(successor.dir, "cluster.json");
    await mkdir(join(obstacle, "full"), { recursive: true });
    assert.equal((await run(restore)).status, 1);
    await rm(obstacle, { recursive: true });
    await writeFile(file, JSON.stringify(topology(ports.first)));
    assert.match((await run(restore)).stderr, /began with other nodes/);
    await writeFile(file, JSON.stringify(topology(ports.first + 3)));
    await successor.succeeds(...restore);
    assert.match((await run(restore)).stderr, /already holds a fleet/);
    successor.start("only");
    await eventually(() => successor.succeeds("org", "list"));
    await successor.succeeds("shard", "restore", "--accept-data-loss");
    assert.deepEqual(await rows(successor, "again"), [[7]]);
  });

  it("does not take a fleet that was made since in a failed restore's folder for restored", async (t) => {
    const other = await Fleet.create();
    t.after(() => other.destroy());
    assert.equal((await other.configure("init", topology(ports.first + 3))).status, 0);
    await writeFile(join(other.dir, "nodes", "only", "restoring"), "an earlier attempt");

    const file = join(successor.root, "topology.json");
    const { stderr } = await run([
      "fleet",
      "restore",
      file,
      "--from",
      lost.dir,
      "--dir",
      other.dir,
    ]);
    assert.match(stderr, /already holds a fleet/);
  });

  it("names a key that the store refuses, and does not print it", async () => {
    const wrong = { ...s3, secret_access_key: "not the secret" };
    assert.equal((await lost.configure("init", topology(ports.first, wrong))).status, 0);
    const { status, stderr } = await run(["backup", "verify"], { env: lost.env });
    assert.equal(status, 1);
    assert.match(stderr, /the backup bucket backups failed: .*signature/);
    assert.ok(!stderr.includes(wrong.secret_access_key));
  });
});

async function backedUp(): Promise<void> {
  const now = Date.now();
  await eventually(async () => {
    const status = JSON.parse(await lost.succeeds("status", "--json")) as {
      backed_up_as_of: string | null;
    };
    assert.ok(Date.parse(status.backed_up_as_of ?? "") > now);
  });
}
