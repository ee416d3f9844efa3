import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, describe, it } from "node:test";
import type { ClusterFile } from "./support/cluster.js";
import { Fleet } from "./support/fleet.js";
import { Stream } from "./support/hrana.js";
import { assertError, call, ok, type Reply } from "./support/http.js";
import { reservePorts } from "./support/ports.js";
import { eventually, times } from "./support/wait.js";

const DATABASES = 600;
const ports = await reservePorts();
const fleet = await Fleet.create();
after(async () => {
  await fleet.destroy();
  ports.release();
});

const layout = {
  "host-a": ["host", "edge"],
  "host-b": ["host", "edge"],
  "host-c": ["host"],
  "routing-a": ["routing"],
  "routing-b": ["routing"],
  "routing-c": ["routing"],
  "control-a": ["control"],
};
const nodes = Object.entries(layout).map(([name, roles], index) => ({
  name,
  site: `site-${name.slice(-1)}`,
  region: "europe",
  roles,
  host: "127.0.0.1",
  port: ports.first + 3 * index,
  metrics_port: ports.first + 3 * index + 1,
  ...(roles.includes("edge") ? { http_port: ports.first + 3 * index + 2 } : {}),
}));
/** The second edge takes no call before the outage, so it has nothing cached. */
const [busyEdge, coldEdge] = [2, 5].map((offset) => `http://127.0.0.1:${ports.first + offset}`);

interface Tenant {
  slug: string;
  api: <T>(path: string, body?: object) => Promise<Reply<T>>;
}

async function newTenant(slug: string): Promise<Tenant> {
  const file = JSON.parse(await readFile(join(fleet.dir, "cluster.json"), "utf8")) as ClusterFile;
  const request = { token: file.admin_token, body: { slug } };
  const { api_token: token } = ok(
    await call<{ api_token: string }>(`${busyEdge}/admin/v1/organizations`, request),
  );
  return {
    slug,
    api: (path, body) =>
      call(`${busyEdge}/v1/organizations/${slug}${path}`, { method: "POST", token, body }),
  };
}

async function groupToken(tenant: Tenant): Promise<string> {
  return ok(await tenant.api<{ jwt: string }>("/groups/default/auth/tokens")).jwt;
}

function query(tenant: Tenant, name: string, token: string): Promise<Reply> {
  const stream = new Stream(`${coldEdge}/db/${tenant.slug}/${name}/`, token);
  return stream.post([{ type: "execute", stmt: { sql: "SELECT 1" } }, { type: "close" }]);
}

/** Calls `each` for every database, twenty at a time. */
async function forAll(each: (name: string) => Promise<unknown>): Promise<void> {
  await times(20, async (lane) => {
    for (let i = lane; i < DATABASES; i += 20) {
      await each(`db-${i}`);
    }
  });
}

describe("a routing replica that is behind, and is the only one left", () => {
  it("finds the accounts, rotations and databases that it has missed", async () => {
    const topology = { nodes, node_tls: false, edge_tls: false };
    assert.equal((await fleet.configure("init", topology)).status, 0);
    nodes.forEach(({ name }) => {
      fleet.start(name);
    });
    await eventually(() => fleet.succeeds("status"));
    const old = await newTenant("old");

    await fleet.stop("routing-a", "SIGKILL");
    const recent = await newTenant("recent");
    const rotated = await groupToken(recent);
    ok(await recent.api("/groups/default/auth/rotate"));
    const tokens = new Map<Tenant, string>();
    for (const tenant of [old, recent]) {
      tokens.set(tenant, await groupToken(tenant));
      await forAll(async (name) => ok(await tenant.api("/databases", { name })));
    }
    for (const name of ["control-a", "routing-b", "routing-c"]) {
      await fleet.stop(name, "SIGKILL");
    }
    fleet.start("routing-a");
    await eventually(async () => ok(await query(old, "db-0", tokens.get(old) ?? "")));

    for (const [tenant, token] of tokens) {
      await forAll(async (name) => ok(await query(tenant, name, token)));
      assertError(await query(tenant, "missing", token), 503);
    }
    assertError(await query(recent, "db-0", rotated), 401);
  });
});
