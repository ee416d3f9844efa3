// Another organization, which keeps querying.
import { sleep } from "../../lib/cluster.mjs";

/** Calls `attempt` every `pauseMs` until the result is called, which gives the count of each outcome and the longest wait. */
export function neighbour(attempt, pauseMs = 20) {
  const seen = {};
  let going = true,
    slowestMs = 0;
  const loop = (async () => {
    for (; going; await sleep(pauseMs)) {
      const start = Date.now(),
        key = await attempt();
      seen[key] = (seen[key] ?? 0) + 1;
      slowestMs = Math.max(slowestMs, Date.now() - start);
    }
  })();
  return async () => {
    going = false;
    await loop;
    return { seen, slowestMs };
  };
}
