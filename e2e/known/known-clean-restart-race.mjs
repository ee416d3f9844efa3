// Promise: a clean restart fails no query. Trigger: the client has a WebSocket to the edge that stops.
// In the control it is to another edge.
import { createClient } from "@libsql/client/ws";
import { CONTROL, repro, up } from "./lib/cluster.mjs";
await repro(async () => {
  const c = up();
  const org = await c.account("acme");
  await org.create("app");
  await c.clean();
  const url = org.url("app", c.edges[CONTROL ? 1 : 0]).replace("http", "ws");
  const client = createClient({ url, authToken: org.jwt });
  await client.execute("SELECT 1");
  const edge = c.withRole("edge").find((node) => node.site === c.edges[0].site);
  let stopped = false;
  c.kill(edge, "SIGTERM").then(() => (stopped = true));
  try {
    while (!stopped) await client.execute("SELECT 1");
  } catch (error) {
    return [false, `a query failed: ${error.message}`];
  }
  return [true, "no query failed"];
});
