import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import type { Cluster } from "../support/cluster.js";
import { run, type Outcome } from "../support/command.js";
import type { Node } from "../support/node.js";
import { eventually } from "../support/wait.js";

/** A request in the checker's record. */
interface Exchange {
  status: number;
  code: string;
}

const micros = () => Date.now() * 1_000;

/** `flotilla check`, running until it is told to judge. */
export class Checker {
  private readonly restarts: object[] = [];
  private readonly ending = new AbortController();
  private readonly outcome: Promise<Outcome>;

  private constructor(private readonly cluster: Cluster) {
    const files = ["history", "faults", "until"].flatMap((it) => [`--${it}`, this.file(it)]);
    this.outcome = run(["check", "--dir", cluster.dir, "--rate", "40", ...files], {
      abort: this.ending.signal,
    });
  }

  /** Gives it once its queries are flowing. */
  static async start(cluster: Cluster): Promise<Checker> {
    const checker = new Checker(cluster);
    await checker.progress();
    return checker;
  }

  /** Waits for some seconds' worth of queries. */
  async progress(): Promise<void> {
    const before = (await eventually(() => this.queries())).length;
    await eventually(async () => {
      assert.ok((await this.queries()).length > before + 200);
    });
  }

  /** The judges must know when an edge had reason to refuse connections. */
  async noteRestart(node: Node, restart: () => Promise<void>): Promise<void> {
    const start = micros();
    await restart();
    const isEdge = node.entry.roles.includes("edge");
    const edge = isEdge ? new URL(this.cluster.edge(this.cluster.edgeAt(node))).host : "";
    this.restarts.push({
      description: `restart ${node.name}`,
      scope: isEdge ? "NODE" : "CENTRE",
      start,
      end: micros(),
      stopped_edges: isEdge ? [edge] : [],
      nodes: [{ name: node.name, site: node.entry.site, edge }],
    });
  }

  async judge(): Promise<Outcome> {
    await writeFile(
      this.file("faults"),
      this.restarts.map((it) => `${JSON.stringify(it)}\n`),
    );
    await writeFile(this.file("until"), "");
    return this.outcome;
  }

  /** Its last reads would wait for minutes on a fleet that is broken. */
  abandon(): void {
    this.ending.abort();
  }

  /** Every request of every transaction so far. */
  async queries(): Promise<Exchange[]> {
    const wholeLines = (await readFile(this.file("history"), "utf8")).split("\n").slice(0, -1);
    return wholeLines
      .filter((line) => line.startsWith('{"type":"Transaction"'))
      .flatMap((line) => (JSON.parse(line) as { exchanges: Exchange[] }).exchanges);
  }

  private file(name: string): string {
    return join(this.cluster.dir, "logs", `check-${name}`);
  }
}
