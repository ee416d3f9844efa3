import assert from "node:assert/strict";
import { once } from "node:events";
import { describe, it } from "node:test";
import type { Database } from "../support/account.js";
import { assertError, call } from "../support/http.js";
import { frame, Raw } from "../support/raw.js";
import { eventually, times } from "../support/wait.js";
import { besideNeighbour, cluster, database, node } from "./cluster.js";

const MIB = 1 << 20;

function post(body: string) {
  return call(`${database.url()}v3/pipeline`, { token: database.token, body });
}

describe("a huge request is refused", () => {
  it("for its declared length, before its body is sent", async () => {
    const { socket } = await Raw.pipeline(database, 2 ** 40);
    assert.match(String(await once(socket, "data")), /^HTTP.1.1 413 .*16777216 bytes/s);
    socket.destroy();
  });

  it("for its headers or its URL", async () => {
    for (const [path, header] of [
      ["a".repeat(20_000), "A: b"],
      ["", `A: ${"b".repeat(20_000)}`],
    ] as const) {
      const raw = await Raw.open(database.url());
      void raw.head(`GET /${path}`, [header]);
      assert.match(await raw.ended, /^HTTP.1.1 400 .*larger than \d+ bytes/s);
    }
  });

  it("for its number of statements", async () => {
    const requests = Array<object>(200_000).fill({ type: "get_autocommit" });
    assertError(await besideNeighbour(() => post(JSON.stringify({ requests }))), 413, /100,?000/);
  });

  it("for its size on a WebSocket, in one frame or in many", async () => {
    const fragments = Array<Buffer>(20_000).fill(frame(" ", 0x00));
    for (const [bytes, reason] of [
      [frame(" ".repeat(17 * MIB)).subarray(0, 100), /16777216/],
      [Buffer.concat([frame(" ".repeat(8 * MIB), 0x01), ...fragments]), /16384 fragments/],
    ] as const) {
      const raw = await Raw.webSocket(database);
      await raw.send(bytes);
      assert.match(await besideNeighbour(() => raw.ended), reason);
    }
  });
});

describe("deep nesting is refused", () => {
  const nest = (open: string, core: string, close: string, depth = 100_000) =>
    open.repeat(depth) + core + close.repeat(depth);

  it("in a batch's condition, or in a field that would be ignored", async () => {
    const condition = nest('{"type":"not","cond":', '{"type":"is_autocommit"}', "}");
    const step = `{"condition":${condition},"stmt":{"sql":"SELECT 1"}}`;
    assertError(
      await post(`{"requests":[{"type":"batch","batch":{"steps":[${step}]}}]}`),
      400,
      /nest/,
    );
    assertError(await post(`{"requests":[],"other":${nest("[", "", "]")}}`), 400, /nest/);
  });

  it("in a management call, or in a token", async () => {
    const deep = nest("[", "", "]", 2_500);
    assertError(await database.account.call("/databases", { body: deep }), 400, /nest/);
    const part = Buffer.from(`{"a":${deep}}`).toString("base64url");
    assertError(await database.withToken(`${part}.e30.e30`).probe(), 401);
  });

  it("in SQL, or in its JSON", async () => {
    const stream = database.stream();
    const views = Array.from({ length: 20_000 }, (_, i) => `v${i + 1} AS (SELECT * FROM v${i})`);
    for (const sql of [
      `SELECT ${nest("(1 + ", "1", ")")}`,
      `WITH v0 AS (SELECT 1), ${views.join()} SELECT * FROM v20000`,
      `SELECT json('${nest("[", "", "]")}')`,
    ]) {
      assert.match(
        (await besideNeighbour(() => stream.failure(sql))).message,
        /overflow|too large|deep|limit|malformed/i,
      );
    }
  });
});

describe("a slow client", () => {
  it("gets 408 for a body that stalls, and is hung up on for a head that does", async () => {
    const [head, body] = [await Raw.open(database.url()), await Raw.pipeline(database, 1_000)];
    await head.send("POST /db HTTP/1.1\r\nA: ");
    const drip = setInterval(() => void Promise.all([head.send("a"), body.send(" ")]), 700);
    const ends = await besideNeighbour(() => Promise.all([head.ended, body.ended]));
    clearInterval(drip);
    assert.equal(ends[0], "");
    assert.match(ends[1], /^HTTP.1.1 408 .*65536 bytes of a body is 15 s/s);
  });

  const blob = { sql: "SELECT zeroblob(8000000), zeroblob(8000000)" };
  const hoarders: Record<string, (own: Database) => Promise<Raw>> = {
    "half-sent bodies": async (own) => {
      const raw = await Raw.pipeline(own, 15 * MIB);
      await raw.send(" ".repeat(14 * MIB));
      return raw;
    },
    "unread answers": async (own) => {
      const body = JSON.stringify({
        requests: [{ type: "execute", stmt: blob }, { type: "close" }],
      });
      const raw = await Raw.pipeline(own, body.length);
      raw.socket.pause();
      await raw.send(body);
      return raw;
    },
    "SQL stored on WebSockets": async (own) => {
      const raw = await Raw.webSocket(own);
      const request = { type: "store_sql", sql_id: 1, sql: " ".repeat(14 * MIB) };
      await raw.send(frame(JSON.stringify({ type: "request", request_id: 1, request })));
      return raw;
    },
  };

  for (const [name, hoard] of Object.entries(hoarders)) {
    it(`cannot keep the edge's memory from others with ${name}`, async () => {
      const other = await cluster.newDatabase();
      const dismissed = await node.metric("flotilla_edge_dismissed_total");
      const raws: Raw[] = [];
      // Requests may take half of the edge's bytes, and answers all of them.
      const full = (name === "unread answers" ? 230 : 112) * MIB;
      await besideNeighbour(async () => {
        await eventually(async () => {
          // Each has an account of its own, since one account's ration would slow it down.
          raws.push(await hoard(await cluster.newDatabase()));
          assert.ok((await node.metric("flotilla_edge_held_bytes")) >= full);
        });
        const large = Array<Uint8Array>(2).fill(new Uint8Array(5 * MIB));
        await eventually(async () => {
          await times(2, () => other.column("SELECT length(?) + length(?)", 0, large));
          await times(2, () => other.column(blob.sql));
        }, 10_000);
      });
      assert.ok((await node.metric("flotilla_edge_dismissed_total")) > dismissed);
      raws.forEach(({ socket }) => socket.destroy());
      await eventually(async () => {
        assert.equal(await node.metric("flotilla_edge_held_bytes"), 0);
      });
    });
  }
});
