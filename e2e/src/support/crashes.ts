import { execFile } from "node:child_process";
import { join } from "node:path";
import { promisify } from "node:util";

/** In the nodes that start from now on, some SQL functions crash. `crash.c` says which. */
export async function plantCrashes(name: string): Promise<void> {
  const library = join(import.meta.dirname, `../${name}.so`);
  const source = join(import.meta.dirname, "../../../testing/src/test/c/crash.c");
  await promisify(execFile)("gcc", ["-shared", "-fPIC", "-o", library, source]);
  process.env.LD_PRELOAD = library;
}
