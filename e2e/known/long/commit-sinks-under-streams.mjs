// Promise: a transaction lasts 10 *idle* seconds (docs/use/sql.md), and an overloaded loop "always accepts a request on an open stream,
// since that stream may hold a lock" (docs/internals/queries.md).
// Trigger: 5,000 clients that keep their streams begin to read one database, and fill its host. A transaction's COMMIT is sent among their requests,
// with no pause. It waits under later ones until its transaction has been rolled back. There are up to five tries.
// With --control, the readers close their streams. It needs three cores, and takes up to two minutes.
import { CONTROL, repro, sleep } from "../lib/cluster.mjs";
import { READ, client, crowd, smallFleet } from "./lib/crowds.mjs";

await repro(async () => {
  const { cluster, near, make, shareCores } = await smallFleet();
  const org = await cluster.account("org");
  const [name] = await make(org);
  shareCores();
  const reader = () => client(near, org, name, { keepsStream: !CONTROL });
  const warming = await crowd(200, reader, READ);
  warming.start();
  await sleep(8000);
  await warming.stop();

  const seen = [];
  for (let i = 0; i < 5; i++) {
    const burst = await crowd(5000, reader, READ),
      transaction = client(near, org, name, { keepsStream: true });
    for (const sql of ["BEGIN IMMEDIATE", "INSERT INTO t (v) VALUES (1)"])
      if ((await transaction.run(sql)).code !== "ok") throw new Error(`${sql} failed`);
    let commit;
    burst.start((begun) => {
      if (begun === 500) commit = transaction.run("COMMIT");
    });
    await Promise.race([commit, sleep(13000)]);
    await burst.stop();
    const { code, ms } = await commit;
    seen.push(`${code} after ${(ms / 1000).toFixed(1)} s`);
    if (code !== "ok")
      return [false, `the COMMITs got: ${seen.join(", ")}. The readers got ${burst.tally}`];
  }
  return [true, `the COMMITs got: ${seen.join(", ")}`];
});
