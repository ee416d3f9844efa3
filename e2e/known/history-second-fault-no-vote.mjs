// Promise: a database serves while two of its three replicas are up with their disks.
// Trigger: one host is down for 25 s and loses its vote, a second is killed, and the first comes back.
import { CONTROL, repro, sleep, until, up } from "./lib/cluster.mjs";
await repro(async () => {
  const c = up();
  const org = await c.account("acme");
  await org.create("app");
  await org.sql("app", "CREATE TABLE t AS SELECT 1 AS x");
  await c.clean();
  const [a, b, rest] = c.withRole("host");
  const edge = c.edges.find((e) => e.site === rest.site);
  await c.kill(a);
  await sleep(CONTROL ? 2000 : 25000);
  await c.kill(b);
  c.restart(a);
  let last;
  const write = async () => (last = await org.sql("app", "UPDATE t SET x = x + 1", edge)).rows;
  if (await until(35, write)) return [true, "served by two of three"];
  const seen = JSON.stringify(last);
  c.restart(b);
  return [
    false,
    `no write for 35 s with two of three up: ${seen}; served once the third was back: ${!!(await until(30, write))}`,
  ];
});
