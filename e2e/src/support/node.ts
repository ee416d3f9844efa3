import assert from "node:assert/strict";
import { spawn, spawnSync } from "node:child_process";
import { closeSync, openSync, readFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { eventually } from "./wait.js";

/** A node as cluster.json describes it. */
export interface NodeEntry {
  name: string;
  site: string;
  region: string;
  roles: string[];
  pid: number;
  data_dir: string;
  metrics_url: string;
  command: string[];
}

/** When a process began, which tells it from a later one with the same id. */
function startOf(pid: number): string | undefined {
  try {
    // The fields after the name, which may hold spaces, start with the third.
    return readFileSync(`/proc/${pid}/stat`, "utf8").split(") ").at(-1)?.split(" ")[19];
  } catch {
    return undefined;
  }
}

/** One of a cluster's processes. */
export class Node {
  pid: number;
  private started: string | undefined;
  private howItEnded = "";

  constructor(
    readonly entry: NodeEntry,
    private readonly logFile: string,
  ) {
    this.pid = entry.pid;
    this.started = startOf(this.pid);
  }

  get name(): string {
    return this.entry.name;
  }

  /** A process that has died, but that nobody has reaped, does not count. */
  get isRunning(): boolean {
    if (startOf(this.pid) !== this.started) return false;
    try {
      const status = readFileSync(`/proc/${this.pid}/status`, "utf8");
      return !/^State:\s+Z/m.test(status) || !/^Threads:\s+1$/m.test(status);
    } catch {
      return false;
    }
  }

  kill(): Promise<void> {
    return this.end("SIGKILL");
  }

  stop(): Promise<void> {
    return this.end("SIGTERM");
  }

  /** The id of a process that has died may be another's by now. */
  signal(signal: NodeJS.Signals): void {
    this.assertRunning();
    process.kill(this.pid, signal);
  }

  private assertRunning(): void {
    if (!this.isRunning) {
      const logs = [this.logFile, this.logFile.replace(/\.out$/, ".log")];
      const lastWords = spawnSync("tail", ["-n", "4", ...logs], { encoding: "utf8" }).stdout;
      assert.fail(`${this.name} has died${this.howItEnded}\n${lastWords}`);
    }
  }

  private async end(signal: NodeJS.Signals): Promise<void> {
    this.signal(signal);
    await eventually(() => {
      assert.ok(!this.isRunning, `${this.name} has outlived ${signal}`);
      return Promise.resolve();
    });
  }

  pause(): void {
    this.signal("SIGSTOP");
  }

  resume(): void {
    this.signal("SIGCONT");
  }

  /** Runs the node's command from another folder, and waits until it serves its metrics. */
  async start(command = this.entry.command): Promise<void> {
    const [program = "", ...args] = command;
    const log = openSync(this.logFile, "a");
    const child = spawn(program, args, { cwd: tmpdir(), stdio: ["ignore", log, log] });
    closeSync(log);
    child.unref();
    child.on("exit", (status, signal) => (this.howItEnded = ` with ${status ?? signal}`));
    assert.ok(child.pid);
    this.pid = child.pid;
    this.started = startOf(this.pid);
    await eventually(() => this.metrics());
  }

  async metrics(): Promise<string> {
    const response = await fetch(this.entry.metrics_url);
    assert.equal(response.status, 200);
    return response.text();
  }

  async metric(name: string): Promise<number> {
    const value = new RegExp(`^${name}\\b.* (\\S+)$`, "m").exec(await this.metrics())?.[1];
    assert.ok(value, `${this.name} has no metric ${name}`);
    return Number(value);
  }
}
