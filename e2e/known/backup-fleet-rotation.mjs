// Promise: a rotated token never works again.
// Trigger: the backup's store is out of reach from before the rotation until the fleet is lost.
import { call, repro } from "./lib/cluster.mjs";
import { loseFleet } from "./lib/lost-fleet.mjs";
await repro(async () => {
  let token;
  const org = await loseFleet({
    storeIsAway: true,
    async prepare(org) {
      token = (await org.manage("POST", "/databases/app/auth/tokens")).json.jwt;
    },
    async last(org) {
      const { status } = await org.manage("POST", "/databases/app/auth/rotate");
      if (status !== 200) throw new Error(`the rotation got ${status}`);
    },
  });
  const { status } = await call(org.url("app"), token, "POST", { statements: ["SELECT n FROM t"] });
  if (status !== 200 && status !== 401) throw new Error(`the query got ${status}`);
  return [status === 401, `in the restored fleet, the rotated token gets ${status}`];
});
