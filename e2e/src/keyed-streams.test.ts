import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { describe, it } from "node:test";
import type { Database } from "./support/account.js";
import { Cluster } from "./support/cluster.js";
import type { Pipeline, SqlError, StmtResult } from "./support/hrana.js";
import { call, ok } from "./support/http.js";
import { minted } from "./support/reshape.js";
import { eventually, times } from "./support/wait.js";

const STREAMS = 48;
const FAILOVERS = 5;
const INSERT = "INSERT INTO t VALUES (1)";

const cluster = await Cluster.start("keyed-streams");

function send(to: Database, edge: number, baton: string | null, sql: string, key?: string) {
  return call<Pipeline>(`${to.url(edge)}v3/pipeline`, {
    token: to.token,
    headers: key === undefined ? {} : { "Idempotency-Key": key },
    body: { baton, requests: [{ type: "execute", stmt: { sql } }] },
  });
}

/** The streams go on under the ordinary token, so a new one in their place has the keys on. */
async function openWithKeysOff(migrator: Database, edge: number): Promise<string | null> {
  return ok(await send(migrator, edge, null, "PRAGMA foreign_keys = 0")).baton;
}

async function assertKeysAreOff(database: Database, edge: number, baton: string | null) {
  const [result] = ok(await send(database, edge, baton, "PRAGMA foreign_keys")).results;
  assert.ok(result?.type === "ok");
  assert.equal((result.response.result as StmtResult).rows[0]?.[0]?.value, "0");
}

describe("a stream whose baton carries a setting, and whose writes have keys", () => {
  it("goes on through failovers", async () => {
    const database = await cluster.newDatabase("CREATE TABLE t (x)");
    const migrator = await minted(database, "?foreign_keys=off");
    let confirmed = 0;
    for (let round = 0; round < FAILOVERS; round++) {
      const leader = await cluster.leaderOf(database);
      const edge = cluster.edgeAt(leader) + 1;
      const batons = await times(STREAMS, () => openWithKeysOff(migrator, edge));
      let isKilled = false as boolean;
      const streams = batons.map(async (baton) => {
        for (let key = randomUUID(), sinceKill = 0; sinceKill < 3;) {
          const reply = await send(database, edge, baton, INSERT, key);
          if (reply.status !== 200) {
            assert.ok(
              [429, 503, 504].includes(reply.status),
              (reply.body as unknown as SqlError).message,
            );
            continue;
          }
          assert.equal(reply.body.results[0]?.type, "ok");
          [baton, key] = [reply.body.baton, randomUUID()];
          confirmed++;
          if (isKilled) sinceKill++;
        }
        await assertKeysAreOff(database, edge, baton);
      });
      const failover = async () => {
        const enough = confirmed + 10 * STREAMS;
        await eventually(() =>
          Promise.resolve().then(() => {
            assert.ok(confirmed >= enough);
          }),
        );
        await leader.kill();
        isKilled = true;
      };
      await Promise.all([failover(), ...streams]);
      await leader.start();
      await cluster.healthy();
    }
    assert.deepEqual(await database.column("SELECT count(*) FROM t"), [confirmed]);
  });

  it("goes on after a repeat", async () => {
    const database = await cluster.newDatabase("CREATE TABLE t (x)");
    const baton = await openWithKeysOff(await minted(database, "?foreign_keys=off"), 0);
    ok(await send(database, 0, baton, INSERT, "again"));
    const repeat = ok(await send(database, 0, baton, INSERT, "again"));
    await assertKeysAreOff(database, 0, repeat.baton);
  });
});
