// Times restores, usage and ALTER COLUMN, small and large, on an idle cluster:
//   npm run timings -- CLUSTER-FOLDER [DATABASES]
import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { setTimeout as sleep } from "node:timers/promises";

const [folder = ".", many = "80000"] = process.argv.slice(2);
const cluster = JSON.parse(await readFile(`${folder}/cluster.json`, "utf8")) as {
  admin_token: string;
  edges: [{ url: string }];
};
const edge = cluster.edges[0].url;

async function post<T>(url: string, token: string, body?: object): Promise<T> {
  const response = await fetch(url, {
    headers: { authorization: `Bearer ${token}` },
    ...(body && { method: "POST", body: JSON.stringify(body) }),
  });
  const text = await response.text();
  assert.ok(response.ok, `${url}: ${text}`);
  return JSON.parse(text) as T;
}

async function newAccount() {
  const slug = `timings-${Date.now()}`;
  const made = await post<{ api_token: string }>(
    `${edge}/admin/v1/organizations`,
    cluster.admin_token,
    { slug },
  );
  const call = <T>(path: string, body?: object) =>
    post<T>(`${edge}/v1/organizations/${slug}${path}`, made.api_token, body);
  const { jwt } = await call<{ jwt: string }>("/groups/default/auth/tokens", {});
  const sql = async (name: string, statement: string) => {
    const { result } = await post<{ result: { rows: { value: string }[][] } }>(
      `${edge}/db/${slug}/${name}/v1/execute`,
      jwt,
      { stmt: { sql: statement } },
    );
    return result.rows[0]?.[0]?.value;
  };
  return { call, sql };
}

/** Prints the median and the longest of nine runs, after three more. Each run times its own part. */
async function report(what: string, run: (time: typeof millisOf) => Promise<number>) {
  const runs: number[] = [];
  for (let i = 0; i < 12; i++) {
    runs.push(await run(millisOf));
  }
  const [, , , , median, , , , longest] = runs.slice(3).sort((a, b) => a - b);
  console.log(`| ${what} | ${String(median?.toFixed(1))} | ${String(longest?.toFixed(1))} |`);
}

async function millisOf(work: () => Promise<unknown>): Promise<number> {
  const start = performance.now();
  await work();
  return performance.now() - start;
}

async function timeDatabase(megabytes: number) {
  const { call, sql } = await newAccount();
  const rows = megabytes * 1000;
  const changed = () => sql("app", "SELECT count(*) FROM t WHERE n <> 0");
  const update = (name: string, count: number) =>
    sql(name, `UPDATE t SET n = n + 1 WHERE id % ${rows / count} = 0`);
  const undo = (damage: () => Promise<unknown>) => async (time: typeof millisOf) => {
    const timestamp = new Date().toISOString();
    await sleep(5);
    await damage();
    const millis = await time(() => call("/databases/app/restore", { timestamp }));
    assert.equal(await changed(), "0");
    return millis;
  };
  await call("/databases", { name: "app" });
  await sql("app", "CREATE TABLE t (id INTEGER PRIMARY KEY, n integer DEFAULT 0, v)");
  for (let left = rows; left > 0; left -= 20_000) {
    await sql(
      "app",
      `WITH s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s LIMIT ${Math.min(left, 20_000)})
       INSERT INTO t (v) SELECT randomblob(1000) FROM s`,
    );
  }
  await sleep(5000);

  await report(
    `Undo an update of 10 rows, ${megabytes} MB`,
    undo(() => update("app", 10)),
  );
  await report(
    `Undo an update of 1,000 rows, ${megabytes} MB`,
    undo(() => update("app", 1000)),
  );
  if (megabytes <= 40) {
    await report(
      `Undo DROP TABLE, ${megabytes} MB`,
      undo(() => sql("app", "DROP TABLE t")),
    );
  }
  await call("/databases", { name: "preview", seed: { type: "database", name: "app" } });
  await report(`Publish a branch with 10 rows changed, ${megabytes} MB`, async (time) => {
    await update("preview", 10);
    const millis = await time(() => call("/databases/app/restore", { source: "preview" }));
    assert.equal(await changed(), "10");
    return millis;
  });
  let value = 0;
  await report(`ALTER COLUMN, ${megabytes} MB`, (time) =>
    time(() => sql("app", `ALTER TABLE t ALTER COLUMN n TO n integer NOT NULL DEFAULT ${++value}`)),
  );
}

async function timeUsage(databases: number) {
  const { call, sql } = await newAccount();
  const from = new Date(Date.now() - 3_600_000).toISOString();
  let next = 0;
  const fill = async () => {
    while (next < databases) {
      const name = `db-${next++}`;
      await call("/databases", { name });
      await sql(name, "CREATE TABLE t (a)");
    }
  };
  await Promise.all(Array.from({ length: 64 }, fill));
  await sleep(5000);
  const all = await call<{ usage: { writes: number } }>(`/usage/databases?from=${from}`);
  assert.equal(all.usage.writes, databases);

  for (const [what, path] of Object.entries({
    "An organization's period": `/usage?from=${from}`,
    "A database's period": `/databases/db-1/usage?from=${from}`,
    "A group's period": `/groups/default/usage?from=${from}`,
    "The top 50 databases": `/usage/databases?from=${from}&order=writes`,
    "A page of 10,000 databases' usage": `/usage/databases?from=${from}&limit=10000`,
    "The slowest statements": "/usage/statements",
  })) {
    await report(`${what}, of ${databases}`, (time) => time(() => call(path)));
  }
}

// The first round warms the nodes up.
for (const megabytes of [10, 1, 40, 400]) {
  await timeDatabase(megabytes);
}
await timeUsage(10);
await timeUsage(Number(many));
