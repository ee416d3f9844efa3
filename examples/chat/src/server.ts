import { createClient } from "@libsql/client";
import { createHash } from "node:crypto";
import { readFile } from "node:fs/promises";
import { createServer, type IncomingMessage } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";

const { FLOTILLA_URL = "", FLOTILLA_ORG = "", FLOTILLA_TOKEN = "", PORT = "3000" } = process.env;
const DIMENSIONS = 256;
const url = `${FLOTILLA_URL}/db/${FLOTILLA_ORG}/chat/`;

async function mint(expiration: string, rules: object): Promise<string> {
  const response = await fetch(
    `${FLOTILLA_URL}/v1/organizations/${FLOTILLA_ORG}/databases/chat/auth/tokens?expiration=${expiration}`,
    {
      method: "POST",
      headers: { authorization: `Bearer ${FLOTILLA_TOKEN}` },
      body: JSON.stringify(rules),
    },
  );
  if (!response.ok) throw new Error(await response.text());
  return ((await response.json()) as { jwt: string }).jwt;
}

const db = createClient({ url, authToken: await mint("never", {}) });
await db.executeMultiple(`
  CREATE TABLE IF NOT EXISTS messages (id INTEGER PRIMARY KEY, author TEXT, body TEXT);
  CREATE TABLE IF NOT EXISTS memories (body TEXT, embedding F32_BLOB(${DIMENSIONS}));
  CREATE INDEX IF NOT EXISTS nearest ON memories (libsql_vector_idx(embedding))`);

/** It only counts words, so that the example needs no model. Call a real one here. */
function embed(body: string): string {
  const counts = Array<number>(DIMENSIONS).fill(0);
  for (const word of body
    .toLowerCase()
    .split(/\P{L}+/u)
    .filter(Boolean)) {
    const slot = createHash("sha256").update(word).digest().readUInt32BE() % DIMENSIONS;
    counts[slot] = (counts[slot] ?? 0) + 1;
  }
  return JSON.stringify(counts);
}

/** Stores a message, and answers it with the most similar earlier one. */
async function say(body: string): Promise<void> {
  const embedding = embed(body);
  const recall = `INSERT INTO messages (author, body)
    SELECT 'bot', 'You once said: ' || body
    FROM vector_top_k('nearest', vector32(?), 1) AS found JOIN memories ON memories.rowid = found.id`;
  await db.batch(
    [
      { sql: "INSERT INTO messages (author, body) VALUES ('you', ?)", args: [body] },
      { sql: recall, args: [embedding] },
      { sql: "INSERT INTO memories VALUES (?, vector32(?))", args: [body, embedding] },
    ],
    "write",
  );
}

async function answer(request: IncomingMessage): Promise<[type: string, body: string]> {
  switch (`${String(request.method)} ${String(request.url)}`) {
    case "POST /session": {
      // The browser may read the messages, and nothing else.
      const rules = { fine_grained_permissions: [{ t: ["messages"], a: ["data_read"] }] };
      return ["application/json", JSON.stringify({ url, token: await mint("1d", rules) })];
    }
    case "POST /messages":
      await say(await text(request));
      return ["text/plain", ""];
    default:
      return ["text/html", await readFile(new URL("../src/index.html", import.meta.url), "utf8")];
  }
}

const server = createServer((request, response) => {
  answer(request).then(
    ([type, body]) => response.setHeader("content-type", type).end(body),
    (error: unknown) =>
      response.writeHead(500, { "content-type": "text/plain" }).end(String(error)),
  );
}).listen(Number(PORT), "127.0.0.1", () => {
  console.log(`Listening on http://127.0.0.1:${(server.address() as AddressInfo).port}`);
});
