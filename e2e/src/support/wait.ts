import { setTimeout as sleep } from "node:timers/promises";

export { sleep };

/** How long anything may take that has no promised time. A loaded machine starts a JVM slowly. */
export const PATIENCE_MS = 90_000;

/** Repeats `attempt` until it does not throw. The last attempt starts within `limitMs`. */
export async function eventually<T>(attempt: () => Promise<T>, limitMs = PATIENCE_MS): Promise<T> {
  const end = performance.now() + limitMs;
  for (;;) {
    try {
      return await attempt();
    } catch (error) {
      await sleep(50);
      if (performance.now() > end) {
        throw error;
      }
    }
  }
}

/** The promised limit on usage's lag, and on the enforcement of a storage limit. */
export const USAGE_LAG_MS = 5_000;

/** Whether `promise` is still open after a while. */
export function isWaiting(promise: Promise<unknown>): Promise<boolean> {
  const settled = () => false;
  return Promise.race([promise.then(settled, settled), sleep(500, true)]);
}

export function times<T>(count: number, make: (index: number) => Promise<T>): Promise<T[]> {
  return Promise.all(Array.from({ length: count }, (_, index) => make(index)));
}
