// Promise: "Other databases are protected whether or not they belong to the same account", and "Short requests go first" (docs/reference/limits.md).
// Trigger: 70 databases of one organization, on one host, each run one endless query. A sibling's small statements that need a worker, such as its first after sleep,
// then wait until one of those has run out of time. The script allows 3 s. With --control the 70 queries are all one database's. It needs three cores, and takes about a minute.
import { CONTROL, repro, sleep } from "../lib/cluster.mjs";
import { client, smallFleet } from "./lib/crowds.mjs";

const SLOW = Number(process.env.SLOW ?? 70),
  ENDLESS =
    "WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM c) SELECT count(*) FROM c";

await repro(async () => {
  const { cluster, near, make, shareCores } = await smallFleet();
  const org = await cluster.account("org"),
    other = await cluster.account("other");
  const [quiet, ...slow] = await make(org, SLOW + 1),
    [asleep] = await make(org, 1, null),
    [stranger] = await make(other);
  shareCores();
  const runaways = slow.map((name) => client(near, org, CONTROL ? slow[0] : name));
  runaways.forEach((it) => it.run(ENDLESS));
  await sleep(3000);
  const run = async (what, account, name, sql) => ({
    what,
    ...(await client(near, account, name).run(sql)),
  });
  const seen = await Promise.all([
    run("a sibling's first SELECT 1", org, asleep, "SELECT 1"),
    run("an awake sibling's INSERT", org, quiet, "INSERT INTO t (v) VALUES (1)"),
    run("its CREATE TABLE", org, quiet, "CREATE TABLE u (x)"),
    run("another organization's CREATE TABLE", other, stranger, "CREATE TABLE u (x)"),
  ]);
  runaways.forEach((it) => it.close());
  return [
    seen.every((it) => it.code === "ok" && it.ms <= 3000),
    seen.map((it) => `${it.what}: ${it.code} after ${Math.round(it.ms)} ms`).join("; "),
  ];
});
