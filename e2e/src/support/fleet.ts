import assert from "node:assert/strict";
import { spawn, type ChildProcess } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readdir, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { LAUNCHER } from "./cluster.js";
import { run, type Outcome } from "./command.js";
import { eventually } from "./wait.js";

/** A fleet from a topology file, run as an operator would run it: one command for each node. */
export class Fleet {
  readonly dir: string;
  readonly env: Record<string, string>;
  private readonly processes = new Map<string, ChildProcess>();

  private constructor(readonly root: string) {
    this.dir = join(root, "fleet");
    this.env = { FLOTILLA_DIR: this.dir, SSL_CERT_FILE: join(this.dir, "ca.crt") };
  }

  static async create(): Promise<Fleet> {
    return new Fleet(await mkdtemp(join(tmpdir(), "flotilla-fleet-")));
  }

  async configure(verb: "init" | "apply", topology: object, ...flags: string[]): Promise<Outcome> {
    // TLS is the default only off loopback, where a test must not listen.
    const file = join(this.root, "topology.json");
    await writeFile(file, JSON.stringify({ node_tls: true, edge_tls: true, ...topology }));
    return run(["fleet", verb, file, "--dir", this.dir, ...flags], { env: this.env });
  }

  nodeArguments(name: string, folder = join(this.dir, "nodes", name)): string[] {
    const fleet = join(folder, "fleet.json");
    return ["node", "--fleet", fleet, "--name", name, "--dir", join(this.root, name)];
  }

  start(name: string, folder?: string): void {
    const child = spawn(LAUNCHER, this.nodeArguments(name, folder), { stdio: "ignore" });
    this.processes.set(name, child);
  }

  async stop(name: string, signal: NodeJS.Signals): Promise<number | null | undefined> {
    const child = this.processes.get(name);
    if (child?.kill(signal)) {
      await once(child, "exit");
    }
    return child?.exitCode;
  }

  signal(name: string, signal: NodeJS.Signals): void {
    assert.ok(this.processes.get(name)?.kill(signal));
  }

  /** The signal only asks for it: on a busy machine, threads run on until one of them has taken it. */
  async pause(name: string): Promise<void> {
    this.signal(name, "SIGSTOP");
    const tasks = `/proc/${this.processes.get(name)?.pid ?? 0}/task`;
    await eventually(async () => {
      for (const task of await readdir(tasks)) {
        assert.match(await readFile(join(tasks, task, "status"), "utf8"), /^State:\s+T/m);
      }
    });
  }

  /** Runs a command that must succeed, and gives its output. */
  async succeeds(...args: string[]): Promise<string> {
    const { status, stdout, stderr } = await run(args, { env: this.env });
    assert.equal(status, 0, stdout + stderr);
    return stdout;
  }

  async destroy(): Promise<void> {
    await Promise.all([...this.processes.keys()].map((name) => this.stop(name, "SIGKILL")));
    await rm(this.root, { recursive: true });
  }
}
