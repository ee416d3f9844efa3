// Expected: with remoteWritesExperimental, a transaction that has a savepoint commits whole or not
// at all. With --control, it has none.
import { connect } from "@tursodatabase/sync";
import { CONTROL, repro, up, work } from "./lib/cluster.mjs";

await repro(async () => {
  const org = await up(["--sites", 1]).account("acme");
  await org.create("app");
  await org.must("app", "CREATE TABLE accounts AS SELECT 100 AS ann, 0 AS bob");
  const db = await connect({
    path: `${work}/local.db`,
    url: org.url("app").slice(0, -1),
    authToken: org.jwt,
    remoteWritesExperimental: true,
  });
  const transfer = db.transaction(async () => {
    await db.exec("UPDATE accounts SET ann = ann - 30");
    for (const sql of CONTROL ? [] : ["SAVEPOINT part", "RELEASE part"]) await db.exec(sql);
    await db.exec("UPDATE accounts SET bob = bob + 30");
  });
  await transfer().catch(() => {});
  const [[sum]] = await org.must("app", "SELECT ann + bob FROM accounts");
  return [sum === "100", `after a transfer, the accounts hold ${sum} of 100`];
});
