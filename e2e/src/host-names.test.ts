import { createClient } from "@libsql/client";
import { connect } from "@tursodatabase/serverless";
import assert from "node:assert/strict";
import dns, { type LookupOptions } from "node:dns";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { describe, it, mock } from "node:test";
import { Cluster } from "./support/cluster.js";
import { call, ok } from "./support/http.js";

const DOMAIN = "db.flotilla.test";

// A wildcard record in DNS. The clients are unchanged, and no look-up leaves the process.
const lookup = dns.lookup;
mock.method(dns, "lookup", (_: string, options: LookupOptions, done: () => void) => {
  lookup("127.0.0.1", options, done);
});

const cluster = await Cluster.start("host-names", ["--sites", "1"]);
await cluster.down();
const fleetFile = join(cluster.dir, "fleet.json");
const fleet = JSON.parse(await readFile(fleetFile, "utf8")) as object;
await writeFile(fleetFile, JSON.stringify({ ...fleet, domain: DOMAIN }));
await cluster.up();

const account = await cluster.newAccount();
const groupToken = await account.groupToken();

/** A database that knows its own name. */
async function create(name: string) {
  const { database, jwt = "" } = ok(await account.tryCreate(name));
  await createClient({ url: database.Url, authToken: jwt }).batch([
    "CREATE TABLE self (name)",
    { sql: "INSERT INTO self VALUES (?)", args: [name] },
  ]);
  return { ...database, jwt };
}

async function nameAt(url: string, authToken: string): Promise<unknown> {
  const client = createClient({ url, authToken });
  try {
    return (await client.execute("SELECT name FROM self")).rows[0]?.name;
  } finally {
    client.close();
  }
}

describe("with a domain", () => {
  it("the host name alone picks the database, for each client and protocol", async () => {
    for (const name of ["shop", "shop--2", "trailing-"]) {
      const { Hostname, Url } = await create(name);
      assert.equal(Hostname, `${name}--${account.slug}.${DOMAIN}:${new URL(cluster.edge(0)).port}`);
      assert.equal((await account.api().databases.get(name)).hostname, Hostname);

      for (const url of [Url, `ws://${Hostname}`, `libsql://${Hostname}?tls=0`]) {
        assert.equal(await nameAt(url, groupToken), name);
      }
      const serverless = connect({ url: Url, authToken: groupToken });
      assert.equal(
        ((await (await serverless.prepare("SELECT name FROM self")).get()) as { name: string })
          .name,
        name,
      );
    }
  });

  it("a token opens only its own host, and an unknown host is not found", async () => {
    const [mine, other] = [await create("mine"), await create("other")];
    assert.equal(await nameAt(mine.Url, mine.jwt), "mine");
    await assert.rejects(nameAt(other.Url, mine.jwt), /FORBIDDEN/);
    await assert.rejects(nameAt(mine.Url.replace("mine", "absent"), groupToken), /NOT_FOUND/);
  });

  it("a name that makes no host name gets a URL with a path", async () => {
    for (const name of ["-draft", "x".repeat(60)]) {
      const { Url } = await create(name);
      assert.equal(new URL(Url).pathname, `/db/${account.slug}/${name}/`);
      assert.equal(await nameAt(Url, groupToken), name);
    }
  });

  it("the path still works", async () => {
    await create("by-path");
    const url = `${cluster.edge(0)}/db/${account.slug}/by-path/`;
    assert.equal(await nameAt(url, groupToken), "by-path");
  });
});

describe("with a plain public_url that has a port", () => {
  it("libSQL is given the URL that keeps its foreign keys off", async () => {
    const { Url, jwt } = await create("native");
    const steps = [{ stmt: { sql: "PRAGMA foreign_keys = OFF;" } }];
    const requests = [
      { type: "batch", batch: { steps } },
      { type: "get_autocommit" },
      { type: "close" },
    ];
    const headers = { "x-libsql-client-version": "libsql-remote-0.9.0" };
    const turnOff = () =>
      call<{ base_url: string }>(`${Url}/v3/pipeline`, { token: jwt, headers, body: { requests } });
    assert.equal((await turnOff()).status, 400);

    await cluster.down();
    const nodes = (fleet as { nodes: { http_port?: number }[] }).nodes.map((node) =>
      node.http_port ? { ...node, public_url: `http://localhost:${node.http_port}` } : node,
    );
    await writeFile(fleetFile, JSON.stringify({ ...fleet, nodes, domain: DOMAIN }));
    await cluster.up();
    assert.equal(ok(await turnOff()).base_url, `${Url}/?foreign_keys=off`);
  });
});
