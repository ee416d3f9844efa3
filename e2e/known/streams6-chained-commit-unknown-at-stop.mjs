// D7, D20: at a clean stop a write gets its real answer. Trigger: the leader gets SIGTERM while six clients send COMMIT and the next
// BEGIN IMMEDIATE in one request. The control sends the same statements with COMMIT in a request of its own.
import { CONTROL, repro, sleep, up } from "./lib/cluster.mjs";

async function step(org, name, edge, baton, statements) {
  const requests = statements.map((sql) => ({ type: "execute", stmt: { sql } }));
  const { ok, status, json } = await org.pipeline(name, { baton, requests }, edge);
  const code = ok ? json.results.find((it) => it.error)?.error.code : `HTTP ${status}`;
  return { status, code, baton: json?.baton };
}

await repro(async () => {
  const c = up();
  await c.clean();
  const org = await c.account("acme");
  await org.create("app");
  await org.sql("app", "CREATE TABLE t (x)");
  const seen = [];
  for (let round = 0; round < 2; round++) {
    const host = c.node((await org.place("app")).leader),
      edge = c.edges.find((e) => e.site !== host.site);
    let going = true;
    const unknown = [];
    const clients = Array.from({ length: 6 }, async (_, k) => {
      let baton = null,
        last;
      for (let i = 0; going; i++) {
        const id = `${round}-${k}-${i}`,
          next = ["BEGIN IMMEDIATE", `INSERT INTO t VALUES ('${id}')`],
          sent = Date.now();
        let r = baton
          ? await step(org, "app", edge, baton, CONTROL ? ["COMMIT"] : ["COMMIT", ...next])
          : null;
        if (!r || (CONTROL && !r.code)) r = await step(org, "app", edge, r?.baton, next);
        if (r.status === 504) unknown.push([last, Date.now() - sent]);
        [baton, last] = [r.code ? null : r.baton, id];
        await sleep(100);
      }
      if (baton) await step(org, "app", edge, baton, ["ROLLBACK"]);
    });
    await sleep(3000);
    await c.kill(host, "SIGTERM");
    going = false;
    await Promise.all(clients);
    for (const [id, ms] of unknown)
      seen.push(
        `504 after ${ms} ms, with ${(await org.sql("app", `SELECT count(*) FROM t WHERE x = '${id}'`, edge)).rows} row stored`,
      );
    c.restart(host);
    await c.clean();
    await sleep(5000);
  }
  return [!seen.length, `in 2 clean stops: ${seen.join("; ") || "no 504"}`];
});
