// A listener's request, on a connection of its own.

import net from "node:net";

export const outcome = (r) => (r.rows ? "ok" : `${r.status} ${r.error?.code ?? "no answer"}`);

/** A GET on a connection of its own. It gives {status, socket} at the first bytes, and reads no further until resumed. */
export function get(url, token, headers = "") {
  const { port, pathname, search } = new URL(url);
  return new Promise((done) => {
    const socket = net.connect(port, "127.0.0.1", () =>
      socket.write(
        `GET ${pathname}${search} HTTP/1.1\r\nhost: 127.0.0.1\r\nauthorization: Bearer ${token}\r\n${headers}\r\n`,
      ),
    );
    socket.once("data", (bytes) => {
      socket.pause();
      done({
        status: Number(bytes.toString("latin1", 9, 12)),
        socket,
        first: bytes.toString("latin1", 0, 600),
      });
    });
    socket.on("error", () => {}).on("close", () => done({ status: 0, socket }));
  });
}
