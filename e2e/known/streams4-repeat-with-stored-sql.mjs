// D16, D24 (api.md: "gets the first answer, and its own stream goes on"). Trigger: a keyed write uses stored SQL and leaves its
// stream open, and another connection repeats it. Once both streams are new, once both have stored the text before.
// The control sends the text itself.
import { CONTROL, repro, up } from "./lib/cluster.mjs";
await repro(async () => {
  const c = up(["--sites", 1]);
  const org = await c.account("acme");
  await org.create("app");
  await org.sql("app", "CREATE TABLE t (x)");
  const sql = "INSERT INTO t VALUES (1)";
  const store = CONTROL ? { type: "get_autocommit" } : { type: "store_sql", sql_id: 1, sql },
    write = { type: "execute", stmt: CONTROL ? { sql } : { sql_id: 1 } };
  const send = async (baton, requests, key) =>
    (
      await org.pipeline("app", { baton, requests }, undefined, {
        headers: key ? { "idempotency-key": key } : {},
      })
    ).json;
  const goesOn = async ({ baton }) => {
    const got = await send(baton, [{ type: "execute", stmt: { sql: "SELECT 1" } }]);
    return got.code ?? got.results[0].type;
  };
  const first = await send(null, [store, write], "one"),
    repeat = await send(null, [store, write], "one");
  const fresh = [await goesOn(repeat), await goesOn(first)];
  const [a, b] = [await send(null, [store]), await send(null, [store])];
  const older = [
    await goesOn(await send(a.baton, [write], "two")),
    await goesOn(await send(b.baton, [write], "two")),
  ];
  return [
    [...fresh, ...older].every((it) => it === "ok"),
    `new streams: same baton ${first.baton === repeat.baton}, the repeat's next ${fresh[0]}, the first's next ${fresh[1]}; older streams: the first's next ${older[0]}, the repeat's next ${older[1]}`,
  ];
});
