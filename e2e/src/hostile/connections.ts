import { openWs } from "@libsql/hrana-client";
import assert from "node:assert/strict";
import { readdir, readFile } from "node:fs/promises";
import { join } from "node:path";
import { describe, it } from "node:test";
import { Raw } from "../support/raw.js";
import { eventually, sleep, times } from "../support/wait.js";
import { besideNeighbour, cluster, database, DESCRIPTORS, node } from "./cluster.js";

describe("too many connections", () => {
  const kinds = {
    silent: () => Raw.open(database.url()),
    "idle WebSockets": () => Raw.webSocket(database),
  };

  it("never take the descriptors that the store needs", async () => {
    const raws = await besideNeighbour(async () => {
      const opened: Raw[] = [];
      while (opened.length < DESCRIPTORS + 200) {
        opened.push(...(await times(100, kinds.silent)));
      }
      return opened;
    });
    assert.ok((await node.metric("flotilla_edge_connections")) <= DESCRIPTORS / 2);
    raws.forEach(({ socket }) => socket.destroy());
  });

  it("do not take them at the port for other nodes either", async () => {
    const fleet = JSON.parse(await readFile(join(cluster.dir, "fleet.json"), "utf8")) as {
      nodes: { name: string; port: number }[];
    };
    const { port } = fleet.nodes.find(({ name }) => name === node.name) ?? assert.fail();
    const raws: Raw[] = [];
    await besideNeighbour(async () => {
      while (raws.length < DESCRIPTORS + 200) {
        raws.push(...(await times(100, () => Raw.open(`http://127.0.0.1:${port}`))));
      }
    });
    assert.ok((await readdir(`/proc/${node.pid}/fd`)).length < DESCRIPTORS / 2);
    await cluster.newDatabase("CREATE TABLE t (x)");
    raws.forEach(({ socket }) => socket.destroy());
  });

  for (const [name, open] of Object.entries(kinds)) {
    it(`make way for a newcomer, if they are ${name}`, async () => {
      await eventually(async () => {
        assert.ok((await node.metric("flotilla_edge_connections")) < 20);
      });
      const room = Math.floor(DESCRIPTORS * 0.4) - (await node.metric("flotilla_edge_connections"));
      const raws = await times(room, open);
      await sleep(2_500);
      const newcomers = await times(30, () => Raw.open(database.url()));
      for (const raw of newcomers) {
        await raw.head("GET /health", ["Connection: close"]);
        assert.match(await raw.ended, /^HTTP.1.1 200/);
      }
      raws.forEach(({ socket }) => socket.destroy());
    });
  }
});

describe("a stream too many on a WebSocket", () => {
  it("fails with the limit as its reason, and the others go on", async () => {
    const client = openWs(database.url().replace("http", "ws"), database.token, 3);
    const streams = Array.from({ length: 1_025 }, () => client.openStream());
    await assert.rejects(
      streams.at(-1)?.queryValue("SELECT 1") ?? assert.fail(),
      /1024 open streams/,
    );
    assert.equal((await streams[0]?.queryValue("SELECT 1"))?.value, 1);
    streams[0]?.close();
    assert.equal((await client.openStream().queryValue("SELECT 2")).value, 2);
    client.close();
  });
});
