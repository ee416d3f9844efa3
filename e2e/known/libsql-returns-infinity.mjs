// Expected: a write through a libSQL replica that throws has not committed.
// Trigger: it returns an infinity. With --control, it returns a finite number.
import { createClient } from "@libsql/client";
import { CONTROL, repro, up, work } from "./lib/cluster.mjs";

await repro(async () => {
  const org = await up(["--sites", 1]).account("acme");
  await org.create("app");
  await org.must("app", "CREATE TABLE t (v)");
  const url = `file:${work}/local.db`;
  const db = createClient({ url, syncUrl: org.url("app"), authToken: org.jwt });
  const threw = await db.execute(`INSERT INTO t VALUES (1e${CONTROL ? 99 : 999}) RETURNING v`).then(
    () => false,
    () => true,
  );
  const rows = (await org.must("app", "SELECT 1 FROM t")).length;
  return [rows === (threw ? 0 : 1), `the write threw: ${threw}; the server has ${rows} rows`];
});
