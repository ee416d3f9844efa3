import assert from "node:assert/strict";
import { spawn, type ChildProcess } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, describe, it } from "node:test";
import { LAUNCHER } from "./support/cluster.js";
import { run } from "./support/command.js";
import { reservePorts } from "./support/ports.js";
import { eventually } from "./support/wait.js";

const ports = await reservePorts();
const root = await mkdtemp(join(tmpdir(), "flotilla-deployment-"));
const dir = join(root, "fleet");
const env = { FLOTILLA_DIR: dir, SSL_CERT_FILE: join(dir, "ca.crt") };
const processes = new Map<string, ChildProcess>();

const nodes = ["a", "b", "c"].map((name, index) => ({
  name,
  site: `site-${name}`,
  region: "europe",
  roles: ["edge", "routing", "host", ...(index === 0 ? ["control"] : [])],
  host: `127.0.0.${index + 1}`,
  http_port: ports.first,
  port: ports.first + 1,
  metrics_port: ports.first + 2,
}));

async function init(topology: object) {
  // TLS is the default only off loopback, where a test must not listen.
  const text = JSON.stringify({ node_tls: true, edge_tls: true, ...topology });
  await writeFile(join(root, "topology.json"), text);
  return run(["fleet", "init", join(root, "topology.json"), "--dir", dir]);
}

function nodeArguments(name: string): string[] {
  const fleet = join(dir, "nodes", name, "fleet.json");
  return ["node", "--fleet", fleet, "--name", name, "--dir", join(root, name)];
}

function start(name: string): void {
  processes.set(name, spawn(LAUNCHER, nodeArguments(name), { stdio: "ignore" }));
}

async function stop(name: string, signal: NodeJS.Signals): Promise<number | null | undefined> {
  const child = processes.get(name);
  if (child?.kill(signal)) {
    await once(child, "exit");
  }
  return child?.exitCode;
}

async function succeeds(...args: string[]): Promise<string> {
  const { status, stdout, stderr } = await run(args, { env });
  assert.equal(status, 0, stdout + stderr);
  return stdout;
}

after(async () => {
  await Promise.all(nodes.map(({ name }) => stop(name, "SIGKILL")));
  await rm(root, { recursive: true });
  ports.release();
});

describe("a fleet from a topology file", () => {
  it("starts with one command a node, and serves queries over TLS", async () => {
    assert.equal((await init({ nodes })).status, 0);
    nodes.forEach(({ name }) => {
      start(name);
    });
    await eventually(() => succeeds("status"));

    await succeeds("org", "create", "acme");
    assert.match(await succeeds("db", "create", "app"), /https:\/\/127\.0\.0\.1:/);
    await succeeds("shell", "app", "create table t(a); insert into t values ('kept')");
  });

  it("is closed to plain text, and to a client that does not trust it", async () => {
    await assert.rejects(fetch(`http://127.0.0.1:${ports.first}/health`));
    const { stderr } = await run(["status"], { env: { ...env, SSL_CERT_FILE: "" } });
    assert.match(stderr, /certification path/);
  });

  it("does not run one node twice", async () => {
    assert.match((await run(nodeArguments("b"))).stderr, /already running/);
  });

  it("takes renewed certificates one node at a time", async () => {
    const certificate = () => readFile(join(dir, "nodes/a/a.node.crt"), "utf8");
    const before = await certificate();
    assert.equal((await init({ nodes })).status, 0);
    assert.notEqual(await certificate(), before);

    assert.equal(await stop("a", "SIGTERM"), 0);
    start("a");
    await eventually(() => succeeds("status"));
    assert.match(await succeeds("shell", "app", "select * from t"), /kept/);
  });

  it("refuses a topology with other nodes", async () => {
    assert.match((await init({ nodes: nodes.slice(0, 2) })).stderr, /cannot change/);
  });
});
