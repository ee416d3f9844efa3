// Promise: each committed write is counted. Trigger: the fleet is lost just after a write, and restored.
import { repro, sleep } from "./lib/cluster.mjs";
import { loseFleet } from "./lib/lost-fleet.mjs";
await repro(async () => {
  let committed;
  const org = await loseFleet({
    async last(org) {
      await org.must("app", "UPDATE t SET n = 1");
      committed = (await org.manage("GET", "/databases/app/usage")).json.database.usage.writes;
    },
  });
  await sleep(10000);
  const { writes } = (await org.manage("GET", "/usage")).json.organization.usage;
  if (!(committed > 0)) throw new Error("the database's writes were not read");
  return [writes === committed, `${committed} writes were committed, and ${writes} are counted`];
});
