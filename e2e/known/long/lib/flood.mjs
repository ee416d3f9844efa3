// Floods that run in a thread of their own, so that they delay no measurement. Each ends after 200 s at the latest.
import { connect } from "node:net";
import { Worker, isMainThread, parentPort, workerData } from "node:worker_threads";
import { frame } from "./frames.mjs";

/**
 * `sockets` connections send `sql` again as soon as it is answered or refused. With `perSocket` they are WebSockets, and each sends
 * that many queries at once, as the libSQL client does for a `Promise.all`. `seen()` gives the outcomes since it was last called.
 */
export function flood(url, jwt, sql, sockets, perSocket = 0) {
  const worker = new Worker(new URL(import.meta.url), {
    workerData: { url, jwt, sql, sockets, perSocket },
  });
  const seen = () =>
    new Promise((done) => {
      worker.once("message", done);
      worker.postMessage(0);
    });
  return { seen, stop: () => worker.terminate() };
}

if (!isMainThread) {
  const { url, jwt, sql, sockets, perSocket } = workerData,
    { port, pathname } = new URL(url);
  let seen = {};
  const note = (what) => {
    seen[what] = (seen[what] ?? 0) + 1;
  };
  parentPort.on("message", () => {
    parentPort.postMessage(seen);
    seen = {};
  });
  setTimeout(() => process.exit(), 200000);

  const body = JSON.stringify({
    requests: [{ type: "execute", stmt: { sql } }, { type: "close" }],
  });
  const post = Buffer.from(
    `POST ${pathname}v3/pipeline HTTP/1.1\r\nhost: 127.0.0.1\r\nauthorization: Bearer ${jwt}\r\ncontent-length: ${body.length}\r\n\r\n${body}`,
  );
  const buffer = Buffer.alloc(65536);
  const http = () => {
    const callback = () => {
      if (buffer.latin1Slice(0, 5) === "HTTP/") {
        note(buffer.latin1Slice(9, 12));
        socket.write(post);
      }
    };
    const socket = connect({ port, host: "127.0.0.1", onread: { buffer, callback } }, () =>
      socket.write(post),
    );
    return socket;
  };

  const queries = Buffer.concat(
    Array.from({ length: perSocket }, (_, id) =>
      [
        { type: "open_stream", stream_id: id },
        { type: "execute", stream_id: id, stmt: { sql } },
        { type: "close_stream", stream_id: id },
      ].map((request, i) => frame({ type: "request", request_id: 3 * id + i, request })),
    ).flat(),
  );
  const webSocket = () => {
    let answers = null,
      rest = Buffer.alloc(0);
    const socket = connect(port, "127.0.0.1", () =>
      socket.write(
        `GET ${pathname} HTTP/1.1\r\nhost: 127.0.0.1\r\nconnection: upgrade\r\nupgrade: websocket\r\n` +
          "sec-websocket-version: 13\r\nsec-websocket-key: AAAAAAAAAAAAAAAAAAAAAA==\r\nsec-websocket-protocol: hrana3\r\n\r\n",
      ),
    );
    return socket.on("data", (bytes) => {
      if (answers === null) {
        answers = -1;
        return socket.write(Buffer.concat([frame({ type: "hello", jwt }), queries]));
      }
      let at = 0;
      for (rest = rest.length ? Buffer.concat([rest, bytes]) : bytes; at + 4 <= rest.length;) {
        const head = rest[at + 1] === 126 ? 4 : 2,
          end = at + head + (head === 4 ? rest.readUInt16BE(at + 2) : rest[at + 1]);
        if (end > rest.length) break;
        if ((rest[at] & 15) === 1) {
          const text = rest.latin1Slice(at + head, end);
          answers++;
          if (text.includes("_error")) note(/"code":"(\w+)"/.exec(text)?.[1]);
          else if (text.includes('"execute"')) note("ok");
        }
        at = end;
      }
      rest = rest.subarray(at);
      if (answers === 3 * perSocket) {
        answers = 0;
        socket.write(queries);
      }
    });
  };
  for (let i = 0; i < sockets; i++) {
    (perSocket ? webSocket() : http()).on("error", () => {}).on("close", () => note("closed"));
    if (i % 200 === 199) await new Promise((done) => setTimeout(done, 50));
  }
}
