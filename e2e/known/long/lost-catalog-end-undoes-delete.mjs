// Promise: a restore "gives all that was confirmed before `backed_up_as_of`, or refuses and says what is missing".
// Trigger: the backup loses the catalog's last segments and its mark, and the fleet is lost soon after.
// With --control, it loses no object.
import { mkdirSync, readdirSync, rmSync } from "node:fs";
import { join } from "node:path";
import { CONTROL, repro, until, up, work } from "../lib/cluster.mjs";
import { backedUp } from "../lib/lost-fleet.mjs";

await repro(async () => {
  const store = join(work, "backup");
  mkdirSync(store);
  const old = up(["--backup", store]);
  const org = await old.account("acme");
  await org.create("secret");
  await org.must("secret", "CREATE TABLE t AS SELECT 7 AS x");
  await backedUp(old);
  const catalog = join(store, readdirSync(store)[0], "catalog");
  const earlier = readdirSync(join(catalog, "log"));
  if (!(await org.manage("DELETE", "/databases/secret")).ok) throw new Error("the delete failed");
  await backedUp(old);
  await Promise.all(old.nodes.map((node) => old.kill(node)));

  for (const folder of CONTROL ? [] : ["log", "marks"]) {
    for (const name of readdirSync(join(catalog, folder))) {
      if (!earlier.includes(name)) rmSync(join(catalog, folder, name));
    }
  }
  rmSync(join(old.dir, "nodes"), { recursive: true });
  try {
    up(["--restore", old.dir], join(work, "restored"));
  } catch {
    return [!CONTROL, "the restore refused"];
  }
  let read;
  await until(10, async () => (read = await org.sql("secret", "SELECT x FROM t")).status !== 503);
  return [!read.rows, `the deleted database answers ${JSON.stringify(read.rows ?? read.status)}`];
});
