import assert from "node:assert/strict";
import { spawn, type ChildProcess } from "node:child_process";
import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import type { IncomingMessage, OutgoingHttpHeaders } from "node:http";
import { createServer, request } from "node:https";
import type { AddressInfo, Socket } from "node:net";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { after, before, describe, it } from "node:test";
import { fileURLToPath } from "node:url";
import { Fleet } from "./support/fleet.js";
import { reservePorts } from "./support/ports.js";
import { eventually, times } from "./support/wait.js";

const DEPLOY = fileURLToPath(new URL("../../deploy/", import.meta.url));
const CLIENT_ADDRESS = "127.0.0.77";

const ports = await reservePorts();
const fleet = await Fleet.create();
const proxyPort = ports.last;
const proxyUrl = `https://127.0.0.1:${proxyPort}`;

const nodes = ["a", "b"].map((name, index) => ({
  name,
  site: "ams",
  region: "europe",
  roles: index === 0 ? ["edge", "routing", "host", "control"] : ["edge"],
  http_port: ports.first + 3 * index,
  port: ports.first + 3 * index + 1,
  metrics_port: ports.first + 3 * index + 2,
  public_url: "https://db.example.com",
}));

after(async () => {
  await fleet.destroy();
  ports.release();
});

assert.equal((await fleet.configure("init", { nodes, trusted_proxies: ["127.0.0.1"] })).status, 0);
const ca = await readFile(join(fleet.dir, "ca.crt"));
const cluster = await readFile(join(fleet.dir, "cluster.json"), "utf8");
const adminToken = (JSON.parse(cluster) as { admin_token: string }).admin_token;
Object.assign(fleet.env, {
  FLOTILLA_URL: `https://127.0.0.1:${ports.first}`,
  FLOTILLA_ADMIN_TOKEN: adminToken,
  FLOTILLA_ORG: "acme",
});
fleet.start("a");
fleet.start("b");
await eventually(() => fleet.succeeds("org", "create", "acme"));

const own = join(fleet.dir, "nodes/a/a.node");
const identity = { cert: await readFile(`${own}.crt`), key: await readFile(`${own}.key`) };
const pem = join(fleet.root, "public.pem");
await writeFile(pem, [identity.cert, identity.key]);

/** The shipped file with this test's addresses and paths. The proxy borrows an edge's certificate. */
async function localCopy(
  name: string,
  [a, b]: number[],
  around = (settings: string) => settings,
): Promise<string> {
  const settings = (await readFile(join(DEPLOY, name), "utf8"))
    .replace("ams-a.example.com:443", `127.0.0.1:${a}`)
    .replace("ams-b.example.com:443", `127.0.0.1:${b}`)
    .replace(/(listen|bind) :?443/, `$1 127.0.0.1:${proxyPort}`)
    .replace(/\/etc\/flotilla\/public\.\w+/g, pem)
    .replace("/etc/flotilla/ca.crt", join(fleet.dir, "ca.crt"));
  await writeFile(join(fleet.root, name), around(settings));
  return join(fleet.root, name);
}

async function startNginx(edges: number[]): Promise<ChildProcess> {
  const folders = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"];
  const paths = folders.map((it) => `${it}_temp_path ${it};`).join(" ");
  const file = await localCopy(
    "nginx.conf",
    edges,
    (it) =>
      `daemon off; master_process off; pid nginx.pid; events {}
      http { access_log off; ${paths}\n${it} }`,
  );
  return spawn("nginx", ["-p", fleet.root, "-e", "stderr", "-c", file], { stdio: "inherit" });
}

async function startHaproxy(edges: number[]): Promise<ChildProcess> {
  return spawn("haproxy", ["-db", "-f", await localCopy("haproxy.cfg", edges)], {
    stdio: "inherit",
  });
}

function send(path: string, token: string, body?: object, headers: OutgoingHttpHeaders = {}) {
  return request(proxyUrl + path, {
    ca,
    agent: false,
    localAddress: CLIENT_ADDRESS,
    method: body ? "POST" : "GET",
    headers: { authorization: `Bearer ${token}`, ...headers },
  }).end(body && JSON.stringify(body));
}

async function answer(...args: Parameters<typeof send>): Promise<IncomingMessage> {
  const [response] = (await once(send(...args), "response")) as [IncomingMessage];
  assert.equal(response.statusCode, 200);
  return response;
}

for (const [name, start] of [
  ["nginx", startNginx],
  ["haproxy", startHaproxy],
] as const) {
  describe(`behind ${name}, with the shipped settings`, () => {
    const path = `/db/acme/${name}/`;
    const through = (...args: string[]) => fleet.succeeds(...args, "--url", proxyUrl);
    const query = async (sql: string) => {
      const requests = [{ type: "execute", stmt: { sql } }, { type: "close" }];
      assert.match(await text(await answer(`${path}v3/pipeline`, token, { requests })), /"rows"/);
    };
    let proxy: ChildProcess;
    let token: string;

    before(async () => {
      await eventually(() => fleet.succeeds("status"));
      proxy = await start(nodes.map((it) => it.http_port));
      await eventually(async () => text(await answer("/ready", "")));
      const databases = "/v1/organizations/acme/databases";
      await text(await answer(databases, adminToken, { name }, { "x-forwarded-for": "10.9.9.9" }));
      token = (await through("token", "create", name)).trim();
      await query("CREATE TABLE t (x)");
    });

    after(async () => {
      if (proxy.kill("SIGKILL")) {
        await once(proxy, "exit");
      }
    });

    it("the audit list has the client's address, and not one that it forged", async () => {
      await eventually(async () => {
        const page = await text(await answer(`/admin/v1/audit?database=${name}`, adminToken));
        const { entries } = JSON.parse(page) as { entries: { address: string }[] };
        assert.equal(entries.at(-1)?.address, CLIENT_ADDRESS);
      });
    });

    it("a WebSocket opens, and is pinged while it is quiet", async () => {
      const handshake = send(path, "", undefined, {
        connection: "Upgrade",
        upgrade: "websocket",
        "sec-websocket-version": "13",
        "sec-websocket-key": "AAAAAAAAAAAAAAAAAAAAAA==",
      });
      const [, socket] = (await once(handshake, "upgrade")) as [IncomingMessage, Socket];
      const hello = Buffer.from(JSON.stringify({ type: "hello", jwt: token }));
      socket.write(Buffer.from([0x81, 0xfe, hello.length >> 8, hello.length & 0xff, 0, 0, 0, 0]));
      socket.write(hello);
      assert.match(String(await once(socket, "data")), /hello_ok/);
      assert.deepEqual(await once(socket, "data"), [Buffer.from([0x89, 0])]);
      socket.destroy();
    });

    it("a live update arrives while its stream is open", async () => {
      const events = await answer(`${path}beta/listen?table=t&action=insert`, token);
      let seen = "";
      events.on("data", (bytes: Buffer) => (seen += bytes.toString()));
      await eventually(async () => {
        await query("INSERT INTO t VALUES (1)");
        assert.match(seen, /"insert"/);
      });
      events.destroy();
    });

    it("a database of 20 MB goes out and comes back", async () => {
      await query("INSERT INTO t SELECT randomblob(100000) FROM generate_series(1, 200)");
      const file = join(fleet.root, `${name}.db`);
      await through("db", "export", name, file);
      await through("db", "import", `${name}-copy`, file);
      const count = "SELECT count(*) FROM t WHERE length(x) = 100000";
      assert.match(await through("shell", `${name}-copy`, count), /\b200\b/);
    });

    it("queries go to the other edge when one is gone", async () => {
      await fleet.stop("b", "SIGKILL");
      for (let i = 0; i < 10; i++) {
        await query("INSERT INTO t VALUES (2)");
      }
      fleet.start("b");
    });
  });

  it(`${name} passes a change on only if no edge has got it`, async (test) => {
    const got: string[] = [];
    const edges = await times(2, async () => {
      const edge = createServer(identity, (asked, reply) => {
        got.push(`${asked.method} ${asked.url}`);
        void text(asked).then((body) =>
          asked.url === "/crash" ? reply.destroy() : reply.end(body),
        );
      });
      await once(edge.listen(0, "127.0.0.1"), "listening");
      return edge;
    });
    const stop = (edge?: (typeof edges)[number]) => edge?.close().closeAllConnections();
    test.after(() => {
      edges.forEach(stop);
    });
    const change = async (method: string, path: string) => {
      const sent = request(proxyUrl + path, {
        ca,
        agent: false,
        method,
        headers: { "content-length": 2 },
      }).end("{}");
      const [reply] = (await once(sent, "response").catch(() => [])) as [IncomingMessage?];
      return reply?.statusCode === 200 && (await text(reply));
    };
    /** A new proxy for each, since it passes over an edge that has failed. */
    const withProxy = async (act: () => Promise<void>) => {
      const proxy = await start(addresses);
      try {
        await eventually(async () => text(await answer("/ready", "")));
        await act();
      } finally {
        proxy.kill("SIGKILL");
        await once(proxy, "exit");
      }
    };
    const addresses = edges.map((it) => (it.address() as AddressInfo).port);
    const methods = ["POST", "PUT", "PATCH", "DELETE"];

    for (const method of methods) {
      await withProxy(async () => {
        assert.equal(await change(method, "/crash"), false);
      });
    }
    assert.deepEqual(
      got.filter((it) => it.endsWith("/crash")),
      methods.map((it) => `${it} /crash`),
    );

    // The first request, for `/ready`, goes to the first edge, and the next to this one.
    stop(edges[1]);
    for (const method of methods) {
      await withProxy(async () => {
        assert.equal(await change(method, "/"), "{}");
        assert.equal(await change(method, "/"), "{}");
      });
    }
  });
}
