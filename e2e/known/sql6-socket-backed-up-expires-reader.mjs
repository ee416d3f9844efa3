// Promise: a transaction whose statements reach the edge in time does not expire. Trigger: it has only read,
// and another stream of its WebSocket has 9 MB that the client takes 13 s to read. The control begins with IMMEDIATE.
import WebSocket from "ws";
import { CONTROL, repro, sleep, up } from "./lib/cluster.mjs";
await repro(async () => {
  const org = await up(["--sites", 1]).account("acme");
  await org.create("app");
  await org.sql("app", "CREATE TABLE t (a)");
  const ws = new WebSocket(org.url("app").replace("http", "ws"), "hrana3"),
    waiting = new Map();
  await new Promise((open) => ws.on("open", open));
  ws.on("message", (text) => {
    const m = JSON.parse(text);
    waiting.get(m.request_id)?.(m.error?.code ?? "ok");
  });
  const ask = (request) =>
    new Promise((done) => {
      waiting.set(waiting.size + 1, done);
      ws.send(JSON.stringify({ type: "request", request_id: waiting.size, request }));
    });
  const run = (stream_id, sql) => ask({ type: "execute", stream_id, stmt: { sql } });
  ws.send(JSON.stringify({ type: "hello", jwt: org.jwt }));
  for (const stream_id of [1, 2]) await ask({ type: "open_stream", stream_id });
  await run(1, CONTROL ? "BEGIN IMMEDIATE" : "BEGIN");
  await run(1, "SELECT * FROM t");
  ws.pause();
  run(
    2,
    "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 9) SELECT printf('%.*c', 1000000, 'x') FROM n",
  );
  await sleep(1500);
  const rest = Promise.all([run(1, "INSERT INTO t VALUES (1)"), run(1, "COMMIT")]);
  await sleep(11500);
  ws.resume();
  const got = await rest;
  return [
    `${got}` === "ok,ok",
    `the INSERT and COMMIT, sent 1.5 s after the transaction's last statement, got ${got}`,
  ];
});
