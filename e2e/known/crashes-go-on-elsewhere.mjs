// Expected: after two of its databases have crashed hosts, no host runs an organization's SQL.
// With --control, its third database is on the same hosts.
import { CONTROL, repro } from "./lib/cluster.mjs";
import { crash, upWithCrashes } from "./lib/crashes.mjs";

await repro(async () => {
  const cluster = upWithCrashes(["--sites", 6, "--regions", 2]);
  const app = await cluster.account("app");
  await app.create("third", {}, cluster.edges.at(CONTROL ? 0 : -1));
  for (const name of ["first", "second"]) {
    await app.create(name);
    await crash(cluster, app, name, "SELECT acosh(2)");
  }
  const { status } = await app.sql("third", "SELECT 1");
  return [status === 403, `the third database's query got ${status}`];
});
