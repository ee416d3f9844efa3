import assert from "node:assert/strict";
import { it } from "node:test";
import { type Client, createClient } from "@libsql/client";
import { sql } from "drizzle-orm";
import { drizzle } from "drizzle-orm/libsql";
import type { Database } from "./support/account.js";
import { inConsole, signIn } from "./support/browser.js";
import { Cluster } from "./support/cluster.js";
import { eventually } from "./support/wait.js";

const SETUP = `
  CREATE TABLE counter (n); INSERT INTO counter VALUES (0);
  CREATE TABLE bulk AS
    WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 30000) SELECT i FROM n`;
const READ = "SELECT n FROM counter";
const BY_COPY = 'flotilla_reads_served_total{by="copy"';

/** A scan counts as many reads, so one client is enough. */
function heat(database: Database): () => Promise<void> {
  const stop = new AbortController();
  const clients = [0, 1, 2].map(async (edge) => {
    while (!stop.signal.aborted) {
      await database.probe(edge, "SELECT sum(i) FROM bulk");
    }
  });
  return async () => {
    stop.abort();
    await Promise.all(clients);
  };
}

async function servedByCopies(cluster: Cluster): Promise<number> {
  const pages = await Promise.all(cluster.withRole("host").map((node) => node.metrics()));
  const lines = pages.flatMap((page) => page.split("\n")).filter((it) => it.startsWith(BY_COPY));
  return lines.reduce((total, line) => total + Number(line.split(" ").at(-1)), 0);
}

function seeCopiesInConsole(cluster: Cluster, database: Database): Promise<void> {
  return inConsole(cluster, async (page) => {
    const query = `organization=${database.account.slug}&name=${database.name}`;
    await page.goto(`${cluster.edge(0)}/console#database?${query}`);
    await signIn(page, cluster.file.admin_token);
    await page.getByText(/\([\d,]+ a second\), \S+ \([\d,]+ a second\)/).waitFor();
  });
}

const ways: Record<string, (client: Client) => Promise<unknown>> = {
  execute: async (client) => (await client.execute(READ)).rows[0]?.[0],
  batch: async (client) => (await client.batch([READ], "read"))[0]?.rows[0]?.[0],
  drizzle: async (client) => (await drizzle(client).values(sql.raw(READ)))[0]?.[0],
};

for (const loops of [0, 2]) {
  it(`serves a hot database's reads from copies, with ${loops} client loops`, async () => {
    process.env["FLOTILLA_JAVA_OPTS"] = `-Dflotilla.fronts=${loops}`;
    const cluster = await Cluster.start("hot-reads");
    const database = await cluster.newDatabase(SETUP);
    const { leader } = await cluster.locate(database);
    const servedBy = async (edge: number) =>
      (await database.probe(edge, READ)).headers.get("flotilla-served-by");
    assert.equal(await servedBy(1), leader);

    const stop = heat(database);
    try {
      await eventually(async () => {
        assert.notEqual(await servedBy(1), leader);
        assert.equal(Object.keys((await cluster.locate(database)).reads_by_copy).length, 2);
      });
      let written = 0;
      for (const scheme of ["http", "ws"]) {
        const url = database.url(1).replace("http", scheme);
        const client = createClient({ url, authToken: database.token });
        for (const read of Object.values(ways)) {
          for (let round = 0; round < 20; round++) {
            await database.client(2).execute("UPDATE counter SET n = n + 1");
            assert.equal(await read(client), ++written);
          }
        }
        const transaction = await client.transaction("write");
        await transaction.execute(READ);
        await transaction.execute("UPDATE counter SET n = -1");
        await transaction.rollback();
        assert.equal(await ways["execute"]?.(client), written);
        client.close();
      }
      assert.ok((await servedByCopies(cluster)) > 0);
      await seeCopiesInConsole(cluster, database);

      assert.equal((await database.account.tryDelete(database.name)).status, 200);
      for (const edge of [0, 1, 2]) {
        assert.equal((await database.probe(edge, READ)).status, 404);
      }
    } finally {
      await stop();
    }
  });
}
