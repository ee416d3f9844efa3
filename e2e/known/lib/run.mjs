// Runs the scripts of known bugs that it is given, as tests that are expected to fail. Only a script
// that cannot run fails the run. JOBS of them run at a time.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import { availableParallelism, tmpdir } from "node:os";
import { basename, join } from "node:path";
import { describe, it } from "node:test";

const LIMIT_SECONDS = Number(process.env.LIMIT_SECONDS ?? 200);
// Most scripts wait for most of their time, so more fit than in the end-to-end tests.
const JOBS = Number(process.env.JOBS ?? Math.ceil(availableParallelism() / 2));

// A script has its own ports, processes and shared memory, which the kernel removes when it ends.
// The shell stays as the first process, to reap the nodes.
const ISOLATED = [
  ...["unshare", "--net", "--pid", "--mount-proc", "--kill-child", "bash", "-c"],
  'ip link set lo up && mount -t tmpfs tmpfs /dev/shm && "$@"; exit',
  "isolated",
];

const running = new Set();
let interrupted = false;
for (const signal of ["SIGINT", "SIGTERM"]) {
  process.on(signal, () => {
    interrupted = true;
    process.exitCode = 1;
    for (const child of running) process.kill(-child.pid, "SIGKILL");
  });
}

/** Gives the script's verdict, which starts with "held", "BROKEN" or "could not run". */
async function run(script) {
  const folder = await mkdtemp(join(tmpdir(), "known-"));
  try {
    if (interrupted) return "could not run: interrupted";
    const command = ["--signal=KILL", `${LIMIT_SECONDS}`, ...ISOLATED, process.execPath, script];
    const child = spawn("timeout", command, {
      detached: true,
      stdio: ["ignore", "pipe", "pipe"],
      env: { ...process.env, TMPDIR: folder },
    });
    running.add(child.on("exit", () => running.delete(child)));
    let output = "";
    for (const stream of [child.stdout, child.stderr]) {
      stream.setEncoding("utf8").on("data", (text) => (output += text));
    }
    const [code, signal] = await once(child, "close");
    // Node.js also exits with 1 when a script crashes, so the status alone proves nothing.
    const verdict = /^(held|BROKEN|could not run): .*/m.exec(output)?.[0];
    const ending = signal ? `interrupted, or over ${LIMIT_SECONDS} s` : `status ${code}`;
    return verdict ?? `could not run: ${ending} ${output.slice(-1000)}`;
  } finally {
    await rm(folder, { recursive: true, force: true, maxRetries: 5 });
  }
}

describe("known bugs", { concurrency: JOBS }, () => {
  for (const script of process.argv.slice(2)) {
    it(basename(script, ".mjs"), async (t) => {
      const verdict = await run(script);
      if (verdict.startsWith("BROKEN")) t.todo(verdict);
      else if (verdict.startsWith("held")) t.diagnostic(`It has begun to pass; ${verdict}`);
      else throw new Error(verdict);
    });
  }
});
