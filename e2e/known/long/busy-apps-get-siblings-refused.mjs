// Promise: "Other databases are protected whether or not they belong to the same account", and "the databases with the longest queues get 429" (docs/reference/limits.md).
// Trigger: 20 databases of one organization have 1,500 clients between them, which fill their host. An idle database of that organization,
// which sends ten requests a second, then gets 429. With --control, the same clients all use one database. It needs three cores, and takes about a minute.
import { CONTROL, repro, sleep } from "../lib/cluster.mjs";
import { READ, client, crowd, probe, smallFleet } from "./lib/crowds.mjs";

const BUSY = CONTROL ? 1 : Number(process.env.BUSY ?? 20),
  CLIENTS = Number(process.env.CLIENTS ?? 1500);

await repro(async () => {
  const { cluster, near, make, shareCores } = await smallFleet();
  const org = await cluster.account("org"),
    other = await cluster.account("other");
  const [quiet, ...busy] = await make(org, BUSY + 1),
    [stranger] = await make(other);
  shareCores();
  const flood = await crowd(CLIENTS, (i) => client(near, org, busy[i % BUSY]), READ);
  flood.start();
  await sleep(8000);
  flood.tally.reset();
  const watch = (account, name, sql) =>
    probe(15, 200, () => client(near, account, name), sql).then((it) => it.done);
  const [reads, writes, others] = await Promise.all([
    watch(org, quiet, "SELECT count(*) FROM t"),
    watch(org, quiet, "INSERT INTO t (v) VALUES (1)"),
    watch(other, stranger, "SELECT count(*) FROM t"),
  ]);
  const flooded = String(flood.tally);
  await flood.stop();
  return [
    reads.failed + writes.failed === 0,
    `beside ${BUSY} busy databases, the idle one's reads got ${reads}, and its writes ${writes}. Another organization's reads got ${others}. The busy ones got ${flooded}`,
  ];
});
