import assert from "node:assert/strict";
import { describe, it } from "node:test";
import { flotilla } from "../support/cluster.js";
import { cluster } from "./cluster.js";

interface Report {
  server_cpu_micros_per_query: number;
  traffic: { wrong_answers: number; errors: object; waits: Record<string, { count: number }> };
  writes: { made: number; doubtful: number; counted: number };
  nodes: { peak_heap_bytes: number; peak_descriptors: number; peak_log_entries: number }[];
}

describe("flotilla bench", () => {
  it("runs every kind of request with no error, and finds usage exact", async () => {
    const options = "--databases 200 --rate 200 --lifecycles 5 --warm-up 1 --seconds 4 --idle 2";
    const printed = await flotilla("bench", "--dir", cluster.dir, "--json", ...options.split(" "));
    const report = JSON.parse(printed) as Report;

    assert.equal(report.traffic.wrong_answers, 0);
    assert.deepEqual(report.traffic.errors, {});
    for (const kind of ["warm_read", "write", "wake_up", "create_to_first_answer", "delete"]) {
      assert.ok(report.traffic.waits[kind]?.count, kind);
    }
    assert.ok(report.writes.made > 200);
    assert.equal(report.writes.counted, report.writes.made);
    assert.ok(report.server_cpu_micros_per_query > 0);
    assert.ok(report.nodes.every((node) => node.peak_heap_bytes > 0 && node.peak_descriptors > 0));
    assert.ok(report.nodes.some((node) => node.peak_log_entries > 0));
  });
});
