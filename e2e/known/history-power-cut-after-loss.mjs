// Promise: a database serves while two of its three replicas are up with their disks.
// Trigger: one host is lost, and the others lose power 2 s later (25 s in the control) and start again.
import { CONTROL, repro, sleep, until, up } from "./lib/cluster.mjs";
import { powerCut } from "./lib/history-faults.mjs";
await repro(async () => {
  const c = up();
  const org = await c.account("acme");
  await org.create("app");
  await org.sql("app", "CREATE TABLE t AS SELECT 1 AS x");
  await c.clean();
  const [a, ...rest] = c.withRole("host");
  const edge = c.edges.find((e) => e.site === rest[0].site);
  await c.kill(a);
  await sleep(CONTROL ? 25000 : 2000);
  if ((await powerCut(c, rest)) < rest.length) throw new Error("no mark was found");
  rest.forEach((n) => c.restart(n));
  let last;
  const write = async () => (last = await org.sql("app", "UPDATE t SET x = x + 1", edge)).rows;
  if (await until(35, write)) return [true, "served by two of three"];
  const seen = JSON.stringify(last);
  c.restart(a);
  return [
    false,
    `no write for 35 s with two of three up: ${seen}; served once the third was back: ${!!(await until(30, write))}`,
  ];
});
