// Promise: a lost ledger shard loses nothing. Trigger: the hosts lose their disks, and the operator
// overrides. In the control they only restart.
import { rmSync } from "node:fs";
import { CONTROL, repro, until, up } from "./lib/cluster.mjs";
await repro(async () => {
  const c = up();
  const org = await c.account("acme");
  await org.create("app");
  await org.must("app", "CREATE TABLE t (a)");
  const from = new Date().toISOString();
  const period = () => org.manage("GET", `/usage?from=${from}`);
  if (!(await until(10, async () => (await period()).ok))) throw new Error("no usage before");
  const hosts = c.withRole("host");
  for (const host of hosts) await c.kill(host);
  for (const host of hosts) {
    if (!CONTROL) rmSync(host.data_dir, { recursive: true });
    c.restart(host);
  }
  const healed = await until(120, async () => {
    const status = (await c.admin("GET", "/status")).json;
    const lost = CONTROL ? [] : (status?.shards?.filter((it) => !it.leader) ?? []);
    await Promise.all(
      lost.map((it) => c.admin("POST", `/shards/${it.shard}/override`, { accept_data_loss: true })),
    );
    return status?.ready;
  });
  if (!healed) throw new Error("the shards were not founded anew");
  const after = await period();
  return [after.ok, `this hour's usage got ${after.status}: ${JSON.stringify(after.json)}`];
});
