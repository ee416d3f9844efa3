// Disk faults for a local cluster, by a preloaded library.
import { execFileSync, spawn } from "node:child_process";
import { closeSync, openSync, readFileSync, rmSync, writeFileSync, writeSync } from "node:fs";

import { join } from "node:path";
import { isAlive, remember, work } from "../../lib/cluster.mjs";

/** The node's mark in shared memory. Ask while it runs. */
export const markOf = (node) =>
  readFileSync(`/proc/${node.pid}/maps`, "utf8").match(/\/dev\/shm\/flotilla-[0-9a-f]+/)[0];

export const logOf = (c, node) => readFileSync(join(c.dir, "logs", `${node.name}.log`), "utf8");

/** Starts a node, and keeps its output in `node.output` and its exit status in `node.exit`. */
export function start(node, env = node.env ?? {}) {
  const child = spawn(node.command[0], node.command.slice(1), {
    stdio: ["ignore", "pipe", "pipe"],
    detached: true,
    env: { ...process.env, ...env },
  });
  Object.assign(node, { pid: remember(child.pid), output: "", exit: undefined });
  for (const out of [child.stdout, child.stderr])
    out.on("data", (text) => {
      node.output = (node.output + text).slice(-4000);
    });
  child.on("exit", (code, signal) => {
    if (node.pid === child.pid) node.exit = code ?? signal;
  });
}

/** Builds a preload library, by default the checkout's. */
export function preload(source = "testing/src/test/c/faults.c") {
  const library = join(work, `${source.replace(/.*\//, "")}.so`);
  execFileSync("gcc", ["-shared", "-fPIC", "-O2", "-o", library, source, "-ldl"]);
  return library;
}

/** Gives the node's next starts the checkout's faulty disk, and returns a function that sets one of its switches. */
export function faultyDisk(node, library) {
  const file = join(work, `${node.name}.switches`);
  writeFileSync(file, Buffer.alloc(40));
  node.env = { LD_PRELOAD: library, FAULT_SWITCHES: file, FAULT_DISK: node.data_dir };
  return (name, value) => {
    const bytes = Buffer.alloc(8);
    bytes.writeBigInt64LE(BigInt(value));
    const fd = openSync(file, "r+");
    writeSync(
      fd,
      bytes,
      0,
      8,
      8 *
        [
          "clock_offset_seconds",
          "sync_delay_millis",
          "sync_fails",
          "disk_full",
          "free_mebibytes",
        ].indexOf(name),
    );
    closeSync(fd);
  };
}

/** Stops every node cleanly, runs `between`, and starts them again. */
export async function restartAll(c, between = () => {}) {
  await Promise.all(c.nodes.map((node) => c.kill(node)));
  await between();
  c.nodes.forEach((node) => start(node));
  if (!(await c.clean())) throw new Error("the cluster did not come back");
}

/** Removes the marks of a cluster's nodes when the script ends. */
export function forgetMarksAtExit(c) {
  for (const node of c.nodes) if (isAlive(node.pid)) node.mark = markOf(node);
  process.on("exit", () =>
    c.nodes.forEach((node) => node.mark && rmSync(node.mark, { force: true })),
  );
}
