import assert from "node:assert/strict";
import { get, type IncomingMessage } from "node:http";
import type { Database } from "./account.js";
import { eventually } from "./wait.js";

export interface ServerEvent {
  event: string;
  data: string;
}

/** A stream of server-sent events, on a connection of its own. */
export class Listener {
  lastId = "";
  hasEnded = false;
  onEvent = (event: ServerEvent): unknown => this.untaken.push(event);
  readonly untaken: ServerEvent[] = [];
  private rest = "";

  private constructor(readonly response: IncomingMessage) {
    response.setEncoding("utf8").on("data", (text: string) => {
      this.parse(text);
    });
    response.on("error", () => undefined).on("close", () => (this.hasEnded = true));
  }

  /** It is ready once the stream's opening has come. */
  static open(database: Database, path = "changes", edge = 0, lastId = ""): Promise<Listener> {
    const headers = { authorization: `Bearer ${database.token}`, "last-event-id": lastId };
    return new Promise((resolve, reject) => {
      get(database.url(edge) + path, { headers, agent: false }, (response) => {
        const listener = new Listener(response);
        response.once("data", (text: string) => {
          if (response.statusCode === 200) {
            resolve(listener);
          } else {
            reject(new Error(`${String(response.statusCode)} ${text}`));
          }
        });
      }).on("error", reject);
    });
  }

  /** The next event, as its name and its data. */
  next(): Promise<string> {
    return eventually(() => {
      const first = this.untaken.shift();
      assert.ok(first, "no event has come");
      return Promise.resolve(`${first.event} ${first.data}`);
    }, 20_000);
  }

  ended(): Promise<void> {
    return eventually(() => {
      assert.ok(this.hasEnded, "the stream is still open");
      return Promise.resolve();
    }, 20_000);
  }

  close(): void {
    this.response.destroy();
  }

  private parse(text: string): void {
    const blocks = (this.rest + text).split("\n\n");
    this.rest = blocks.pop() ?? "";
    for (const block of blocks) {
      this.lastId = /^id: (.*)$/m.exec(block)?.[1] ?? this.lastId;
      const [, event, data] = /^event: (.*)\ndata: (.*)$/m.exec(block) ?? [];
      if (event !== undefined && data !== undefined) {
        this.onEvent({ event, data });
      }
    }
  }
}
