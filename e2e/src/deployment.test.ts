import assert from "node:assert/strict";
import { X509Certificate } from "node:crypto";
import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { after, describe, it } from "node:test";
import { connect } from "node:tls";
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

async function fleetFile(folder: string) {
  const json = await readFile(join(folder, "fleet.json"), "utf8");
  return JSON.parse(json) as { secrets: { admin_token: string } };
}

async function shownBy(host: string): Promise<string> {
  const ca = await readFile(join(fleet.dir, "ca.crt"));
  const socket = connect({ host, port: ports.first, ca });
  await once(socket, "secureConnect");
  const { serialNumber } = socket.getPeerCertificate();
  socket.destroy();
  return serialNumber;
}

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

  it("answers a client that ends its side of TLS after the request", async () => {
    const ca = await readFile(join(fleet.dir, "ca.crt"));
    const { secrets } = await fleetFile(fleet.dir);
    const options = { host: "127.0.0.1", port: ports.first, ca, allowHalfOpen: true };
    for (let i = 0; i < 5; i++) {
      const socket = connect(options);
      await once(socket, "secureConnect");
      socket.end(
        `GET /admin/v1/status HTTP/1.1\r\nAuthorization: Bearer ${secrets.admin_token}\r\n\r\n`,
      );
      assert.match(await text(socket), /^HTTP\/1.1 200 /);
    }
  });

  it("is closed to plain text, and to a client that does not trust it", async () => {
    await assert.rejects(fetch(`http://127.0.0.1:${ports.first}/health`));
    const { stderr } = await run(["status"], { env: { ...fleet.env, SSL_CERT_FILE: "" } });
    assert.match(stderr, /certification path/);
  });

  it("does not run one node twice", async () => {
    assert.match((await run(fleet.nodeArguments("b"))).stderr, /already running/);
  });

  it("gives no node the admin token, and lets none in with what it has instead", async () => {
    const { secrets } = await fleetFile(fleet.dir);
    for (const { name } of nodes) {
      const copy = await fleetFile(join(fleet.dir, "nodes", name));
      assert.ok(!JSON.stringify(copy).includes(secrets.admin_token));
      const env = { ...fleet.env, FLOTILLA_ADMIN_TOKEN: copy.secrets.admin_token };
      assert.match((await run(["status"], { env })).stderr, /admin token/);
    }
  });

  it("warns of a certificate that it cannot use", async () => {
    await writeFile(join(fleet.dir, "nodes/b/b.node.crt"), "");
    await eventually(async () => {
      assert.match(await fleet.succeeds("status"), /Warnings:\n {2}- b: keeps its old certificate/);
    });
  });

  it("takes renewed certificates while it runs, and after a restart", async () => {
    const certificate = () => readFile(join(fleet.dir, "nodes/a/a.node.crt"), "utf8");
    const before = await certificate();
    assert.equal((await fleet.configure("init", { nodes })).status, 0);
    assert.notEqual(await certificate(), before);
    await eventually(async () => {
      assert.equal(
        await shownBy("127.0.0.1"),
        new X509Certificate(await certificate()).serialNumber,
      );
      assert.doesNotMatch(await fleet.succeeds("status"), /Warnings/);
    });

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
