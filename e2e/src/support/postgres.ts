import assert from "node:assert/strict";
import { execFile, execFileSync, spawn, type ChildProcess } from "node:child_process";
import { once } from "node:events";
import { existsSync, readdirSync, readFileSync } from "node:fs";
import { chown, mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";
import { runAtDeath } from "./undertaker.js";
import { eventually } from "./wait.js";

const INSTALLED = "/usr/lib/postgresql";

function program(name: string): string {
  const versions = existsSync(INSTALLED) ? readdirSync(INSTALLED).map(Number) : [];
  assert.ok(versions.length > 0, "these tests need PostgreSQL: install the package postgresql");
  return join(INSTALLED, String(Math.max(...versions)), "bin", name);
}

/** PostgreSQL refuses to run as root. */
function owner(): { uid: number; gid: number } {
  const user = process.getuid?.() === 0 ? ["nobody"] : [];
  const id = (flag: string) => Number(execFileSync("id", [flag, ...user], { encoding: "utf8" }));
  return { uid: id("-u"), gid: id("-g") };
}

/** A PostgreSQL server of the test's own, on loopback. */
export class Postgres {
  private dir: string | undefined;
  private server: ChildProcess | undefined;

  constructor(private readonly port: number) {}

  get jdbcUrl(): string {
    return `jdbc:postgresql://127.0.0.1:${this.port}/postgres?user=flotilla`;
  }

  async create(): Promise<void> {
    const { uid, gid } = owner();
    this.dir = await mkdtemp(join(tmpdir(), "flotilla-postgres-"));
    await chown(this.dir, uid, gid);
    const quit = 'kill -QUIT "$(head -n 1 "$0")"';
    runAtDeath("sh", "-c", quit, join(this.dir, "postmaster.pid"));
    const args = ["-D", this.dir, "-U", "flotilla", "--auth=trust", "--no-sync"];
    await promisify(execFile)(program("initdb"), args, { uid, gid, cwd: this.dir });
    await this.start();
  }

  async start(): Promise<void> {
    const settings = [
      `port=${this.port}`,
      "listen_addresses=127.0.0.1",
      "unix_socket_directories=",
      "shared_preload_libraries=pg_stat_statements",
    ];
    const args = ["-D", ".", ...settings.flatMap((setting) => ["-c", setting])];
    await eventually(async () => {
      // It will not start while a process of its last life holds its shared memory.
      if (this.server?.exitCode !== null) {
        this.server = spawn(program("postgres"), args, {
          ...owner(),
          cwd: this.dir,
          stdio: "ignore",
        });
      }
      await promisify(execFile)(program("pg_isready"), [
        "-h",
        "127.0.0.1",
        "-p",
        String(this.port),
      ]);
    });
  }

  /** `kill -9` of the server and of each of its backends. */
  async kill(): Promise<void> {
    const server = this.server;
    assert.ok(server?.pid);
    this.server = undefined;
    // Stopped, it neither starts nor reaps a child, so the list stays true.
    server.kill("SIGSTOP");
    const children = readFileSync(`/proc/${server.pid}/task/${server.pid}/children`, "utf8");
    children.match(/\d+/g)?.forEach((pid) => process.kill(Number(pid), "SIGKILL"));
    server.kill("SIGKILL");
    await once(server, "exit");
  }

  async destroy(): Promise<void> {
    if (this.server?.exitCode === null) {
      // An immediate shutdown, which unlike a kill frees the shared memory.
      this.server.kill("SIGQUIT");
      await once(this.server, "exit");
    }
    if (this.dir !== undefined) {
      await rm(this.dir, { recursive: true });
    }
  }
}
