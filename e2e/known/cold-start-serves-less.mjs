// Promise: 10 s after a fault has ended, every call is served again. So a fleet that was at half of its peak must carry that much by then.
// Trigger: every node restarts, on the one core that they share. The control restarts none.
import { CONTROL, repro, sleep, until, up } from "./lib/cluster.mjs";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
const DATABASES = 150;
await repro(async () => {
  const c = up();
  const org = await c.account("acme");
  for (let i = 0; i < DATABASES; i++) {
    await org.create(`d${i}`, {}, c.edges[i % 3]);
    await org.sql(`d${i}`, "CREATE TABLE t AS SELECT 0 AS v");
  }
  const core = /Cpus_allowed_list:\s*(\d+)/.exec(readFileSync("/proc/self/status", "utf8"))[1];
  for (const node of c.nodes) {
    // It fails if a thread ends meanwhile.
    execFileSync("sh", ["-c", `taskset -apc ${core} ${node.pid} || true`], { stdio: "ignore" });
    node.command.unshift("taskset", "-c", core);
  }
  async function answersPerSecond(seconds) {
    const end = Date.now() + 1000 * seconds;
    let [sent, answered] = [0, 0];
    const client = async (_, index) => {
      while (Date.now() < end) {
        const sql = ++sent % 7 ? "SELECT v FROM t" : "UPDATE t SET v = v + 1";
        const { rows } = await org.sql(`d${sent % DATABASES}`, sql, c.edges[index % 3]);
        if (rows) answered++;
        else await sleep(50);
      }
    };
    await Promise.all(Array.from({ length: 48 }, client));
    return Math.round(answered / seconds);
  }
  await answersPerSecond(25);
  const warm = await answersPerSecond(3);
  if (!CONTROL) {
    await Promise.all(c.nodes.map((node) => c.kill(node)));
    c.nodes.forEach((node) => c.restart(node));
    await until(40, async () => (await c.admin("GET", "/status")).status);
  }
  await answersPerSecond(10);
  const cold = await answersPerSecond(3);
  return [2 * cold >= warm, `${warm} answers a second before, and ${cold} after 10 s`];
});
