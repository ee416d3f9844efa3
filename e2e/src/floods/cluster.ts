import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import type { Database } from "../support/account.js";
import { Cluster } from "../support/cluster.js";
import { ok } from "../support/http.js";
import type { Node } from "../support/node.js";
import { eventually, sleep } from "../support/wait.js";

/** Whether the last defence acts, or only watches, so that the pools' counts must hold alone. */
export type Guard = "on" | "watch";

/** A quarter of the least budget, so that a flood of a few seconds would fill it. */
export const SMALL_MIB = 1024;

const QUARTER_LIMITS = [
  `request_bytes=${4 << 20}`,
  `answer_bytes=${8 << 20}`,
  `value_bytes=${2 << 20}`,
  `query_memory_bytes=${128 << 20}`,
];

/** Its limits suit the small budget. */
export function startCluster(guard: Guard, sites: number): Promise<Cluster> {
  process.env.FLOTILLA_MEMORY_GUARD = guard;
  const limits = QUARTER_LIMITS.flatMap((limit) => ["--limit", limit]);
  return Cluster.start(`floods-${guard}`, ["--sites", `${sites}`, ...limits]);
}

/** For its next start. The shares are those of `bin/flotilla`, which takes no budget so small. */
export function setBudget({ entry }: Node, mib: number): void {
  const options = new Map([
    ["-Dflotilla.memory.mib=", `${mib}`],
    ["-Xmx", `${(mib * 24) / 64}m`],
    ["-XX:MaxDirectMemorySize=", `${(mib * 11) / 64}m`],
  ]);
  for (const [option, value] of options) {
    const index = entry.command.findIndex((word) => word.startsWith(option));
    assert.ok(index > 0, `a node's command has no ${option}`);
    entry.command[index] = option + value;
  }
}

/** Runs `flood`, while every call to the `bystanders` must succeed. No node may die. */
export async function beside(
  bystanders: Database[],
  flood: () => Promise<unknown>,
  edge = 0,
): Promise<void> {
  const over = new AbortController();
  const calls = bystanders.map(async (database) => {
    do {
      await database.column("SELECT count(*) FROM t", edge);
      await database.column("INSERT INTO t VALUES (1)", edge);
      await sleep(50);
    } while (!over.signal.aborted);
  });
  const outcomes = await Promise.allSettled([
    flood().finally(() => {
      over.abort();
    }),
    ...calls,
  ]);
  const nodes = bystanders.flatMap((database) => database.account.cluster.nodes);
  assert.deepEqual(
    nodes.filter((node) => !node.isRunning).map((node) => node.name),
    [],
    "nodes have died",
  );
  for (const outcome of outcomes) {
    if (outcome.status === "rejected") throw outcome.reason;
  }
}

export async function servedAgain(database: Database, edge = 0): Promise<void> {
  await eventually(async () => ok(await database.probe(edge)));
}

/** The most that the process has ever had resident. */
export async function peakMib(node: Node): Promise<number> {
  const status = await readFile(`/proc/${node.pid}/status`, "utf8");
  return Number(/^VmHWM:\s+(\d+)/m.exec(status)?.[1]) / 1024;
}

/** Makes `count` things, `atOnce` at a time. */
export async function inTurn<T>(
  count: number,
  atOnce: number,
  make: (index: number) => Promise<T>,
): Promise<T[]> {
  const made: T[] = [];
  let next = 0;
  const work = async (): Promise<void> => {
    while (next < count) {
      const index = next++;
      made[index] = await make(index);
    }
  };
  await Promise.all(Array.from({ length: atOnce }, work));
  return made;
}
