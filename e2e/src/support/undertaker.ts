import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { Socket } from "node:net";

/**
 * Runs a command when this process ends, however it ends. A file that throws while it sets up runs
 * no `after` hook. The function that is returned calls the command off.
 */
export function runAtDeath(...command: string[]): () => void {
  const child = spawn("sh", ["-c", 'read -r _; exec "$@"', "sh", ...command], {
    stdio: ["pipe", "ignore", "ignore"],
    detached: true,
  });
  child.unref();
  assert.ok(child.stdin instanceof Socket);
  child.stdin.unref();
  return () => child.kill();
}
