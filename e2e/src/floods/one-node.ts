import assert from "node:assert/strict";
import { afterEach, it } from "node:test";
import { Database, type Account, type Created } from "../support/account.js";
import { ok, type Reply } from "../support/http.js";
import { frame, Raw } from "../support/raw.js";
import { eventually, sleep, times } from "../support/wait.js";
import {
  beside,
  inTurn,
  peakMib,
  servedAgain,
  setBudget,
  SMALL_MIB,
  startCluster,
  type Guard,
} from "./cluster.js";

const TABLE = "CREATE TABLE t (v)";
const LAST_ID = 777_777;

const USUAL_MIB = 4096;

/** The JVM's own memory and the workers' do not shrink with the budget. */
const MAX_SMALL_RESIDENT_MIB = SMALL_MIB + 512;

const execute = (sql: string) => ({ type: "execute", stmt: { sql } });

const request = (id: number, fields: object) =>
  frame(JSON.stringify({ type: "request", request_id: id, request: { stream_id: 0, ...fields } }));

async function branch(account: Account, name: string, source: Database): Promise<Database> {
  const body = {
    name,
    group: "default",
    token: true,
    seed: { type: "database", name: source.name },
  };
  const { database, jwt = "" } = await eventually(async () =>
    ok(await account.call<Created>("/databases", { body })),
  );
  return new Database(account, name, database.DbId, jwt);
}

async function mint(database: Database, body: object): Promise<Reply<{ jwt: string }>> {
  return database.account.call(`/databases/${database.name}/auth/tokens?expiration=1h`, { body });
}

/** Every write that was confirmed has its row, and none that was refused has one. */
async function assertTrue(database: Database, reply: Reply): Promise<void> {
  const { results } = reply.body as { results?: { type: string }[] };
  assert.ok([200, 429, 503].includes(reply.status), JSON.stringify(reply.body));
  const rows = await eventually(() => database.column("SELECT count(*) FROM t"));
  assert.deepEqual(rows, [results?.[0]?.type === "ok" ? 1 : 0], JSON.stringify(reply.body));
}

/** The ways in which one tenant has ended a node of release 0.6.0, or outgrown its budget. */
export async function floodOneNode(guard: Guard): Promise<void> {
  const cluster = await startCluster(guard, 1);
  const node = cluster.node("site-1-a");
  const neighbour = await cluster.newDatabase(TABLE);
  let connections: Raw[] = [];

  async function restart(budgetMib: number): Promise<void> {
    if (node.isRunning) await node.kill();
    setBudget(node, budgetMib);
    await node.start();
    await cluster.settled();
    // The sequencer hears of the new leaders a little later than the status does.
    await eventually(() => cluster.newDatabase(TABLE));
  }

  afterEach(() => {
    connections.forEach(({ socket }) => socket.destroy());
    connections = [];
  });

  /** Resolves once `last` has come, or the edge has closed the connection. */
  async function keep(raw: Raw, bytes: Buffer | string, last: string): Promise<void> {
    connections.push(raw);
    let tail = "";
    const answered = new Promise((resolve) =>
      raw.socket.on("data", (text: string) => {
        if ((tail + text).includes(last)) resolve(null);
        tail = text.slice(-last.length);
      }),
    );
    await raw.send(bytes);
    await Promise.race([answered, raw.ended]);
  }

  /** One database takes the load, and a quiet sibling of it is served as another account is. */
  async function floodOne(
    script: string,
    budgetMib: number,
    flood: (heavy: Database) => Promise<unknown>,
  ) {
    await restart(budgetMib);
    const heavy = await cluster.newDatabase(script);
    const sibling = await heavy.account.create("quiet", TABLE);
    await beside([neighbour, sibling], () => flood(heavy));
    assert.ok((await peakMib(node)) < Math.max(budgetMib, MAX_SMALL_RESIDENT_MIB));
    connections.forEach(({ socket }) => socket.destroy());
    await servedAgain(heavy);
  }

  /** One small or large write goes to each of many branches. */
  async function floodBranches(script: string, count: number, atOnce: number, sql: string) {
    const source = await cluster.newDatabase(script);
    const all = await inTurn(count, 8, (index) => branch(source.account, `b${index}`, source));
    await beside([neighbour], async () => {
      const writes = await inTurn(count, atOnce, async (index) => {
        const database = all[index] ?? assert.fail();
        return { database, reply: await database.probe(0, sql) };
      });
      for (const { database, reply } of writes) await assertTrue(database, reply);
    });
  }

  it("small writes to many databases whose tables have long names", async () => {
    await restart(SMALL_MIB);
    const triggers = Array.from("abcdefgh", (letter) => {
      const name = letter.repeat(240_000);
      return `CREATE TABLE ${name} (v);
        CREATE TRIGGER to_${letter} AFTER INSERT ON t BEGIN INSERT INTO ${name} VALUES (1); END;`;
    });
    await floodBranches(`${TABLE}; ${triggers.join("")}`, 250, 4, "INSERT INTO t VALUES (1)");
  });

  it("sockets with many idle streams", () =>
    floodOne("", SMALL_MIB, (heavy) => {
      const opens = Array.from({ length: 1000 }, (_, id) =>
        request(id === 999 ? LAST_ID : id, { type: "open_stream", stream_id: id }),
      );
      const frames = Buffer.concat(opens);
      return inTurn(1400, 20, async () => keep(await Raw.webSocket(heavy), frames, `${LAST_ID}`));
    }));

  it("cursors that were each opened after a hello with a large token", () =>
    floodOne("", SMALL_MIB, async (heavy) => {
      const tables = Array.from({ length: 250 }, (_, i) => i.toString(36));
      const rules = { fine_grained_permissions: [{ t: tables, a: ["data_read"] }] };
      const hello = frame(JSON.stringify({ type: "hello", ...ok(await mint(heavy, rules)) }));
      const batch = { steps: [{ stmt: { sql: "SELECT 1" } }] };
      const cursors = Array.from({ length: 1000 }, (_, id) => [
        hello,
        request(id === 999 ? LAST_ID : id, { type: "open_cursor", cursor_id: id, batch }),
      ]);
      const frames = Buffer.concat([request(-1, { type: "open_stream" }), ...cursors.flat()]);
      await inTurn(45, 5, async () => keep(await Raw.webSocket(heavy), frames, `${LAST_ID}`));
    }));

  it("listeners whose user tokens have nested lists", () =>
    floodOne(TABLE, SMALL_MIB, async (heavy) => {
      const nested = "[".repeat(20) + "]".repeat(20);
      const claims = { roles: JSON.parse(`[${Array(130).fill(nested).join()}]`) as unknown };
      const path = `${new URL(heavy.url()).pathname}changes?tables=t`;
      await times(50, async (client) => {
        for (let user = 0; user < 40; user++) {
          const body = { user: { sub: `${client}-${user}`, claims }, changes: ["t"] };
          const minted = await mint(heavy, body);
          if (minted.status === 429) continue;
          const head = `GET ${path} HTTP/1.1\r\nAuthorization: Bearer ${ok(minted).jwt}\r\n\r\n`;
          await keep(await Raw.open(heavy.url()), head, "\r\n\r\n");
        }
      });
    }));

  it("slow pulls of a replica whose schema needs a large patch", () => {
    const trigger = (i: number) =>
      `CREATE TRIGGER g${i} AFTER INSERT ON t BEGIN SELECT '${"x".repeat(3000)}'; END;`;
    const script = `CREATE VIRTUAL TABLE f USING fts5(v); ${TABLE}; CREATE TABLE u (v);
      ${"INSERT INTO u VALUES (randomblob(2000000));".repeat(8)}
      BEGIN; ${Array.from({ length: 1000 }, (_, i) => trigger(i)).join("")} COMMIT`;
    return floodOne(script, SMALL_MIB, (heavy) => {
      const path = `${new URL(heavy.url()).pathname}pull-updates`;
      const head = `POST ${path} HTTP/1.1\r\nAuthorization: Bearer ${heavy.token}\r\n\r\n`;
      return inTurn(120, 4, async () => {
        const raw = await Raw.open(heavy.url());
        await keep(raw, head, "\r\n\r\n");
        raw.socket.pause();
      });
    });
  });

  // The rest come last, since a node with the small budget could not replay their logs.
  it("transactions on a large schema that wait for the write lock", () => {
    const columns = Array.from({ length: 20 }, (_, i) => `column_number_${i} TEXT DEFAULT ''`);
    const tables = Array.from({ length: 1500 }, (_, i) => `CREATE TABLE t${i} (${columns.join()})`);
    return floodOne(`BEGIN; ${tables.join(";")}; COMMIT`, USUAL_MIB, async (heavy) => {
      const holder = heavy.stream();
      await holder.run("BEGIN IMMEDIATE");
      const over = new AbortController();
      const holding = (async () => {
        while (!over.signal.aborted) await sleep(500, await holder.post([execute("SELECT 1")]));
        await holder.post([{ type: "close" }]);
      })();
      const writes: Promise<Reply>[] = [];
      await inTurn(700, 8, async () => {
        const stream = heavy.stream();
        await stream.post([execute("BEGIN"), execute("SELECT count(*) FROM t1")]);
        if (stream.baton === null) return;
        writes.push(stream.post([execute("INSERT INTO t1 DEFAULT VALUES"), { type: "close" }]));
      });
      over.abort();
      await Promise.all([holding, ...writes]);
    });
  });

  it("large writes to many databases at once", async () => {
    // What the 96 workers hold while they run would fill the small budget by itself.
    await restart(USUAL_MIB);
    await floodBranches(TABLE, 1600, 1600, "INSERT INTO t VALUES (randomblob(900000))");
    assert.ok((await peakMib(node)) < USUAL_MIB);
  });
}
