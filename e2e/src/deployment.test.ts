import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, describe, it } from "node:test";
import { run } from "./support/command.js";
import { Fleet } from "./support/fleet.js";
import { reservePorts } from "./support/ports.js";
import { eventually } from "./support/wait.js";

const ports = await reservePorts();
const fleet = await Fleet.create();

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

after(async () => {
  await fleet.destroy();
  ports.release();
});

describe("a fleet from a topology file", () => {
  it("starts with one command a node, and serves queries over TLS", async () => {
    assert.equal((await fleet.configure("init", { nodes })).status, 0);
    nodes.forEach(({ name }) => {
      fleet.start(name);
    });
    await eventually(() => fleet.succeeds("status"));

    await fleet.succeeds("org", "create", "acme");
    assert.match(await fleet.succeeds("db", "create", "app"), /https:\/\/127\.0\.0\.1:/);
    await fleet.succeeds("shell", "app", "create table t(a); insert into t values ('kept')");
  });

  it("is closed to plain text, and to a client that does not trust it", async () => {
    await assert.rejects(fetch(`http://127.0.0.1:${ports.first}/health`));
    const { stderr } = await run(["status"], { env: { ...fleet.env, SSL_CERT_FILE: "" } });
    assert.match(stderr, /certification path/);
  });

  it("does not run one node twice", async () => {
    assert.match((await run(fleet.nodeArguments("b"))).stderr, /already running/);
  });

  it("takes renewed certificates one node at a time", async () => {
    const certificate = () => readFile(join(fleet.dir, "nodes/a/a.node.crt"), "utf8");
    const before = await certificate();
    assert.equal((await fleet.configure("init", { nodes })).status, 0);
    assert.notEqual(await certificate(), before);

    assert.equal(await fleet.stop("a", "SIGTERM"), 0);
    fleet.start("a");
    await eventually(() => fleet.succeeds("status"));
    assert.match(await fleet.succeeds("shell", "app", "select * from t"), /kept/);
  });

  it("refuses a topology with other nodes", async () => {
    assert.match(
      (await fleet.configure("init", { nodes: nodes.slice(0, 2) })).stderr,
      /cannot change/,
    );
  });
});
