import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { cpus } from "node:os";
import { it } from "node:test";
import { Cluster } from "./support/cluster.js";
import type { Node } from "./support/node.js";
import { eventually, sleep, times } from "./support/wait.js";

const WORK =
  "WITH n (i) AS (VALUES (1) UNION ALL SELECT i FROM n LIMIT 30000) SELECT sum(i) FROM n";

const cluster = await Cluster.start("starved-host");
await cluster.settled();
const database = await cluster.newDatabase();

const mask = /Cpus_allowed:\s*(\S+)/.exec(readFileSync("/proc/self/status", "utf8"))?.[1] ?? "";
const allowed = BigInt(`0x${mask.replaceAll(",", "")}`);
const [hostsCore, ...otherCores] = [...cpus().keys()].filter((i) => (allowed >> BigInt(i)) & 1n);

/** The mean of the cores that the followers have. */
function idleMillis(): number {
  const others = cpus().filter((_, core) => otherCores.includes(core));
  return others.reduce((sum, core) => sum + core.times.idle / others.length, 0);
}

/** Leaves a host half of one core, as a busy hypervisor would, until another leads. */
async function losesLeadWhenStarved(host: Node): Promise<boolean> {
  execFileSync("taskset", ["-apc", String(hostsCore), String(host.pid)]);
  const edge = cluster.edgeAt(host) + 1;
  let isOver = false;
  const thief = times(1, async () => {
    while (!isOver) {
      host.pause();
      await sleep(30);
      host.resume();
      await sleep(30);
    }
  });
  const clients = times(100, async () => {
    while (!isOver) await database.probe(edge, WORK);
  });
  const hasMoved = await eventually(async () => {
    assert.notEqual(await cluster.leaderOf(database, edge), host);
  }, 60_000).then(
    () => true,
    () => false,
  );
  isOver = true;
  await Promise.all([thief, clients]);
  return hasMoved;
}

it("a host that has lost half of its CPU gives up the lead", async (test) => {
  const host = await cluster.leaderOf(database);
  const [start, idleAtStart] = [performance.now(), idleMillis()];

  const hasMoved = await losesLeadWhenStarved(host);

  if (!hasMoved && idleMillis() - idleAtStart < 0.8 * (performance.now() - start)) {
    test.skip("this machine is too busy for any follower to be better off");
    return;
  }
  assert.ok(hasMoved, `${host.name} still leads`);
});
