import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { cp, readdir, rm } from "node:fs/promises";
import { join } from "node:path";
import { LAUNCHER, type Cluster, type Status } from "./cluster.js";
import { ok } from "./http.js";
import { eventually } from "./wait.js";

interface BackupStatus extends Status {
  backed_up_as_of: string | null;
  warnings: string[];
}

export const backupStatus = async (of: Cluster) => ok(await of.admin<BackupStatus>("/status"));

/** Waits until the backup has all that has been acknowledged so far. */
export async function backedUp(of: Cluster): Promise<void> {
  const now = Date.now();
  await eventually(async () => {
    assert.ok(Date.parse((await backupStatus(of)).backed_up_as_of ?? "") > now);
  });
}

/** Runs a plain `up`, which must report that it cannot restore a shard, and succeed after `remedy`. */
export async function upDespite(
  cluster: Cluster,
  refusal: RegExp,
  remedy: () => Promise<unknown>,
): Promise<void> {
  const up = spawn(LAUNCHER, [...cluster.upArguments, "--detach"], {
    stdio: ["ignore", "ignore", "pipe"],
  });
  const ended = once(up, "exit");
  let said = "";
  up.stderr.on("data", (text: Buffer) => (said += text.toString()));
  await eventually(() => {
    assert.match(said, refusal);
    return Promise.resolve();
  });
  await remedy();
  assert.deepEqual(await ended, [0, null]);
}

/** Replaces the embedded central store in one folder with that in another. */
export async function copyStore(from: string, to: string): Promise<void> {
  const filesIn = async (folder: string) =>
    (await readdir(folder).catch(() => [])).filter((name) => name.startsWith("catalog.db"));
  for (const name of await filesIn(to)) await rm(join(to, name));
  for (const name of await filesIn(from)) await cp(join(from, name), join(to, name));
}
