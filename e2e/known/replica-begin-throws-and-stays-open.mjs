// Expected: a libSQL replica's plain writes are kept after the start of a transaction has thrown,
// because the answer to the sync that follows its BEGIN was lost. With --control, the app rolls back.
import Database from "libsql";
import { once } from "node:events";
import { createServer, request } from "node:http";
import { buffer } from "node:stream/consumers";
import { isMainThread, parentPort, Worker, workerData } from "node:worker_threads";

if (isMainThread) {
  const { CONTROL, repro, up, work } = await import("./lib/cluster.mjs");
  await repro(async () => {
    const org = await up(["--sites", 1]).account("acme");
    await org.create("app");
    await org.must("app", "CREATE TABLE orders (n)");
    const proxy = new Worker(new URL(import.meta.url), { workerData: org.url("app") });
    const [url] = await once(proxy, "message");
    const syncUrl = org.url("app", { url });
    const db = new Database(`${work}/local.db`, { syncUrl, authToken: org.jwt });
    let start = "succeeded";
    try {
      db.transaction(() => {})();
    } catch {
      start = "threw";
      if (CONTROL && db.inTransaction) db.exec("ROLLBACK");
    }
    db.exec("INSERT INTO orders VALUES (1)");
    const [[kept]] = await org.must("app", "SELECT count(*) FROM orders");
    return [kept === "1", `the start ${start}, a write succeeded, and the server has ${kept}`];
  });
} else {
  // A replica blocks the thread that calls it. The edge gets every request, and answers it.
  let followsBegin = false;
  const server = createServer(async (asked, reply) => {
    const { method, url: path, headers } = asked;
    const body = await buffer(asked);
    const sent = request(workerData, { method, path, headers }).end(body);
    const [answer] = await once(sent, "response");
    const bytes = await buffer(answer);
    if (followsBegin) reply.destroy();
    else reply.writeHead(answer.statusCode, answer.headers).end(bytes);
    followsBegin = body.includes("BEGIN");
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  parentPort.postMessage(`http://127.0.0.1:${server.address().port}`);
}
