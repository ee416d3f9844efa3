// A rolling upgrade between two real builds. The checker judges deadlines, so this file runs alone.
import assert from "node:assert/strict";
import { mkdtemp, readdir, readFile, rm, stat } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, describe, it } from "node:test";
import type { Status } from "./generated/openapi.js";
import type { Database } from "./support/account.js";
import { backedUp } from "./support/backup.js";
import { Cluster } from "./support/cluster.js";
import { run } from "./support/command.js";
import { ok } from "./support/http.js";
import type { Node } from "./support/node.js";
import { skip } from "./support/sqlite.js";
import { eventually, PATIENCE_MS } from "./support/wait.js";
import { Build, OLD_SQLITE } from "./upgrade/builds.js";
import { Checker } from "./upgrade/checker.js";
import { NEW_ENTRY_APPLIED } from "./upgrade/next-release.js";

/** What the checker's status is when an edge has refused the connection, so that nothing was sent. */
const NOT_SENT = 0;

const folder = await mkdtemp(join(tmpdir(), "flotilla-releases-"));
const cluster = await Cluster.plan("upgrade", ["--backup", join(folder, "backup")]);
let old: Build;
let next: Build;
let database: Database;
let checker: Checker | undefined;

after(() => rm(folder, { recursive: true }));

const status = async (of = cluster) => ok(await of.admin<Status>("/status"));
const upgrade = (...flags: string[]) => run(["fleet", "upgrade", "--dir", cluster.dir, ...flags]);
const up = (of: Cluster, build: Build) =>
  run([...of.upArguments, "--detach"], { program: build.launcher });

async function start(of: Cluster, build: Build): Promise<void> {
  const started = await up(of, build);
  assert.equal(started.status, 0, started.stderr);
  await of.load();
}

async function sqliteVersion(): Promise<unknown> {
  return (await database.column("INSERT INTO t VALUES (sqlite_version()) RETURNING x"))[0];
}

async function hostsWithNewEntry(): Promise<number> {
  const files = cluster.withRole("host").map(({ name }) => join(cluster.dir, `logs/${name}.log`));
  const logs = await Promise.all(files.map((file) => readFile(file, "utf8")));
  return logs.filter((log) => log.includes(NEW_ENTRY_APPLIED)).length;
}

async function restart(node: Node, build: Build, whileDown?: () => Promise<void>): Promise<void> {
  const steps = async () => {
    await node.stop();
    await whileDown?.();
    await node.start(build.commandFor(node));
  };
  await (checker ? checker.noteRestart(node, steps) : steps());
}

/** Restarts each node as soon as the fleet allows it, and waits for nothing else. */
async function roll(nodes: Node[], build: Build): Promise<void> {
  for (const node of nodes) {
    await eventually(async () => {
      const state = (await status()).nodes.find(({ name }) => name === node.name);
      assert.deepEqual([state?.reachable, state?.restart_obstacle], [true, null]);
    });
    await restart(node, build);
  }
}

/** No quorum has both hosts and control nodes, so the two kinds need not wait for each other. */
async function rollAll(build: Build, controls = cluster.withRole("control")): Promise<void> {
  await Promise.all([roll(cluster.withRole("host"), build), roll(controls, build)]);
  await cluster.healthy();
}

async function assertNotFinalized(build: Build): Promise<void> {
  const { nodes, shards, upgrade } = await status();
  assert.deepEqual(new Set(nodes.map((it) => it.release)), new Set([build.name]));
  assert.deepEqual([upgrade.level, upgrade.newest_level], [old.level, build.level]);
  assert.ok(shards.every(({ level }) => level !== next.level));
}

async function assertRefusesToFinalize(reason: RegExp): Promise<void> {
  const { status, stderr } = await upgrade("--finalize");
  assert.equal(status, 1);
  assert.match(stderr, reason);
}

async function filesIn(dir: string): Promise<string[]> {
  const names = (await readdir(dir, { recursive: true })).sort();
  return Promise.all(
    [".", ...names].map(async (name) => {
      const { size, mtimeMs } = await stat(join(dir, name));
      return `${name} ${size} ${mtimeMs}`;
    }),
  );
}

async function forwardBackForwardAndFinalize(): Promise<void> {
  await rollAll(next);
  await assertNotFinalized(next);
  await sqliteVersion();
  await rollAll(old);
  await assertNotFinalized(old);
  assert.equal(await sqliteVersion(), OLD_SQLITE);

  const [last, ...controls] = cluster.withRole("control");
  assert.ok(last);
  await rollAll(next, controls);
  assert.match((await upgrade()).stdout, new RegExp(`all at once: ${last.name}\\.`));
  await assertRefusesToFinalize(new RegExp(`${last.name} still runs release ${old.name}`));
  await restart(last, next, () =>
    assertRefusesToFinalize(new RegExp(`${last.name} does not answer`)),
  );
  await cluster.healthy();
  assert.equal(await hostsWithNewEntry(), 0);

  assert.equal((await upgrade("--finalize")).stdout, `The fleet is at level ${next.level}.\n`);
  await eventually(async () => {
    assert.ok((await status()).shards.every(({ level }) => level === next.level));
    assert.equal(await hostsWithNewEntry(), 3);
  });
}

describe("a fleet with two releases", { skip }, () => {
  before(async () => {
    ({ old, next } = await Build.makePair(folder));
    await start(cluster, old);
    database = await cluster.newDatabase("CREATE TABLE t (x)");
  });

  it("goes forward, back and forward, and is finalized, with no failed query", async (t) => {
    const running = await Checker.start(cluster);
    checker = running;
    t.after(() => {
      checker = undefined;
      running.abandon();
    });

    await forwardBackForwardAndFinalize();
    await running.progress();

    const verdict = await running.judge();
    assert.equal(verdict.status, 0, verdict.stdout + verdict.stderr);
    const sent = (await running.queries()).filter(({ status }) => status !== NOT_SENT);
    const outcomes = sent.map(({ status, code }) => `${status} ${code}`.trim());
    for (const outcome of new Set(outcomes)) {
      t.diagnostic(`${outcomes.filter((it) => it === outcome).length} requests got ${outcome}`);
    }
    assert.deepEqual(
      sent.filter(({ status }) => status < 0 || status === 429 || status >= 500),
      [],
    );
  });

  it("then refuses the old release on a node's folder, and changes nothing there", async () => {
    const node = cluster.node("site-1-a");
    await node.stop();
    const files = await filesIn(node.entry.data_dir);

    const [program, ...args] = old.commandFor(node);
    const abort = AbortSignal.timeout(PATIENCE_MS);
    assert.equal((await run(args, { program, abort })).status, 1);

    const log = await readFile(join(cluster.dir, `logs/${node.name}.log`), "utf8");
    assert.match(log, new RegExp(`newer release of Flotilla, at level ${next.level}`));
    assert.deepEqual(await filesIn(node.entry.data_dir), files);
  });

  it("does not let the old release join with an empty folder", async () => {
    const node = cluster.node("site-1-a");
    await rm(node.entry.data_dir, { recursive: true });
    await node.start(old.commandFor(node));

    const reason = (who: string) =>
      new RegExp(`the fleet is at level ${next.level}, and ${who} has release ${old.name}`);
    await eventually(async () => {
      const readiness = await fetch(new URL("/ready", node.entry.metrics_url));
      assert.match(await readiness.text(), reason("this node"));
      const { stuck } = ok(await cluster.admin<Status>("/status", {}, 1));
      assert.match(stuck.join("\n"), reason(node.name));
    });
    await node.kill();
  });

  it("takes the new SQLite as each node restarts, also one that has to learn the level", async () => {
    const [first, ...others] = cluster.withRole("host");
    assert.ok(first);
    await first.start(next.commandFor(first));
    await cluster.healthy();
    const waiting = async () =>
      (await status()).warnings
        .filter((it) => it.includes(`SQLite ${OLD_SQLITE}`))
        .map((it) => it.split(":")[0]);
    assert.deepEqual(
      await waiting(),
      others.map(({ name }) => name),
    );

    await roll(others, next);
    await cluster.healthy();
    assert.notEqual(await sqliteVersion(), OLD_SQLITE);
    assert.deepEqual(await waiting(), []);
  });

  it("has a backup that only the new release restores, at the new level", async () => {
    const [rows] = await database.column("SELECT count(*) FROM t");
    await backedUp(cluster);
    await Promise.all(cluster.nodes.map((node) => node.kill()));
    const successor = await Cluster.plan("upgrade-restored", ["--restore", cluster.dir]);

    assert.match(
      (await up(successor, old)).stderr,
      new RegExp(`later release, at level ${next.level}`),
    );
    await start(successor, next);

    assert.equal((await status(successor)).upgrade.level, next.level);
    const where = ["--dir", successor.dir, "--org", database.account.slug];
    const counted = await run(["shell", database.name, "SELECT count(*) FROM t", ...where]);
    assert.match(counted.stdout, new RegExp(`\\n${Number(rows)}\\n`));
  });

  it("starts a new fleet at the new release's level", async () => {
    const fresh = await Cluster.plan("upgrade-new", ["--sites", "1"]);
    await start(fresh, next);

    assert.equal((await status(fresh)).upgrade.level, next.level);
    const [version] = await (await fresh.newDatabase()).column("SELECT sqlite_version()");
    assert.notEqual(version, OLD_SQLITE);
  });
});
