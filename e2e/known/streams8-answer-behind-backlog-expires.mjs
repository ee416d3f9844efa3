// Promise: a transaction whose client is never idle does not expire.
// Trigger: on a link of 1 MB/s, one @libsql/client over WebSocket reads 16 MB while a statement of about 0.5 s runs in its read
// transaction. It sends the transaction's next statement as soon as it has the answer. The control begins that statement 2 s later,
// so that the edge holds the request back, and not its answer.
import { createClient } from "@libsql/client";
import { CONTROL, repro, sleep, up } from "./lib/cluster.mjs";
import net from "node:net";
await repro(async () => {
  const c = up(["--sites", 1]);
  const org = await c.account("acme");
  await org.create("app");
  await org.sql("app", "CREATE TABLE t (a)");
  let isSlow = false;
  const proxy = net
    .createServer((from) => {
      const to = net.connect(new URL(c.edges[0].url).port, "127.0.0.1");
      for (const s of [from, to]) s.on("error", () => {});
      from.pipe(to);
      to.on("data", (bytes) => {
        from.write(bytes);
        if (isSlow) {
          to.pause();
          setTimeout(() => to.resume(), bytes.length / 1000);
        }
      });
    })
    .listen(0, "127.0.0.1");
  await new Promise((done) => proxy.once("listening", done));
  const client = createClient({
    url: `ws://127.0.0.1:${proxy.address().port}/db/acme/app/`,
    authToken: org.jwt,
  });
  const large =
    "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 16) SELECT printf('%.*c', 1000000, 'x') FROM n";
  for (let i = 0; i < 3; i++) await client.execute(large);
  isSlow = true;
  const tx = await client.transaction("read");
  await tx.execute("SELECT * FROM t");
  const start = Date.now(),
    reading = client.execute(large);
  if (CONTROL) await sleep(2000);
  await tx.execute(
    "WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 5000000) SELECT count(*) FROM s",
  );
  const waited = Date.now() - start;
  const next = await tx.execute("SELECT * FROM t").then(
    () => "succeeded",
    (e) => `got ${e.message.slice(0, 70)}`,
  );
  await reading;
  return [
    next === "succeeded",
    `the statement's answer came after ${waited} ms; the next, sent at once, ${next}`,
  ];
});
