// The loss of a whole fleet, and its restore from the backup.
import { mkdirSync, readdirSync, rmSync } from "node:fs";
import { join } from "node:path";
import { CONTROL, until, up, work } from "./cluster.mjs";

/**
 * Runs `prepare` on an account with a database `app`, and waits until that is in the backup. Then
 * runs `last`, kills every node, and restores the fleet on the same ports. In the control, the
 * backup has `last` too. Gives the account.
 */
export async function loseFleet({ prepare, last }) {
  const store = join(work, "backup");
  mkdirSync(store);
  const old = up(["--backup", store]);
  const org = await old.account("acme");
  await org.create("app");
  await org.must("app", "CREATE TABLE t AS SELECT 0 AS n");
  await prepare?.(org);
  await backedUp(old);

  // A log is uploaded at most every 4 s. These changes start the 4 s of the shard's and the catalog's.
  const segments = () =>
    readdirSync(store, { recursive: true }).filter((file) => /catalog\/log\/[0-9a-f]/.test(file));
  const before = segments().length;
  await Promise.all([old.account("other"), org.must("app", "CREATE TABLE other (x)")]);
  await until(10, () => segments().length > before);
  await last(org);
  if (CONTROL) await backedUp(old);
  await Promise.all(old.nodes.map((node) => old.kill(node)));

  rmSync(join(old.dir, "nodes"), { recursive: true });
  up(["--restore", old.dir], join(work, "restored"));
  await org.must("app", "SELECT 1");
  return org;
}

export async function backedUp(cluster) {
  const now = Date.now();
  const asOf = async () => (await cluster.admin("GET", "/status")).json?.backed_up_as_of;
  if (!(await until(60, async () => Date.parse(await asOf()) > now))) {
    throw new Error("the backup did not catch up");
  }
}
