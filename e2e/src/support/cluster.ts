import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { cp, mkdtemp, readdir, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { basename, join } from "node:path";
import { after } from "node:test";
import { promisify } from "node:util";
import { Account, type Database } from "./account.js";
import { call, ok, type Call, type Reply } from "./http.js";
import { Node, type NodeEntry } from "./node.js";
import { reservePorts } from "./ports.js";
import { Postgres } from "./postgres.js";
import { runAtDeath } from "./undertaker.js";
import { eventually, times } from "./wait.js";

export const LAUNCHER = join(import.meta.dirname, "../../../bin/flotilla");

/** The nodes' logs are copied here when a cluster ends. */
const LOGS = join(import.meta.dirname, "../logs");

/** An exception that a node has survived, or a thread in another's state, and the stack's top. */
const BUG = /^.*(unexpected exception|touches another loop's state).*(\n.*){0,6}/gim;

export interface ClusterFile {
  admin_token: string;
  edges: { site: string; region: string; url: string }[];
  nodes: NodeEntry[];
}

export interface Placement {
  id: string;
  shard: number;
  leader: string;
  replicas: string[];
  reads_by_copy: Record<string, number>;
}

export interface Status {
  stuck: string[];
  nodes: { name: string }[];
  shards: { shard: number; members: string[]; leader?: string; replicas: { role: string }[] }[];
}

/** Runs `bin/flotilla`, and gives what it printed. */
export async function flotilla(...args: string[]): Promise<string> {
  return (await promisify(execFile)(LAUNCHER, args)).stdout;
}

/** A cluster of real processes, in a temporary folder. It ends with the test file. */
export class Cluster {
  file: ClusterFile = { admin_token: "", edges: [], nodes: [] };
  nodes: Node[] = [];
  private accounts = 0;

  private constructor(
    readonly dir: string,
    readonly port: number,
    readonly postgres: Postgres,
    readonly options: string[],
  ) {}

  /** Chooses its folder and ports, and starts nothing. */
  static async plan(name: string, options: string[] = []): Promise<Cluster> {
    const ports = await reservePorts();
    // The space checks that no command line is split on one.
    const dir = await mkdtemp(join(tmpdir(), `flotilla ${name}-`));
    const cluster = new Cluster(dir, ports.first, new Postgres(ports.last), options);
    const callOff = runAtDeath(LAUNCHER, "down", "--dir", dir);
    after(async () => {
      const bugs = await cluster.destroy();
      callOff();
      ports.release();
      assert.deepEqual(bugs, []);
    });
    return cluster;
  }

  static async start(name: string, options: string[] = []): Promise<Cluster> {
    const cluster = await Cluster.plan(name, options);
    await cluster.up();
    return cluster;
  }

  static async startOnPostgres(name: string): Promise<Cluster> {
    const cluster = await Cluster.plan(name);
    await cluster.postgres.create();
    cluster.options.push("--catalog", cluster.postgres.jdbcUrl);
    await cluster.up();
    return cluster;
  }

  get upArguments(): string[] {
    return ["up", "--dir", this.dir, "--port", String(this.port), ...this.options];
  }

  async up(): Promise<string> {
    const options = `${process.env["FLOTILLA_JAVA_OPTS"] ?? ""} -Dflotilla.checkOwners=true`;
    const { stdout } = await promisify(execFile)(LAUNCHER, [...this.upArguments, "--detach"], {
      env: { ...process.env, FLOTILLA_JAVA_OPTS: options },
    });
    await this.load();
    return stdout;
  }

  async load(): Promise<void> {
    this.file = JSON.parse(await readFile(join(this.dir, "cluster.json"), "utf8")) as ClusterFile;
    this.nodes = this.file.nodes.map(
      (entry) => new Node(entry, join(this.dir, "logs", `${entry.name}.out`)),
    );
  }

  async down(): Promise<void> {
    await flotilla("down", "--dir", this.dir);
  }

  /** Gives what the nodes have logged of their own bugs. */
  private async destroy(): Promise<string[]> {
    await Promise.all(this.nodes.filter((node) => node.isRunning).map((node) => node.kill()));
    await this.postgres.destroy();
    await this.down();
    await cp(join(this.dir, "logs"), join(LOGS, basename(this.dir)), { recursive: true });
    const bugs = await this.loggedBugs();
    await rm(this.dir, { recursive: true });
    return bugs;
  }

  private async loggedBugs(): Promise<string[]> {
    const logs = join(this.dir, "logs");
    const texts = await Promise.all(
      (await readdir(logs)).map((name) => readFile(join(logs, name), "utf8")),
    );
    return texts.flatMap((text) => text.match(BUG) ?? []).slice(0, 5);
  }

  get edges(): string[] {
    return this.file.edges.map((edge) => edge.url);
  }

  /** Edges are numbered round and round, so any number will do. */
  edge(index: number): string {
    const url = this.edges[index % this.edges.length];
    assert.ok(url);
    return url;
  }

  /** The number of an edge in that node's site. One more is an edge elsewhere. */
  edgeAt(node: Node): number {
    return this.file.edges.findIndex((edge) => edge.site === node.entry.site);
  }

  node(name: string): Node {
    const node = this.nodes.find((candidate) => candidate.name === name);
    assert.ok(node, `no node is named "${name}"`);
    return node;
  }

  withRole(role: string): Node[] {
    return this.nodes.filter((node) => node.entry.roles.includes(role));
  }

  admin<T>(path: string, request: Call = {}, edge = 0): Promise<Reply<T>> {
    return call<T>(`${this.edge(edge)}/admin/v1${path}`, {
      token: this.file.admin_token,
      ...request,
    });
  }

  /** Waits until every edge says that nothing is stuck, and that every replica takes part. */
  async healthy(): Promise<void> {
    await times(this.edges.length, (edge) =>
      eventually(async () => {
        const status = ok(await this.admin<Status>("/status", {}, edge));
        const replicas = status.shards.flatMap((shard) => shard.replicas);
        assert.deepEqual(status.stuck, []);
        assert.deepEqual(
          replicas.filter(({ role }) => role !== "leader" && role !== "follower"),
          [],
        );
        assert.equal(replicas.length, status.shards.flatMap((shard) => shard.members).length);
      }),
    );
  }

  /** Healthy, and each shard is back with its first member, so no leader is about to change. */
  async settled(): Promise<void> {
    await this.healthy();
    await eventually(async () => {
      const { shards } = ok(await this.admin<Status>("/status"));
      assert.deepEqual(
        shards.filter(({ leader, members }) => leader !== members[0]),
        [],
      );
    });
  }

  async newAccount(storageLimitBytes?: number): Promise<Account> {
    const body = { slug: `org-${++this.accounts}`, storage_limit_bytes: storageLimitBytes };
    const made = ok(
      await this.admin<{ slug: string; api_token: string }>("/organizations", { body }),
    );
    assert.equal(made.slug, body.slug);
    return new Account(this, made.slug, made.api_token);
  }

  /** A database in an account of its own, after running `script`. */
  async newDatabase(script = "", edge = 0): Promise<Database> {
    return (await this.newAccount()).create("app", script, edge);
  }

  async locate(database: Database, edge = 0): Promise<Placement> {
    const path = `/organizations/${database.account.slug}/databases/${database.name}`;
    return ok(await this.admin<Placement>(path, {}, edge));
  }

  async leaderOf(database: Database, edge = 0): Promise<Node> {
    return this.node((await this.locate(database, edge)).leader);
  }
}
