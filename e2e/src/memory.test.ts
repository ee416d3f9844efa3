import assert from "node:assert/strict";
import { it } from "node:test";
import { Cluster, LAUNCHER } from "./support/cluster.js";
import { run } from "./support/command.js";
import type { Node } from "./support/node.js";

const MIB = 1 << 20;

async function ceilingsMib(node: Node): Promise<number> {
  const lines = (await node.metrics()).matchAll(/^flotilla_memory_ceiling_bytes\S* (\S+)$/gm);
  return [...lines].reduce((sum, line) => sum + Number(line[1]), 0) / MIB;
}

it("a node's ceilings add up to its budget, however it is started", async () => {
  const cluster = await Cluster.start("memory", ["--sites", "1"]);
  const node = cluster.node("site-1-a");
  assert.equal(await ceilingsMib(node), 4096);

  await node.kill();
  const { command } = node.entry;
  const launch = [LAUNCHER, ...command.slice(command.indexOf("node"))];
  await node.start(["env", "FLOTILLA_MEMORY_MIB=8192", ...launch]);
  assert.equal(await ceilingsMib(node), 8192);
});

it("a budget too small for the default limits is refused", async () => {
  for (const FLOTILLA_MEMORY_MIB of ["1024", "4g"]) {
    const { status, stderr } = await run(["--version"], { env: { FLOTILLA_MEMORY_MIB } });
    assert.equal(status, 1);
    assert.match(stderr, /FLOTILLA_MEMORY_MIB must be a whole number, 4096 or more/);
  }
});
