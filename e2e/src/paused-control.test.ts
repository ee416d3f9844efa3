import assert from "node:assert/strict";
import { readFile, realpath, stat } from "node:fs/promises";
import { join } from "node:path";
import { it } from "node:test";
import { Cluster } from "./support/cluster.js";
import { ok } from "./support/http.js";
import type { Node } from "./support/node.js";
import { eventually, sleep, times } from "./support/wait.js";

const cluster = await Cluster.start("paused-control", ["--sites", "1"]);
const control = cluster.withRole("control");
const account = await cluster.newAccount();
const created: string[] = [];
let names = 0;

async function create(): Promise<void> {
  const name = `db-${++names}`;
  ok(await account.tryCreate(name));
  created.push(name);
}

/** SQLite's write lock is on byte 120 of the file of shared memory. */
async function holdsWriteLock(node: Node): Promise<boolean> {
  const { ino } = await stat(`${await realpath(join(cluster.dir, "catalog.db"))}-shm`);
  const locks = await readFile("/proc/locks", "utf8");
  return new RegExp(`WRITE +${node.pid} \\S+:${ino} 120 `).test(locks);
}

async function pauseInWrite(): Promise<Node> {
  for (const node of control) {
    for (let looks = 0; looks < 100; looks++) {
      if (!(await holdsWriteLock(node))) continue;
      node.pause();
      await sleep(100);
      if (await holdsWriteLock(node)) return node;
      node.resume();
    }
  }
  assert.fail("no control node was caught in a write");
}

it("a standby takes the embedded store over from a sequencer that is paused in a write", async () => {
  let isCaught = false;
  const creates = times(4, async () => {
    while (!isCaught) await create().catch(() => sleep(50));
  });
  const paused = await eventually(pauseInWrite).finally(() => (isCaught = true));
  await creates;

  await eventually(create);

  paused.resume();
  await Promise.all(control.filter((node) => node !== paused).map((node) => node.kill()));
  await eventually(create);
  await cluster.down();
  await cluster.up();
  await eventually(create);
  for (const name of created) ok(await account.call(`/databases/${name}`));
});
