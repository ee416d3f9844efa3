import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { Cluster } from "../support/cluster.js";
import { sleep } from "../support/wait.js";

export const REQUEST_MS = 5_000;

/** One node takes all of the abuse, with its default limits but for a shorter running time. */
export const cluster = await Cluster.start("hostile", [
  ...["--sites", "1", "--limit", `request_millis=${REQUEST_MS}`],
]);

export const node = cluster.node("site-1-a");

/** Few enough that a test can open more connections than this. */
export const DESCRIPTORS = 2_000;

// It starts again as it would on a small machine: one core.
const [core] =
  /\d+$/m.exec(
    /^Cpus_allowed_list:.*$/m.exec(readFileSync("/proc/self/status", "utf8"))?.[0] ?? "",
  ) ?? [];
await node.kill();
await node.start([
  ...["prlimit", `--nofile=${DESCRIPTORS}`, "taskset", "--cpu-list", core ?? "0"],
  ...node.entry.command.filter((option) => !option.startsWith("-XX:ActiveProcessorCount=")),
]);
await cluster.healthy();

/** For abuse that leaves no trace. */
export const database = await cluster.newDatabase();

const neighbour = await cluster.newDatabase("CREATE TABLE t (x)");
let written = 0;

/** Runs `abuse`, while another account writes and reads with no error. */
export async function besideNeighbour<T>(abuse: () => Promise<T>): Promise<T> {
  const done = new AbortController();
  const work = async () => {
    while (!done.signal.aborted) {
      await neighbour.column("INSERT INTO t VALUES (1)");
      assert.deepEqual(await neighbour.column("SELECT count(*) FROM t"), [++written]);
      await sleep(20);
    }
  };
  const [result] = await Promise.all([
    abuse().finally(() => {
      done.abort();
    }),
    work(),
  ]);
  return result;
}
