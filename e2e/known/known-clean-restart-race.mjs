// Promise: a clean restart fails no query, if refused connections go to another edge. Trigger: clients have WebSockets to the edge
// that stops, through a balancer. One queries without a pause until the process is gone. The others are 100 ms away, and each
// sends one query, 0.1 to 10 s into the stop, for which an edge has 9 s. In the control the balancer prefers another edge.
import { createClient } from "@libsql/client/ws";
import { CONTROL, repro, sleep, up } from "./lib/cluster.mjs";
import { tally } from "./lib/record-streams.mjs";
import { once } from "node:events";
import net from "node:net";

async function connect(edges) {
  for (const edge of edges) {
    const socket = net.connect(new URL(edge.url).port, "127.0.0.1");
    if (await once(socket, "connect").catch(() => null)) return socket;
  }
  throw new Error("no edge takes a connection");
}

async function balancer(edges, delayMillis) {
  const later = (step) => (delayMillis ? setTimeout(step, delayMillis) : step());
  const relay = (from, to) =>
    from
      .on("data", (bytes) => later(() => to.write(bytes)))
      .on("close", () => later(() => to.end()));
  const server = net.createServer(async (client) => {
    client.on("error", () => {});
    const edge = (await connect(edges)).on("error", () => {});
    relay(client, edge);
    relay(edge, client);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  return { url: `ws://127.0.0.1:${server.address().port}` };
}

await repro(async () => {
  const c = up();
  const org = await c.account("acme");
  await org.create("app");
  await c.clean();
  const edges = c.edges.slice(CONTROL ? 1 : 0);
  const open = async (through) => {
    const client = createClient({ url: org.url("app", through), authToken: org.jwt });
    await client.execute("SELECT 1");
    return client;
  };
  const busy = await open(await balancer(edges, 0));
  const far = await balancer(edges, 100);
  const idle = await Promise.all(Array.from({ length: 100 }, () => open(far)));
  const outcomes = [];
  const query = (kind, client) =>
    client.execute("SELECT 1").then(
      () => outcomes.push(`${kind} served`),
      (error) => outcomes.push(`${kind} failed: ${error.message}`),
    );
  const edge = c.withRole("edge").find((node) => node.site === c.edges[0].site);
  let stopped = false;
  c.kill(edge, "SIGTERM").then(() => (stopped = true));
  const late = idle.map((client, i) => sleep(100 * (i + 1)).then(() => query("idle", client)));
  while (!stopped) await query("busy", busy);
  await Promise.all(late);
  return [outcomes.every((it) => it.endsWith(" served")), tally(outcomes)];
});
