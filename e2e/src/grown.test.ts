import assert from "node:assert/strict";
import { cp, rm } from "node:fs/promises";
import { join } from "node:path";
import { after, it } from "node:test";
import { Fleet } from "./support/fleet.js";
import { reservePorts } from "./support/ports.js";
import { eventually } from "./support/wait.js";

interface Status {
  changes: string[];
  shards: { members: string[] }[];
}

const ports = await reservePorts();
const fleet = await Fleet.create();

function node(name: string, index: number, ...more: string[]) {
  const port = ports.first + 3 * index;
  const roles = ["edge", "routing", "host", ...more];
  return {
    name,
    site: name,
    region: "eu",
    roles,
    port,
    metrics_port: port + 1,
    http_port: port + 2,
  };
}

const [a, b, c] = [node("a", 0, "control"), node("b", 1), node("c", 2)];

after(async () => {
  await fleet.destroy();
  ports.release();
});

function settled(members: number): Promise<void> {
  return eventually(async () => {
    const status = JSON.parse(await fleet.succeeds("status", "--json")) as Status;
    assert.deepEqual(status.changes, []);
    assert.ok(status.shards.every((shard) => shard.members.length === members));
  }, 240_000);
}

it("a host with the disk and fleet file of when it was alone rejoins the fleet that has grown", async () => {
  const folders = [join(fleet.root, a.name), join(fleet.dir, "nodes", a.name)];
  assert.equal((await fleet.configure("init", { nodes: [a] })).status, 0);
  fleet.start(a.name);
  await settled(1);
  await fleet.succeeds("org", "create", "acme");
  await fleet.succeeds("db", "create", "app");
  await fleet.succeeds("shell", "app", "create table t as select 'old' as x");
  await fleet.stop(a.name, "SIGTERM");
  await Promise.all(folders.map((folder) => cp(folder, `${folder}.old`, { recursive: true })));

  fleet.start(a.name);
  await settled(1);
  assert.equal((await fleet.configure("apply", { nodes: [a, b, c] })).status, 0);
  fleet.start(b.name);
  fleet.start(c.name);
  await settled(3);
  await fleet.succeeds("shell", "app", "update t set x = 'new'");
  await fleet.succeeds("db", "create", "later");

  await fleet.stop(a.name, "SIGKILL");
  for (const folder of folders) {
    await rm(folder, { recursive: true });
    await cp(`${folder}.old`, folder, { recursive: true });
  }
  fleet.start(a.name);
  assert.match(await eventually(() => fleet.succeeds("shell", "app", "select x from t")), /new/);
  await settled(3);
  assert.match(await fleet.succeeds("db", "list"), /later/);
});
