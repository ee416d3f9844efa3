// Promise: an edge that is running answers every call within 35 s. Trigger: an upload of 12 MiB whose
// SQL does not end. In the control it has a few bytes.
import { CONTROL, repro, up } from "./lib/cluster.mjs";
await repro(async () => {
  const c = up();
  const org = await c.account("acme");
  await org.create("app", { seed: { type: "database_upload" } });
  const body =
    "-- padding\n".repeat(CONTROL ? 1 : (12 << 20) / 11) +
    "CREATE TABLE t AS WITH RECURSIVE n AS (SELECT 1 UNION ALL SELECT 1 FROM n) SELECT count(*) FROM n;\n";
  const start = Date.now();
  const { status } = await fetch(`${org.url("app")}v1/upload`, {
    method: "POST",
    headers: { authorization: `Bearer ${org.jwt}` },
    body,
  });
  const seconds = (Date.now() - start) / 1000;
  return [seconds <= 35, `the upload got ${status} after ${seconds} s`];
});
