// The fleet's status, asked for again and again while the tab is in view.
import type { Load, Status } from "#api";
import { admin } from "./api.js";

export interface Sample {
  time: number;
  load: Load;
}

const PERIOD_MS = 2_000;

/** Each status costs the edge a call to every node, so a large fleet is asked less often. */
const PERIOD_MS_A_NODE = 5;

const REST_FACTOR = 10;
const LONGEST_REST_MS = 30_000;

const SLOW_MS = 1_000;
const SILENT_MS = 2_000;

const HISTORY_MS = 5 * 60_000;

export const live = {
  status: null as Status | null,
  /** The status before that one. */
  earlier: null as Status | null,
  history: [] as Sample[],
  /** Why the last call failed, if it did. */
  error: null as Error | null,
};

const changes = new EventTarget();

/** How often the status has changed in how many shards have no leader. */
let outageChanges = 0;

/** Calls `show` now if there is a status, and after each later call, until `signal` aborts. */
export function watch(show: (status: Status) => void, signal: AbortSignal) {
  const listener = () => {
    if (live.status) {
      show(live.status);
    }
  };
  changes.addEventListener("change", listener, { signal });
  listener();
}

/**
 * Calls `refresh` again and again while the tab is in view. A slow one gets a long rest, unless an
 * outage has begun or ended since it started.
 */
export async function keepFresh(refresh: () => Promise<unknown>, signal: AbortSignal) {
  for (let tookMs = 0, seen = outageChanges; ;) {
    const due = performance.now() + REST_FACTOR * tookMs;
    do {
      await new Promise((resolve) => setTimeout(resolve, period()));
    } while (performance.now() < due && seen === outageChanges);
    seen = outageChanges;
    if (signal.aborted) {
      return;
    }
    const start = performance.now();
    if (!document.hidden) {
      await refresh();
    }
    tookMs = Math.min(performance.now() - start, LONGEST_REST_MS / REST_FACTOR);
  }
}

function leaderless(status: Status | null) {
  return status?.shards.filter(({ leader }) => leader === null).length ?? 0;
}

function period() {
  return Math.max(PERIOD_MS, PERIOD_MS_A_NODE * (live.status?.nodes.length ?? 0));
}

export async function poll(onAttempt: () => void) {
  for (;;) {
    const next = new Promise((resolve) => setTimeout(resolve, period()));
    if (!document.hidden) {
      const asked = refresh();
      void watchOver(asked, onAttempt);
      await asked;
      onAttempt();
      changes.dispatchEvent(new Event("change"));
    }
    await next;
  }
}

/** A status may rightly take seconds, if some node is slow. The edge's own health may not. */
async function watchOver(asked: Promise<void>, onSilence: () => void) {
  const answered = asked.then(() => true);
  const pause = () => new Promise<false>((resolve) => setTimeout(resolve, SLOW_MS, false));
  while (!(await Promise.race([answered, pause()]))) {
    const probe = fetch("/health", { signal: AbortSignal.timeout(SILENT_MS), cache: "no-store" });
    try {
      await Promise.race([answered, probe]);
    } catch (error) {
      live.error = error as Error;
      onSilence();
    }
  }
}

async function refresh() {
  try {
    const status: Status = await admin(["status"], {}, { signal: AbortSignal.timeout(10_000) });
    const time = Date.now();
    const recent = live.history.filter((sample) => sample.time > time - HISTORY_MS);
    outageChanges += leaderless(status) === leaderless(live.status) ? 0 : 1;
    live.earlier = live.status;
    live.status = status;
    live.history = [...recent, { time, load: status.load }];
    live.error = null;
  } catch (error) {
    live.error = error as Error;
  }
}
