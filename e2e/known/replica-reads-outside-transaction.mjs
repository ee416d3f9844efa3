// Expected: in a libSQL replica's transaction, a SELECT that was prepared before it sees its writes.
// With --control, it is prepared inside the transaction.
import Database from "libsql";
import { CONTROL, repro, up, work } from "./lib/cluster.mjs";

await repro(async () => {
  const org = await up(["--sites", 1]).account("acme");
  await org.create("app");
  await org.must("app", "CREATE TABLE account AS SELECT 100 AS balance");
  const db = new Database(`${work}/app`, { syncUrl: org.url("app"), authToken: org.jwt });
  const query = "SELECT balance FROM account";
  const early = db.prepare(query);
  db.exec("BEGIN IMMEDIATE");
  db.exec("UPDATE account SET balance = 40");
  const { balance } = (CONTROL ? db.prepare(query) : early).get();
  db.exec("ROLLBACK");
  return [balance === 40, `the transaction wrote 40, and read ${balance}`];
});
