import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { describe, it } from "node:test";
import { parse } from "yaml";
import { cluster } from "./cluster.js";

interface Rule {
  expr: string;
  annotations: { runbook: string };
}

const read = (path: string) => readFileSync(join(import.meta.dirname, "../../..", path), "utf8");
const { groups } = parse(read("deploy/alerts.yml")) as { groups: { rules: Rule[] }[] };
const rules = groups.flatMap((group) => group.rules);

describe("the example alerts", () => {
  it("name only metrics and labels that nodes serve, as does the manual", async () => {
    const served = (await Promise.all(cluster.nodes.map((node) => node.metrics()))).join("");
    const text = rules.map((rule) => rule.expr).join() + read("docs/operate/monitoring.md");
    const named = text.match(/flotilla_\w+(\{.*?\})?/g) ?? [];
    assert.ok(named.length >= rules.length);
    assert.deepEqual(
      named.filter((name) => !served.includes(`\n${name} `) && !served.includes(`\n${name}{`)),
      [],
    );
  });

  it("each point to a section of the runbook", () => {
    const runbook = read("docs/operate/runbook.md");
    assert.deepEqual(
      rules.filter((rule) => !runbook.includes(`# ${rule.annotations.runbook}\n`)),
      [],
    );
  });
});
