import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { describe, it } from "node:test";
import { promisify } from "node:util";
import { Cluster, type Status } from "./support/cluster.js";
import { assertError, ok } from "./support/http.js";
import { eventually } from "./support/wait.js";

/** Starts a new fleet on a store, and requires that it says why it takes no changes. */
async function assertShutOut(store: string, reason: RegExp): Promise<void> {
  const second = await Cluster.plan("second", [
    "--sites",
    "1",
    "--catalog",
    `jdbc:sqlite:${store}`,
  ]);
  const up = second.up().catch(() => undefined);
  const stuck = async () => ok(await second.admin<Status>("/status")).stuck.join();
  const end = performance.now() + 90_000;
  await eventually(() => second.load().then(stuck));
  await eventually(
    async () => {
      assert.match(await stuck(), reason);
    },
    Math.min(40_000, end - performance.now()),
  );
  assertError(await second.admin("/organizations", { body: { slug: "second" } }), 503);
  await second.down();
  await up;
}

describe("a second fleet with the same catalog_url", () => {
  it("is shut out, and the first goes on", async () => {
    const first = await Cluster.start("first", ["--sites", "1"]);
    const database = await first.newDatabase();

    await assertShutOut(join(first.dir, "catalog.db"), /belongs to fleet/);

    ok(await database.probe());
    await database.account.create("later");
    await first.healthy();
  });

  it("does not adopt a store of the first release, which names no fleet", async (test) => {
    const dir = await mkdtemp(join(tmpdir(), "flotilla-released-"));
    test.after(() => rm(dir, { recursive: true }));
    const archive = join(import.meta.dirname, "../stored/0.1.0.tar.gz");
    await promisify(execFile)("tar", ["-xzf", archive, "-C", dir, "--no-same-owner"]);

    await assertShutOut(join(dir, "catalog.db"), /may hold another fleet's catalog/);
  });
});
