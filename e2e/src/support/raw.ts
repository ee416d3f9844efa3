import { once } from "node:events";
import { connect, type Socket } from "node:net";
import type { Database } from "./account.js";

/** A connection to an edge on which a test writes whatever bytes it likes, at its own pace. */
export class Raw {
  /** All that the edge sent, once it has closed the connection. */
  readonly ended: Promise<string>;

  private constructor(readonly socket: Socket) {
    let received = "";
    socket.setEncoding("latin1").on("data", (text: string) => (received += text));
    socket.on("error", () => undefined); // A reset is one way in which it ends.
    this.ended = new Promise((resolve) =>
      socket.on("close", () => {
        resolve(received);
      }),
    );
  }

  static async open(url: string): Promise<Raw> {
    const { hostname, port } = new URL(url);
    const raw = new Raw(connect(Number(port), hostname));
    await once(raw.socket, "connect");
    return raw;
  }

  /** Sends the head of a pipeline whose body is to have `length` bytes. */
  static async pipeline(database: Database, length: number): Promise<Raw> {
    const raw = await Raw.open(database.url());
    await raw.head(`POST ${new URL(database.url()).pathname}v3/pipeline`, [
      `Authorization: Bearer ${database.token}`,
      `Content-Length: ${length}`,
    ]);
    return raw;
  }

  /** Opens a WebSocket, and says hello. */
  static async webSocket(database: Database, edge?: number): Promise<Raw> {
    const raw = await Raw.open(database.url(edge));
    const accepted = once(raw.socket, "data");
    await raw.head(`GET ${new URL(database.url()).pathname}`, [
      "Connection: Upgrade",
      "Upgrade: websocket",
      "Sec-WebSocket-Version: 13",
      "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==",
    ]);
    await accepted;
    const greeted = once(raw.socket, "data");
    await raw.send(frame(JSON.stringify({ type: "hello", jwt: database.token })));
    await greeted;
    return raw;
  }

  head(line: string, headers: string[]): Promise<void> {
    return this.send([`${line} HTTP/1.1`, "Host: edge", ...headers, "", ""].join("\r\n"));
  }

  /** Waits until the bytes have left, or never will. */
  send(bytes: string | Buffer): Promise<void> {
    return new Promise((resolve) =>
      this.socket.write(bytes, () => {
        resolve();
      }),
    );
  }
}

/** A WebSocket frame that is masked with zeros. By default it is a whole text message. */
export function frame(text: string, start = 0x81): Buffer {
  const { length } = text;
  const head = Buffer.alloc(length < 126 ? 6 : length < 65_536 ? 8 : 14);
  head[0] = start;
  head[1] = 0x80 | (length < 126 ? length : length < 65_536 ? 126 : 127);
  if (length >= 126) {
    head.writeUIntBE(length, length < 65_536 ? 2 : 6, length < 65_536 ? 2 : 4);
  }
  return Buffer.concat([head, Buffer.from(text, "latin1")]);
}
