import assert from "node:assert/strict";
import { mkdir, readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { it } from "node:test";
import type { Status } from "../generated/openapi.js";
import { ok } from "../support/http.js";
import { eventually } from "../support/wait.js";
import { besideNeighbour, cluster } from "./cluster.js";

it("a node with a member's name and address, but not the secret, is never heard", async () => {
  const member = cluster.node("control-b");
  const home = join(cluster.dir, "stranger");
  const fleet = JSON.parse(await readFile(join(cluster.dir, "fleet.json"), "utf8")) as {
    secrets: { node: string };
  };
  fleet.secrets.node = "x".repeat(fleet.secrets.node.length);
  await mkdir(home);
  await writeFile(join(home, "fleet.json"), JSON.stringify(fleet), { mode: 0o600 });
  const own: Record<string, string> = { "--fleet": "fleet.json", "--dir": "data", "--log": "log" };
  const command = member.entry.command.map((word, index, words) => {
    const file = own[words[index - 1] ?? ""];
    return file ? join(home, file) : word;
  });

  await member.kill();
  await besideNeighbour(async () => {
    await member.start(command);
    await eventually(async () => {
      assert.match(await readFile(join(home, "log"), "utf8"), /node secret/);
      const { sequencer, stuck } = ok(await cluster.admin<Status>("/status"));
      assert.deepEqual([sequencer, stuck], ["control-a", ["control-b: does not answer"]]);
    });
  }).finally(() => member.kill());
  await member.start();
});
