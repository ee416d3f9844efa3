// C31, F8: a move survives the loss of either leader at any step, and a leader's databases answer within 2 s (10 s by F17) of its loss.
// Trigger: many older moves to a shard cannot cut over (temporary tables). A younger one overtakes them and freezes its source,
// and the target's leader is killed just then. --control: there are no older moves.
import { CONTROL, repro, sleep, until, up } from "./lib/cluster.mjs";
const STUCK = CONTROL ? 0 : Number(process.env.STUCK ?? 120),
  VICTIMS = 24;
await repro(async () => {
  const c = up();
  const [other, org] = [await c.account("other"), await c.account("acme")];
  await org.create("probe");
  const home = await org.place("probe");
  const source = c.node(home.leader),
    edge = c.edges.find((e) => e.site === source.site);
  await org.create(
    "far",
    {},
    c.edges.find((e) => e.site !== source.site),
  );
  const far = await org.place("far"),
    target = c.node(far.leader);
  if (target === source) throw new Error("one leader for both shards");
  const tie = async (of, name) => {
    await of.create(name, {}, edge);
    await of.sql(name, "CREATE TABLE t AS SELECT 1 AS x", edge);
    if ((await of.place(name)).leader !== source.name) throw new Error("born elsewhere");
    return (
      await of.pipeline(
        name,
        { requests: [{ type: "execute", stmt: { sql: "CREATE TEMP TABLE scratch (x)" } }] },
        edge,
      )
    ).json.baton;
  };
  const move = async (of, name) => {
    const res = await c.admin(
      "POST",
      `/organizations/${of.slug}/databases/${name}/move`,
      { shard: far.shard },
      edge,
    );
    if (!res.ok) throw new Error(`move: ${res.status} ${JSON.stringify(res.json)}`);
  };
  const batons = [];
  for (let i = 0; i < STUCK; i++) await tie(other, `old${i}`);
  for (let i = 0; i < VICTIMS; i++) {
    await org.create(`app${i}`, {}, edge);
    await org.sql(`app${i}`, "CREATE TABLE t AS SELECT 1 AS x", edge);
  }
  for (let i = 0; i < STUCK; i++) await move(other, `old${i}`);
  await sleep(2000);
  // Each victim is in a transaction, so its move waits for that for 100 ms in every second. The target dies during some of those waits.
  const execute = (sql) => ({ type: "execute", stmt: { sql } });
  for (let i = 0; i < VICTIMS; i++) {
    batons.push(
      (
        await org.pipeline(
          `app${i}`,
          { requests: [execute("BEGIN"), execute("SELECT x FROM t")] },
          edge,
        )
      ).json.baton,
    );
    await Promise.all([move(org, `app${i}`), sleep(40)]);
  }
  await sleep(1500);
  const killed = Date.now();
  await Promise.all([
    c.kill(target),
    ...batons.map((baton, i) =>
      org.pipeline(`app${i}`, { baton, requests: [execute("COMMIT"), { type: "close" }] }, edge),
    ),
  ]);
  const errors = new Set();
  const waits = await Promise.all(
    batons.map(async (_, i) => {
      await until(90, async () => {
        const got = await org.sql(`app${i}`, "SELECT x FROM t", edge);
        if (got.error) errors.add(`${got.status} ${got.error.message}`);
        return got.rows;
      });
      return Date.now() - killed;
    }),
  );
  return [
    Math.max(...waits) < 5000,
    `beside ${STUCK} stuck moves, the moving databases answered ${waits.join(", ")} ms after the kill. ${[...errors].join("; ")}`,
  ];
});
