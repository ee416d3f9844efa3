// Promise: only a request past `requests_per_second` gets 429, and "a second's worth of requests may come at once" (docs/use/quotas.md).
// Trigger: a database has requests_per_second = 1, and an end user calls an operation every 3 s. With --control the limit is 3.
import { CONTROL, repro, sleep, up } from "../lib/cluster.mjs";
import { define, mint, operation } from "./lib/operations.mjs";

await repro(async () => {
  const account = await up(["--sites", 1]).account("acme");
  await account.create("app");
  await define(account, "app", "me", "user", ["SELECT $uid"]);
  const token = await mint(account, "app", { user: { sub: "ann" } });
  await account.manage("PATCH", "/databases/app/configuration", {
    requests_per_second: CONTROL ? 3 : 1,
  });
  await sleep(5000);
  const statuses = [];
  for (let i = 0; i < 6; i++, await sleep(3000))
    statuses.push((await operation(account, "app", token, "me")).status);
  return [
    statuses.every((status) => status === 200),
    `calls that were 3 s apart got ${statuses.join(", ")}`,
  ];
});
