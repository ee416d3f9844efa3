// What counts as healthy. The words go with the colours, for those who cannot tell them apart.
import type { Load, NodeState, ShardState, Status } from "#api";
import { count, counted, millis } from "./format.js";
import type { Tone } from "./parts.js";

export interface Health {
  tone: Tone;
  text: string;
}

const SLOW_MS = 1_000;

export const URGENCY = { good: 0, idle: 0.5, warn: 1, bad: 2 };

export function nodeHealth(status: Status): (node: NodeState) => Health {
  const stuck = new Set(status.stuck.map((reason) => reason.split(":")[0]));
  return ({ name, state, load }) => {
    if (state === "drained") {
      return { tone: "idle", text: "Drained" };
    }
    if (!load) {
      return { tone: "bad", text: "Down" };
    }
    if (stuck.has(name)) {
      return { tone: "warn", text: "Degraded" };
    }
    if (state === "draining") {
      return { tone: "idle", text: "Draining" };
    }
    if (load.disk_free_bytes < 0.1 * load.disk_bytes) {
      return { tone: "warn", text: "Disk low" };
    }
    return load.loop_lag_millis > 100
      ? { tone: "warn", text: "Slow" }
      : { tone: "good", text: "Up" };
  };
}

export function shardHealth(shard: ShardState): Health {
  if (shard.leader === null) {
    const isHalted = shard.replicas.some(({ role }) => role === "halted");
    return { tone: "bad", text: isHalted ? "Halted: writes lost" : "No leader" };
  }
  const voters = shard.replicas.filter(({ role }) => role === "leader" || role === "follower");
  return voters.length < shard.members.length
    ? { tone: "warn", text: `${voters.length} of ${shard.members.length} copies` }
    : { tone: "good", text: "Healthy" };
}

/** What the fleet's users can do, in a line. Null if they can do everything. */
export function impact(
  { shards, sequencer, stuck }: Status,
  earlier: Status | null,
): Health | null {
  const data = shards.filter(({ kind }) => kind === "data");
  const unled = data.filter(({ leader }) => leader === null);
  // A status can catch a shard between two leaders, which its queries wait out.
  const unledBefore = new Set(
    earlier?.shards.filter((it) => it.leader === null).map((it) => it.shard),
  );
  const down = unled.filter(({ shard }) => unledBefore.has(shard)).length;
  const noCreates = sequencer === null || stuck.some((it) => it.includes("changes are refused"));
  if (down === data.length) {
    return { tone: "bad", text: "Every query fails" };
  }
  if (down > 0) {
    const creates = noCreates ? ", and creates are down" : "";
    return { tone: "bad", text: `Queries fail on ${down} of ${data.length} shards${creates}` };
  }
  if (unled.length > 0) {
    return { tone: "warn", text: `Queries wait for a leader on ${counted(unled.length, "shard")}` };
  }
  if (noCreates) {
    return { tone: "warn", text: "Creates are down; queries are fine" };
  }
  return shards.some(({ leader }) => leader === null)
    ? { tone: "warn", text: "Usage is not being counted; queries are fine" }
    : null;
}

export function slowness(load: Load): Health | null {
  const waiting = load.waiting_queries ? `, and ${count(load.waiting_queries)} wait now` : "";
  return load.p99_millis !== null && load.p99_millis >= SLOW_MS
    ? { tone: "warn", text: `The slowest 1% of queries take ${millis(load.p99_millis)}${waiting}` }
    : null;
}
