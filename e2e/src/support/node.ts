import assert from "node:assert/strict";
import { spawn } from "node:child_process";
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

/** One of a cluster's processes. */
export class Node {
  pid: number;

  constructor(
    readonly entry: NodeEntry,
    private readonly logFile: string,
  ) {
    this.pid = entry.pid;
  }

  get name(): string {
    return this.entry.name;
  }

  /** A process that has died, but that nobody has reaped, does not count. */
  get isRunning(): boolean {
    try {
      const status = readFileSync(`/proc/${this.pid}/status`, "utf8");
      return !/^State:\s+Z/m.test(status) || !/^Threads:\s+1$/m.test(status);
    } catch {
      return false;
    }
  }

  async kill(): Promise<void> {
    process.kill(this.pid, "SIGKILL");
    await eventually(() => {
      assert.ok(!this.isRunning);
      return Promise.resolve();
    });
  }

  pause(): void {
    process.kill(this.pid, "SIGSTOP");
  }

  resume(): void {
    process.kill(this.pid, "SIGCONT");
  }

  /** Runs the node's command from another folder, and waits until it serves its metrics. */
  async start(command = this.entry.command): Promise<void> {
    const [program = "", ...args] = command;
    const log = openSync(this.logFile, "a");
    const child = spawn(program, args, { cwd: tmpdir(), stdio: ["ignore", log, log] });
    closeSync(log);
    child.unref();
    assert.ok(child.pid);
    this.pid = child.pid;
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
