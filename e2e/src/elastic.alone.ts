// The checker judges deadlines, so this file runs while no other test competes for the processors.
import assert from "node:assert/strict";
import { once } from "node:events";
import { cp, readFile, rename, rm, writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { after, describe, it } from "node:test";
import { run } from "./support/command.js";
import { Fleet } from "./support/fleet.js";
import { reservePorts } from "./support/ports.js";
import { eventually, sleep } from "./support/wait.js";

interface Status {
  stuck: string[];
  changes: string[];
  nodes: { name: string; state: string }[];
  shards: { shard: number; leader: string | null; members: string[] }[];
}

const ports = await reservePorts();
const fleet = await Fleet.create();
const oldFolder = join(fleet.root, "old-b");

function node(name: string, index: number, site: string, roles = ["edge", "routing", "host"]) {
  const port = ports.first + 3 * index;
  const http = roles.includes("edge") ? { http_port: port + 2 } : {};
  return { name, site, region: "europe", roles, port, metrics_port: port + 1, ...http };
}

const a = node("a", 0, "ams", ["edge", "routing", "host", "control"]);
const b = node("b", 1, "fra");
const c = node("c", 2, "lon");
const d = node("d", 3, "par");
const e = node("e", 4, "ams", ["host"]);

async function apply(...nodes: object[]): Promise<string> {
  const { status, stdout, stderr } = await fleet.configure("apply", { nodes });
  assert.equal(status, 0, stderr);
  return stdout;
}

async function refusal(...nodes: object[]): Promise<string> {
  const { status, stderr } = await fleet.configure("apply", { nodes });
  assert.notEqual(status, 0);
  return stderr;
}

/** Waits until nothing is stuck or under way, and `holds` does not throw. */
function settled(holds: (status: Status) => void = () => undefined): Promise<Status> {
  return eventually(async () => {
    await sleep(1_000);
    const status = JSON.parse(await fleet.succeeds("status", "--json")) as Status;
    assert.deepEqual(status.changes, []);
    holds(status);
    return status;
  }, 240_000);
}

/** Runs the checker from before a change until after it, on the edges that stay. */
async function underCheck(change: () => Promise<void>): Promise<void> {
  const text = await readFile(join(fleet.dir, "cluster.json"), "utf8");
  const cluster = JSON.parse(text) as { edges: { site: string }[] };
  cluster.edges = cluster.edges.filter(({ site }) => site !== c.site);
  const file = join(fleet.root, "checked.json");
  await writeFile(file, JSON.stringify(cluster));
  const history = join(fleet.root, "history.jsonl");
  const load = ["--seconds", "45", "--rate", "40"];
  const progress = { done: false };
  const judge = async () => {
    while (!progress.done) {
      await fleet.succeeds("check", "--dir", file, "--history", history, ...load);
    }
  };
  await Promise.all([
    judge(),
    sleep(3_000)
      .then(change)
      .finally(() => (progress.done = true)),
  ]);
}

after(async () => {
  await fleet.destroy();
  ports.release();
});

describe("a running fleet", () => {
  it("starts with three sites", async () => {
    assert.equal((await fleet.configure("init", { nodes: [a, b, c] })).status, 0);
    await cp(join(fleet.dir, "nodes", b.name), oldFolder, { recursive: true });
    for (const { name } of [a, b, c]) {
      fleet.start(name);
    }
    await settled();
    await fleet.succeeds("org", "create", "acme");
    await fleet.succeeds("group", "create", "london", "--location", c.site);
    await fleet.succeeds("db", "create", "app", "--group", "london");
    await fleet.succeeds("shell", "app", "create table t(a); insert into t values ('kept')");
  });

  it("refuses changes that would lose a node's data or its role", async () => {
    assert.match(await refusal(a, b), /c is not drained/);
    assert.match(await refusal(a, b, { ...c, drain: true }), /3 must stay/);
    assert.match(await refusal(a, b, { ...c, site: "par" }), /cannot change/);
    const twoForOne = [a, { ...b, drain: true }, { ...c, drain: true }, d];
    assert.match(await refusal(...twoForOne), /3 must stay/);
    assert.match(await apply(a, b, c), /No node has changed/);
  });

  it("does not take a node for forgotten because a cut-off edge has not heard of it", async (t) => {
    const nodes = [a, b].map(({ name }) => ({ name, state: "active" }));
    const edge = createServer((_, answer) =>
      answer.end(JSON.stringify({ sequencer: a.name, nodes })),
    );
    await once(edge.listen(0, "127.0.0.1"), "listening");
    t.after(() => edge.close());
    const url = `http://127.0.0.1:${String((edge.address() as AddressInfo).port)}`;

    const topology = { nodes: [a, b, { ...c, drain: true }] };
    const { stderr } = await fleet.configure("apply", topology, "--url", url, "--admin-token", "x");
    assert.match(stderr, /has not heard of c/);
  });

  it("goes back to the earlier file after one that was refused halfway", async () => {
    const far = { ...node("far", 4, "nyc"), region: "america" };
    assert.match(await refusal(a, b, { ...c, drain: true }, far), /Already changed: far/);
    assert.match(await refusal(a, b, c, { ...far, site: "oslo" }), /cannot change/);

    assert.match(await apply(a, b, c), /far is removed/);
    const { nodes, stuck } = await settled();
    assert.deepEqual(nodes.map(({ name }) => name).sort(), ["a", "b", "c"]);
    assert.deepEqual(stuck, []);
  });

  it("goes back to the earlier file after one whose folders could not be written", async () => {
    const key = join(fleet.dir, "ca.key");
    await rename(key, `${key}.away`);
    const refused = await refusal(a, b, c, node("spare", 4, "nyc"));
    await rename(`${key}.away`, key);

    assert.match(await apply(a, b, c), /spare is removed/);
    assert.match(refused, /Already changed: .*spare/);
    assert.deepEqual((await settled()).stuck, []);
  });

  it("keeps `flotilla up` out of its folder", async () => {
    const { stderr } = await run(["up", "--port", String(a.port), "--dir", fleet.dir]);
    assert.match(stderr, /holds a fleet of `flotilla fleet init`/);
    assert.match(await apply(a, b, c), /No node has changed/);
  });

  it("gains a node and a site, and keeps every promise", async () => {
    await underCheck(async () => {
      assert.match(await apply(a, b, c, d, e), /d is active/);
      fleet.start(d.name);
      fleet.start(e.name);
      await settled(({ shards }) => {
        assert.ok([d, e].every(({ name }) => shards.some(({ leader }) => leader === name)));
      });
    });
  });

  it("drains a site, and keeps every promise", async () => {
    await underCheck(async () => {
      assert.match(await apply(a, b, { ...c, drain: true }, d, e), /c is draining/);
      await settled(({ nodes }) => {
        assert.equal(nodes.find(({ name }) => name === c.name)?.state, "drained");
      });
      assert.match(await fleet.succeeds("status"), /c .* drained, safe to stop/);
      await fleet.stop(c.name, "SIGKILL");
      assert.match(await apply(a, b, d, e), /c is removed/);
    });

    const { shards } = await settled();
    assert.ok(shards.every(({ members }) => members.length === 3 && !members.includes(c.name)));
    assert.match(await fleet.succeeds("shell", "app", "select * from t"), /kept/);
    await fleet.succeeds("db", "create", "later", "--group", "london");
  });

  it("takes back a node with an empty disk and its first fleet file", async () => {
    await fleet.stop(b.name, "SIGKILL");
    await rm(join(fleet.root, b.name), { recursive: true });
    fleet.start(b.name, oldFolder);
    await settled();

    const url = `https://127.0.0.1:${b.port + 2}`;
    const text = await readFile(join(fleet.dir, "cluster.json"), "utf8");
    const token = (JSON.parse(text) as { admin_token: string }).admin_token;
    const { stdout } = await run(["status", "--json", "--url", url, "--admin-token", token], fleet);
    const names = (JSON.parse(stdout) as Status).nodes.map(({ name }) => name);
    assert.deepEqual(names.sort(), ["a", "b", "d", "e"]);
  });

  it("drains a site that is already lost", async () => {
    await fleet.stop(d.name, "SIGKILL");
    await apply(a, b, { ...d, drain: true }, e);
    await settled(({ shards }) => {
      assert.ok(shards.every(({ members }) => !members.includes(d.name)));
    });
    assert.match(await fleet.succeeds("shell", "app", "select * from t"), /kept/);
  });
});
