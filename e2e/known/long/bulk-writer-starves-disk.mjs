// Promise: "With nothing broken, every call is served", and a flood takes only its share of a node.
// Trigger: the hosts have an ordinary cloud volume (MB_PER_S, 125 as on AWS gp3), and one organization writes rows of 600 KB
// to 200 databases, one client for each, as a backfill does. Another organization writes small rows, and creates and deletes.
// With --control, the same clients write to 4 databases, which keeps the disks busy too.
import { closeSync, openSync, writeFileSync, writeSync } from "node:fs";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { CONTROL, repro, sleep, up, work } from "../lib/cluster.mjs";
import { forgetMarksAtExit, logOf, preload, restartAll } from "./lib/disk-faults.mjs";
const MB_PER_S = Number(process.env.MB_PER_S ?? 125),
  CLIENTS = Number(process.env.CLIENTS ?? 200),
  DATABASES = CONTROL ? 4 : CLIENTS,
  MB = 600;

await repro(async () => {
  const c = up();
  forgetMarksAtExit(c);
  const library = preload(fileURLToPath(new URL("lib/throttle.c", import.meta.url))),
    switches = join(work, "switches");
  writeFileSync(switches, Buffer.alloc(64));
  for (const node of c.withRole("host"))
    node.env = { LD_PRELOAD: library, THROTTLE_SWITCHES: switches, THROTTLE_DIR: node.data_dir };
  await restartAll(c);
  const [bulk, calm] = [await c.account("bulk"), await c.account("calm")],
    edge = (i) => c.edges[i % c.edges.length];
  for (const [org, count] of [
    [bulk, DATABASES],
    [calm, 6],
  ])
    for (let i = 0; i < count; i++) {
      await org.create(`db${i}`, {}, edge(i));
      await org.sql(`db${i}`, "CREATE TABLE t (b)");
    }
  const fd = openSync(switches, "r+");
  writeSync(fd, Buffer.from(new BigInt64Array([BigInt(MB_PER_S)]).buffer), 0, 8, 0);
  closeSync(fd);
  await sleep(8000);

  let going = true,
    written = 0,
    calls = 0;
  const failed = {},
    refused = {},
    waits = [],
    tasks = [],
    repeat = (ms, step) =>
      tasks.push(
        (async () => {
          while (going) {
            await step();
            await sleep(ms);
          }
        })(),
      );
  const note = (into, what, a) => {
    if (a.status === 200 && !a.error) return true;
    const key = `${what} ${a.status} ${(a.error?.message ?? a.json?.error ?? "").replace(/\d+/g, "N").slice(0, 60)}`;
    into[key] = (into[key] ?? 0) + 1;
    return false;
  };
  const terms = () =>
      c
        .withRole("host")
        .reduce((sum, node) => sum + logOf(c, node).split("Leading shard").length, 0),
    before = terms(),
    began = Date.now();
  for (let i = 0; i < 6; i++)
    repeat(100, async () => {
      const at = Date.now();
      note(failed, "write", await calm.sql(`db${i}`, "INSERT INTO t VALUES (1)", edge(i)));
      waits.push(Date.now() - at);
    });
  for (let i = 0; i < 3; i++)
    repeat(300, async () => {
      const name = `n${calls++}`;
      if (note(failed, "create", await calm.create(name, {}, edge(i)))) {
        calls++;
        note(
          failed,
          "delete",
          await calm.manage("DELETE", `/databases/${name}`, undefined, edge(i)),
        );
      }
    });
  await Promise.all(
    Array.from({ length: CLIENTS }, async (_, i) => {
      while (written < MB && Date.now() - began < 60000)
        if (
          note(
            refused,
            "bulk",
            await bulk.sql(
              `db${i % DATABASES}`,
              "INSERT INTO t VALUES (randomblob(600000))",
              edge(i),
            ),
          )
        )
          written += 0.6;
        else await sleep(1000);
    }),
  );
  const seconds = (Date.now() - began) / 1000;
  going = false;
  await Promise.all(tasks);
  waits.sort((a, b) => a - b);
  return [
    !Object.keys(failed).length,
    `the first organization wrote ${Math.round(written / seconds)} MB/s for ${Math.round(seconds)} s, with refusals ${JSON.stringify(refused)}. The other's ${waits.length} writes took up to ${waits.at(-1)} ms (median ${waits[waits.length >> 1]}), and of its ${calls} creates and deletes these failed: ${JSON.stringify(failed)}. New leaders: ${terms() - before}`,
  ];
});
