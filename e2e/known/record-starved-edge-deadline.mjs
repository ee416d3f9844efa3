// Promise: a running edge answers a create within 3 s, whatever is down. Trigger: the control nodes hang, and the edge shares
// one core with a busy process of a higher priority. The control has no busy process.
import { CONTROL, repro, sleep, up } from "./lib/cluster.mjs";
import { tally } from "./lib/record-streams.mjs";
import { execFileSync, spawn } from "node:child_process";
import { existsSync, readFileSync, readdirSync, writeFileSync } from "node:fs";
await repro(async () => {
  const c = up();
  const org = await c.account("acme");
  for (let i = 0; i < 100; i++) await org.create(`warm-${i}`);
  const edge = c.edges[0];
  const { pid } = c.withRole("edge").find((n) => n.site === edge.site);
  const core = /Cpus_allowed_list:.*?(\d+)\n/.exec(readFileSync("/proc/self/status", "utf8"))[1];
  execFileSync("taskset", ["-a", "-p", "-c", core, `${pid}`]);
  execFileSync("renice", ["-n", "19", "-p", ...readdirSync(`/proc/${pid}/task`)], {
    stdio: "ignore",
  });
  // Linux may share a core out by session first.
  if (existsSync(`/proc/${pid}/autogroup`)) writeFileSync(`/proc/${pid}/autogroup`, "19");
  const busy = Array.from({ length: CONTROL ? 0 : 1 }, () =>
    spawn("timeout", ["60", "taskset", "-c", core, "sh", "-c", "while :; do :; done"], {
      stdio: "ignore",
      detached: true,
    }),
  );
  const calls = [];
  try {
    c.withRole("control").forEach((n) => process.kill(n.pid, "SIGSTOP"));
    for (let i = 0; i < 40; i++, await sleep(200)) {
      const start = Date.now();
      calls.push(
        org
          .create(`db-${i}`, {}, edge)
          .then((res) => ({ status: res.status, ms: Date.now() - start })),
      );
    }
    await Promise.all(calls);
  } finally {
    busy.forEach((p) => p.kill());
  }
  const answers = await Promise.all(calls);
  const late = answers.filter((a) => a.ms > 3100);
  return [
    !late.length,
    `${late.length} of ${answers.length} creates took over 3 s, the longest ${Math.max(...answers.map((a) => a.ms))} ms; ${tally(answers.map((a) => a.status))}`,
  ];
});
