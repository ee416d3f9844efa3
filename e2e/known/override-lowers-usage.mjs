// Promise: writes that were counted stay in the usage. Trigger: two of three disks are lost while the
// third is behind, so the ledger shard is overridden with the data shard. In the control it is not behind.
import { rmSync } from "node:fs";
import { CONTROL, repro, sleep, until, up } from "./lib/cluster.mjs";
await repro(async () => {
  const c = up();
  const org = await c.account("acme");
  const writes = async () => (await org.manage("GET", "/usage")).json?.organization?.usage.writes;
  await org.create("app");
  await org.must("app", "CREATE TABLE t (a)");
  await sleep(2000);
  const hosts = c.withRole("host");
  if (!CONTROL) await c.kill(hosts[2], "SIGTERM");
  for (let i = 0; i < 20; i++) await org.must("app", "INSERT INTO t VALUES (1)");
  if (!(await until(30, async () => (await writes()) >= 21))) throw new Error("not counted");
  await sleep(500);
  for (const host of hosts) await c.kill(host);
  for (const host of hosts.slice(0, 2)) rmSync(host.data_dir, { recursive: true });
  for (const host of hosts) c.restart(host);
  const healed = await until(120, async () => {
    const status = (await c.admin("GET", "/status")).json;
    const stuck = status?.shards?.filter((it) => !it.leader) ?? [];
    await Promise.all(
      stuck.map((it) =>
        c.admin("POST", `/shards/${it.shard}/override`, { accept_data_loss: true }),
      ),
    );
    return status?.ready;
  });
  if (!healed) throw new Error("the shards were not overridden");
  const isKept = await until(10, async () => (await writes()) >= 21);
  return [Boolean(isKept), `usage had 21 writes, and has ${await writes()} after the overrides`];
});
