// The host has a small disk, which is mounted where only the cluster's own processes see it.
import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { mkdir } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { it } from "node:test";
import { Cluster, LAUNCHER } from "./support/cluster.js";
import { run } from "./support/command.js";
import { eventually, USAGE_LAG_MS } from "./support/wait.js";

const DISK_BYTES = 1024 * 2 ** 20;
const ROW_BYTES = 4_000_000;
const REWRITES = 80;

const onSmallDisk = (folder: string, ...command: string[]) => [
  ...["--mount", "sh", "-c"],
  `mount -t tmpfs -o size=${DISK_BYTES},mode=700 tmpfs "$0" && exec "$@"`,
  ...[folder, ...command],
];
const skip = spawnSync("unshare", onSmallDisk(tmpdir(), "true")).status !== 0 && "it may not mount";

const cluster = await Cluster.plan("history-cut", [
  "--sites",
  "1",
  "--limit",
  "history_bytes=2000000",
]);

it(
  "cuts a history that passes its part of the disk, and leaves a small one whole",
  { skip },
  async () => {
    const folder = join(cluster.dir, "nodes/site-1-a");
    await mkdir(folder, { recursive: true });
    const up = await run(onSmallDisk(folder, LAUNCHER, ...cluster.upArguments, "--detach"), {
      program: "unshare",
    });
    assert.equal(up.status, 0, up.stderr);
    await cluster.load();
    const small = await cluster.newDatabase("CREATE TABLE doc AS SELECT 0 AS body");
    const large = await cluster.newDatabase("CREATE TABLE doc AS SELECT 0 AS body");
    const [smallBorn, largeBorn] = [await small.historyFrom(), await large.historyFrom()];

    for (let i = 0; i < REWRITES; i++) {
      await small.column("UPDATE doc SET body = body + 1 RETURNING 1");
      await large.column(`UPDATE doc SET body = randomblob(${ROW_BYTES}) RETURNING 1`);
    }

    await eventually(async () => {
      const { writes, history_bytes } = await large.account.usage();
      assert.equal(writes, REWRITES + 1);
      assert.ok(
        history_bytes > DISK_BYTES / 8 && history_bytes <= DISK_BYTES / 4,
        String(history_bytes),
      );
    }, USAGE_LAG_MS);
    assert.ok((await large.historyFrom()) > largeBorn);
    assert.equal(await small.historyFrom(), smallBorn);
    assert.deepEqual(await large.column("SELECT length(body) FROM doc"), [ROW_BYTES]);
  },
);
