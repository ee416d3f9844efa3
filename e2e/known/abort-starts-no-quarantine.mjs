// Expected: a database whose SQL makes its host abort is put in quarantine.
// With --control, the SQL crashes the host by a bad address.
import { CONTROL, repro } from "./lib/cluster.mjs";
import { crash, upWithCrashes } from "./lib/crashes.mjs";

await repro(async () => {
  const cluster = upWithCrashes(["--sites", 1]);
  const app = await cluster.account("app");
  await app.create("db");
  await crash(cluster, app, "db", CONTROL ? "SELECT acosh(2)" : "SELECT atanh(0.5)");
  const { status } = await app.sql("db", "SELECT 1");
  return [status === 403, `its next query got ${status}`];
});
