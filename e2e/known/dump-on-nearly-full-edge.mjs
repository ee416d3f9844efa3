// Promise: nearly full disks fail no read. Trigger: a dump of 40 MB at an edge with 700 MiB free. In
// the control it has 2 GiB. It mounts a small disk, so it needs a mount namespace of its own.
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { CONTROL, repro, up } from "./lib/cluster.mjs";
await repro(async () => {
  const c = up();
  const org = await c.account("acme");
  await org.create("app");
  await org.must(
    "app",
    "CREATE TABLE t AS WITH RECURSIVE n AS (SELECT 1 UNION ALL SELECT 1 FROM n LIMIT 40) SELECT randomblob(1e6) FROM n",
  );
  const folders = c
    .withRole("edge")
    .map(({ command }) => join(command[command.indexOf("--dir") + 1], "tmp"));
  for (const folder of folders) {
    execFileSync("mount", [
      "-t",
      "tmpfs",
      "-o",
      `size=${CONTROL ? "2g" : "700m"}`,
      "tmpfs",
      folder,
    ]);
  }
  try {
    const headers = { authorization: `Bearer ${org.jwt}` };
    const dump = await fetch(`${org.url("app")}dump`, { headers });
    const text = await dump.text();
    return [dump.ok, `the dump got ${dump.status}: ${JSON.stringify(text.slice(0, 80))}`];
  } finally {
    execFileSync("umount", ["--lazy", ...folders]);
  }
});
