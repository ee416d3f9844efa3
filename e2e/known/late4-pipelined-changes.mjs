// D9: with nothing broken, every call is served. Trigger: 100 creates are pipelined on one connection to an idle cluster.
// Each now waits for the client's delayed ACK, so those past about the 50th get 503. The control sends them one after another.
import { connect } from "node:net";
import { CONTROL, repro, up } from "./lib/cluster.mjs";
await repro(async () => {
  const c = up(["--sites", 3]);
  const org = await c.account("acme");
  for (let i = 0; i < 300; i++) await org.create(`warm${i}`);
  const url = new URL(c.edges[0].url),
    N = 100,
    socket = connect(url.port, url.hostname);
  const request = (i) => {
    const body = JSON.stringify({ name: `db${i}` });
    return `POST /v1/organizations/acme/databases HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer ${org.token}\r\nContent-Length: ${body.length}\r\n\r\n${body}`;
  };
  let text = "",
    sent = 0;
  const statuses = () => [...text.matchAll(/HTTP\/1.1 (\d{3}) /g)].map((m) => m[1]),
    since = Date.now();
  socket.write(Array.from({ length: CONTROL ? 1 : N }, () => request(sent++)).join(""));
  for await (const bytes of socket) {
    text += bytes;
    if (statuses().length === N) break;
    if (statuses().length === sent) socket.write(request(sent++));
  }
  const served = statuses().filter((s) => s === "200").length;
  return [
    served === N,
    `${served} of ${N} creates were served in ${Date.now() - since} ms ${/"message":"[^"]*"/.exec(text)?.[0] ?? ""}`,
  ];
});
