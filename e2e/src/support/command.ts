import { execFile } from "node:child_process";
import { LAUNCHER } from "./cluster.js";

export interface Outcome {
  status: number;
  stdout: string;
  stderr: string;
}

export interface Setting {
  env?: Record<string, string>;
  input?: string | Buffer;
  program?: string;
  abort?: AbortSignal;
}

/** Runs `bin/flotilla` to its end, whether or not it succeeds. */
export function run(
  args: string[],
  { env, input, program, abort }: Setting = {},
): Promise<Outcome> {
  return new Promise((resolve) => {
    const options = { env: { ...process.env, ...env }, signal: abort };
    const child = execFile(program ?? LAUNCHER, args, options, (_, stdout, stderr) => {
      resolve({ status: child.exitCode ?? -1, stdout, stderr });
    });
    child.stdin?.end(input);
  });
}
