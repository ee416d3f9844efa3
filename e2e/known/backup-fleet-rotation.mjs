// Promise: a token whose rotation was confirmed never works again.
// Trigger: the backup's store is out of reach from before the rotation until the fleet is lost.
import { CONTROL, call, repro } from "./lib/cluster.mjs";
import { loseFleet } from "./lib/lost-fleet.mjs";
await repro(async () => {
  let token, rotation;
  const org = await loseFleet({
    storeIsAway: true,
    async prepare(org) {
      token = (await org.manage("POST", "/databases/app/auth/tokens")).json.jwt;
    },
    async last(org) {
      rotation = (await org.manage("POST", "/databases/app/auth/rotate")).status;
    },
  });
  const { status } = await call(org.url("app"), token, "POST", { statements: ["SELECT n FROM t"] });
  if (status !== 200 && status !== 401) throw new Error(`the query got ${status}`);
  return [
    rotation === 200 ? status === 401 : rotation === 504 && !CONTROL,
    `the rotation got ${rotation}, and in the restored fleet the old token gets ${status}`,
  ];
});
