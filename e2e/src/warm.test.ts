import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { access, mkdir, mkdtemp, readdir, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { it } from "node:test";
import { LAUNCHER } from "./support/cluster.js";
import { eventually } from "./support/wait.js";

/** Whether any process names `path` in its command line. */
async function isInUse(path: string): Promise<boolean> {
  const commands = (await readdir("/proc")).map((pid) =>
    readFile(`/proc/${pid}/cmdline`, "utf8").catch(() => ""),
  );
  return (await Promise.all(commands)).some((command) => command.includes(path));
}

it("a rehearsal clears what the last one left, and dies with its parent", async (test) => {
  const cache = await mkdtemp(join(tmpdir(), "flotilla-warm-"));
  test.after(() => rm(cache, { recursive: true }));
  const work = join(cache, "node.aot.work");
  await mkdir(join(work, "left-over"), { recursive: true });

  const env = { ...process.env, CACHE_DIRECTORY: cache };
  const warm = spawn(LAUNCHER, ["warm"], { env, stdio: "ignore" });
  test.after(() => warm.kill("SIGKILL"));
  await eventually(() => access(join(work, "fleet.json")));
  await assert.rejects(access(join(work, "left-over")));
  assert.ok(await isInUse(work));

  warm.kill("SIGKILL");
  await eventually(async () => {
    assert.ok(!(await isInUse(work)));
  });
  // An orphan would have gone on to the checker's load, and then ended by itself.
  await assert.rejects(access(join(work, "history.jsonl")));
});
