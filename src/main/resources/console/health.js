// What counts as healthy. The words go with the colours, for those who cannot tell them apart.

/** @import { NodeState, ShardState, Status } from "#api" */
/** @typedef {{ tone: import("./parts.js").Tone, text: string }} Health */

export const URGENCY = { good: 0, idle: 0.5, warn: 1, bad: 2 };

/**
 * @param {Status} status
 * @returns {(node: NodeState) => Health}
 */
export function nodeHealth(status) {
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

/**
 * @param {ShardState} shard
 * @returns {Health}
 */
export function shardHealth(shard) {
  if (shard.leader === null) {
    return { tone: "bad", text: "No leader" };
  }
  const voters = shard.replicas.filter(({ role }) => role === "leader" || role === "follower");
  return voters.length < shard.members.length
    ? { tone: "warn", text: `${voters.length} of ${shard.members.length} copies` }
    : { tone: "good", text: "Healthy" };
}
