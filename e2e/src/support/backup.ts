import assert from "node:assert/strict";
import type { Cluster, Status } from "./cluster.js";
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
