import { execFile } from "node:child_process";
import { createHash } from "node:crypto";
import { mkdir, readdir, readFile, rm, writeFile } from "node:fs/promises";
import { dirname, join } from "node:path";
import { promisify } from "node:util";

export async function setSecrets(dir: string, secrets: object): Promise<void> {
  const file = join(dir, "fleet.json");
  const fleet = JSON.parse(await readFile(file, "utf8")) as object;
  await writeFile(file, JSON.stringify({ ...fleet, secrets }));
}

/** Packs a stopped cluster without its secrets, and any more of the folders in `dir`. */
export async function packCluster(dir: string, archive: string, ...more: string[]): Promise<void> {
  await setSecrets(dir, {});
  const unneeded = ["--exclude=tmp", "--exclude=reserve", "--exclude=LOG*", "--exclude=OPTIONS-*"];
  const parts = (await readdir(dir)).filter((name) => /^(fleet|catalog|nodes)/.test(name));
  await mkdir(dirname(archive), { recursive: true });
  await promisify(execFile)("tar", ["-czf", archive, "-C", dir, ...unneeded, ...parts, ...more]);
}

/** Unpacks a stopped cluster. An earlier run's marks would show its folders to be old copies. */
export async function unpackCluster(archive: string, dir: string): Promise<void> {
  await promisify(execFile)("tar", ["-xzf", archive, "-C", dir, "--no-same-owner"]);
  const { id } = JSON.parse(await readFile(join(dir, "fleet.json"), "utf8")) as { id: string };
  for (const node of await readdir(join(dir, "nodes"))) {
    const hash = createHash("sha256").update(`node ${node} of fleet ${id}`).digest("hex");
    await rm(`/dev/shm/flotilla-${hash}`, { force: true });
    await rm(`/var/tmp/flotilla-${hash}.mark`, { force: true });
  }
}
