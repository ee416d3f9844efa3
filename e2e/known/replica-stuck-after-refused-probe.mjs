// Expected: a libSQL replica that was first opened while its name had no database syncs later.
// With --control, it is not opened then.
import { createClient } from "@libsql/client";
import { join } from "node:path";
import { CONTROL, repro, up, work } from "./lib/cluster.mjs";

await repro(async () => {
  const app = await up(["--sites", 1]).account("app");
  async function open() {
    try {
      const db = createClient({
        url: `file:${join(work, "replica.db")}`,
        syncUrl: app.url("shop"),
        authToken: app.jwt,
      });
      await db.sync();
      db.close();
      return "ok";
    } catch (e) {
      return e.message;
    }
  }
  if (!CONTROL) await open();
  await app.create("shop");
  await app.sql("shop", "CREATE TABLE t(x)");
  const later = await open();
  return [later === "ok", `the later open gave: ${later}`];
});
