import assert from "node:assert/strict";
import { it } from "node:test";
import { Cluster } from "./support/cluster.js";
import { Raw } from "./support/raw.js";
import { eventually } from "./support/wait.js";

const MIB = 1 << 20;
const cluster = await Cluster.start("unread-answers", ["--sites", "1"]);

it("sixty unread answers cost another account none of its large writes and reads", async () => {
  const node = cluster.node("site-1-a");
  const [hoarder, other] = [await cluster.newDatabase(), await cluster.newDatabase()];
  const stmt = { sql: "SELECT zeroblob(8000000)" };
  const body = JSON.stringify({ requests: [{ type: "execute", stmt }, { type: "close" }] });
  const raws: Raw[] = [];
  const hoard = async (): Promise<void> => {
    const raw = await Raw.pipeline(hoarder, body.length);
    raw.socket.pause();
    await raw.send(body);
    raws.push(raw);
  };
  await eventually(async () => {
    await hoard();
    assert.ok((await node.metric("flotilla_edge_held_bytes")) > 130 * MIB);
  });

  await other.column("CREATE TABLE t (v)");
  for (let i = 0; i < 40; i++) {
    if (raws.length < 60) {
      await hoard();
    }
    await other.column("INSERT INTO t VALUES (?)", 0, ["x".repeat(200_000)]);
    assert.deepEqual(await other.column("SELECT max(v) FROM t"), ["x".repeat(200_000)]);
  }
  assert.deepEqual(await other.column("SELECT count(*) FROM t"), [40]);
  raws.forEach(({ socket }) => socket.destroy());
  await eventually(async () => {
    assert.equal(await node.metric("flotilla_edge_held_bytes"), 0);
  });
});
