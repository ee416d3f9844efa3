// Faults beyond a plain kill.
import { readdirSync, readlinkSync, rmSync } from "node:fs";
/** Kills the nodes at once and removes their marks in shared memory, as a power cut does. */
export async function powerCut(c, nodes) {
  const marks = nodes
    .flatMap((n) =>
      readdirSync(`/proc/${n.pid}/fd`).map((f) => {
        try {
          return readlinkSync(`/proc/${n.pid}/fd/${f}`);
        } catch {
          return "";
        }
      }),
    )
    .filter((l) => l.startsWith("/dev/shm/flotilla-") && !l.endsWith("(deleted)"));
  await Promise.all(nodes.map((n) => c.kill(n)));
  marks.forEach((m) => rmSync(m, { force: true }));
  return marks.length;
}
