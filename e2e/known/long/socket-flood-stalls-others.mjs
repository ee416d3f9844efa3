// Promise: one database's "flood of requests takes only its share of a node" (docs/use/platforms.md), and "an account waits only for its own backlog" (docs/internals/queries.md).
// Trigger: one database has 400 WebSockets, which each send 500 small reads at once, and the next 500 when those are answered or refused.
// Another organization's queries at that node then wait for seconds. The script allows a median of half a second, and no failure.
// With --control, the flood comes over 4,000 HTTP connections. It needs three cores, and takes under a minute.
import { CONTROL, repro, sleep } from "../lib/cluster.mjs";
import { READ, client, probe, smallFleet } from "./lib/crowds.mjs";
import { flood } from "./lib/flood.mjs";

const SOCKETS = Number(process.env.SOCKETS ?? 400),
  EACH = Number(process.env.EACH ?? 500);

await repro(async () => {
  const { cluster, host, near, far, make, shareCores } = await smallFleet();
  const busy = await cluster.account("busy"),
    quiet = await cluster.account("quiet");
  const [hot] = await make(busy),
    [name] = await make(quiet);
  shareCores();
  const load = CONTROL
    ? flood(busy.url(hot, near), busy.jwt, READ, 4000)
    : flood(busy.url(hot, near), busy.jwt, READ, SOCKETS, EACH);
  await sleep(8000);
  await load.seen();
  const watch = (edge, sql) =>
    probe(15, 200, () => client(edge, quiet, name), sql).then((it) => it.done);
  const [reads, writes, forwarded] = await Promise.all([
    watch(near, "SELECT count(*) FROM t"),
    watch(near, "INSERT INTO t (v) VALUES (1)"),
    watch(far[0], "INSERT INTO t (v) VALUES (1)"),
  ]);
  const seen = await load.seen();
  await load.stop();
  const { leader } = await quiet.place(name);
  return [
    [reads, writes, forwarded].every((it) => !it.failed && it.wait(0.5) <= 500),
    `the other organization's reads got ${reads}; its writes ${writes}; its writes at another edge ${forwarded}. Its leader ${leader === host.name ? "stayed" : "changed"}. The flood got ${JSON.stringify(seen)}`,
  ];
});
