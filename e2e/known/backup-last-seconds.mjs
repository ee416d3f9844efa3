// Promise: acknowledged writes survive. Trigger: the fleet is lost just after a write, and restored.
import { repro } from "./lib/cluster.mjs";
import { loseFleet } from "./lib/lost-fleet.mjs";
await repro(async () => {
  const org = await loseFleet({ last: (org) => org.must("app", "UPDATE t SET n = 1") });
  const [[n]] = await org.must("app", "SELECT n FROM t");
  return [n === "1", `n = 1 was acknowledged, and the restored fleet has n = ${n}`];
});
