import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { it } from "node:test";
import { cluster, node } from "./cluster.js";

it("through all of this the node has lived, within 4 GiB and with no error in its log", async (test) => {
  const status = await readFile(`/proc/${node.pid}/status`, "utf8");
  const peakMib = Math.round(Number(/^VmHWM:\s+(\d+)/m.exec(status)?.[1]) / 1_024);
  test.diagnostic(`peak resident memory: ${peakMib} MiB`);
  assert.ok(peakMib < 4_096);
  assert.doesNotMatch(
    await readFile(join(cluster.dir, "logs", `${node.name}.log`), "utf8"),
    /ERROR/,
  );
  await cluster.healthy();
});
