// A cluster in which the SQL function acosh() crashes its node, and atanh() aborts it.
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { up, work } from "./cluster.mjs";

export function upWithCrashes(args) {
  const library = join(work, "crash.so");
  execFileSync("gcc", ["-shared", "-fPIC", "-o", library, "testing/src/test/c/crash.c"]);
  execFileSync("prlimit", ["--core=0", `--pid=${process.pid}`]);
  process.env.LD_PRELOAD = library;
  return up(args);
}

/** Sends the SQL, and starts the database's leader again. */
export async function crash(cluster, account, name, sql) {
  const leader = cluster.node((await account.place(name)).leader);
  await account.sql(name, sql);
  await cluster.kill(leader);
  cluster.restart(leader);
  if (!(await cluster.clean())) throw new Error("the cluster did not heal");
}
