import { openHttp, openWs } from "@libsql/hrana-client";
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { describe, it } from "node:test";
import { Raw } from "../support/raw.js";
import { eventually, times } from "../support/wait.js";
import { besideNeighbour, cluster, node } from "./cluster.js";

const MIB = 1 << 20;
const ROWS = 30_000;

describe("an account that keeps sending large requests", () => {
  it("has them wait unread and then refused, while its small ones and others' go on", async () => {
    const [greedy, other] = [await cluster.newDatabase(), await cluster.newDatabase()];
    await besideNeighbour(async () => {
      await other.column("SELECT 1");
      const raws = await times(30, () => Raw.pipeline(greedy, 15 * MIB));
      const answers = raws.map(({ socket }) => once(socket, "data"));
      await Promise.all(raws.map((raw) => raw.send(" ".repeat(MIB / 2))));
      assert.match(String(await Promise.race(answers)), /^HTTP.1.1 429 .*5 s of large requests/s);
      assert.deepEqual(await greedy.column("SELECT 1"), [1]);
      const large = [new Uint8Array(5 * MIB)];
      assert.deepEqual(await other.column("SELECT length(?)", 0, large), [5 * MIB]);
      raws.forEach(({ socket }) => socket.destroy());
    });
    await eventually(async () => {
      assert.equal(await node.metric("flotilla_edge_held_bytes"), 0);
    });
  });
});

describe("large requests and answers that pass their account's ration all arrive whole", () => {
  const text = 'a "quoted" line, é€😀\\\n'.repeat(100_000);
  const blob = randomBytes(3 * MIB);
  const sql = `WITH n (i) AS (VALUES (0) UNION ALL SELECT i + 1 FROM n LIMIT ${ROWS})
    SELECT i, CASE i WHEN 0 THEN ? WHEN ${ROWS - 1} THEN ? ELSE 'row ' || i END FROM n`;

  // Version 2 is JSON, and version 3 protobuf.
  for (const scheme of ["http", "ws"]) {
    for (const version of [2, 3] as const) {
      it(`over ${scheme}, version ${version}`, async () => {
        const database = await cluster.newDatabase();
        const url = database.url().replace("http", scheme);
        const echo = async () => {
          const client =
            scheme === "ws"
              ? openWs(url, database.token, version)
              : openHttp(url, database.token, undefined, undefined, version);
          await client.getVersion();
          const { rows } = await client.openStream().query([sql, [text, blob]]);
          client.close();
          assert.equal(rows.length, ROWS);
          assert.ok(rows.every((row, i) => row[0] === i));
          assert.ok(rows.slice(1, -1).every((row, i) => row[1] === `row ${i + 1}`));
          assert.ok(rows[0]?.[1] === text);
          assert.ok(blob.equals(Buffer.from(rows.at(-1)?.[1] as ArrayBuffer)));
        };
        await besideNeighbour(() => times(3, () => echo().then(echo)));
      });
    }
  }
});
