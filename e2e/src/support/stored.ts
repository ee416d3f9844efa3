import { execFile } from "node:child_process";
import { createHash } from "node:crypto";
import { readdir, readFile, rm } from "node:fs/promises";
import { join } from "node:path";
import { promisify } from "node:util";

/** Unpacks a stopped cluster. An earlier run's marks would show its folders to be old copies. */
export async function unpackCluster(archive: string, dir: string): Promise<void> {
  await promisify(execFile)("tar", ["-xzf", archive, "-C", dir, "--no-same-owner"]);
  const { id } = JSON.parse(await readFile(join(dir, "fleet.json"), "utf8")) as { id: string };
  for (const node of await readdir(join(dir, "nodes"))) {
    const hash = createHash("sha256").update(`node ${node} of fleet ${id}`).digest("hex");
    await rm(`/dev/shm/flotilla-${hash}`, { force: true });
  }
}
