// Promise: "reads go on even when every disk stalls".
// Trigger: one host has restarted, and every host's disk stalls for 25 s while that host is getting its shards back.
// With --control, it has them back first.
import { CONTROL, repro, sleep, until, up } from "../lib/cluster.mjs";
import { faultyDisk, forgetMarksAtExit, preload, restartAll, start } from "./lib/disk-faults.mjs";

await repro(async () => {
  const c = up();
  forgetMarksAtExit(c);
  const library = preload(),
    hosts = c.withRole("host"),
    disks = hosts.map((node) => faultyDisk(node, library));
  await restartAll(c);
  const org = await c.account("acme"),
    home = hosts[1],
    edge = c.edges.find((it) => it.site === home.site),
    names = [];
  await sleep(21000); // A leader that has just started gives shards back at once.
  for (let i = 0; i < 8; i++) {
    names.push(`db${i}`);
    await org.create(`db${i}`, {}, edge);
    await org.sql(`db${i}`, "CREATE TABLE t AS SELECT 1");
  }
  await c.kill(home);
  await sleep(2000);
  start(home);
  // Shards go back one by one, over 5 s.
  const led = async () =>
    (await Promise.all(names.map(org.place))).filter((it) => it?.leader === home.name).length;
  if (!(await until(60, async () => (await led()) >= (CONTROL ? names.length : 1))))
    throw new Error("no shard went back");
  if (CONTROL) await sleep(6000);
  const back = await led();

  disks.forEach((set) => set("sync_delay_millis", 25000));
  const began = Date.now(),
    failed = {};
  let served = 0,
    first;
  await sleep(7000); // A shard that logs anything meanwhile, even a count of reads, cannot drain its log and so keeps its leader.
  await Promise.all(
    names.map(async (name) => {
      for (; Date.now() - began < 24000; await sleep(200)) {
        const at = Date.now(),
          read = await org.sql(name, "SELECT * FROM t");
        if (read.rows && Date.now() - at < 3000) {
          served++;
          continue;
        }
        const what = `${read.status} ${read.error?.error?.replace(/\d+/, "N") ?? "after over 3 s"}`;
        failed[what] = (failed[what] ?? 0) + 1;
        first ??= at - began;
      }
    }),
  );
  disks.forEach((set) => set("sync_delay_millis", 0));
  return [
    first === undefined,
    `${back} of ${names.length} databases were back when the disks stalled. ${served} reads were served; failed, from ${first} ms into the stall: ${JSON.stringify(failed)}`,
  ];
});
