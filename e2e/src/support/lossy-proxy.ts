// It has a thread of its own, since a libSQL replica blocks the one that calls it.
import { once } from "node:events";
import { createServer, request, type IncomingMessage, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { buffer } from "node:stream/consumers";
import type { TestContext } from "node:test";
import { isMainThread, parentPort, Worker, workerData } from "node:worker_threads";

interface Orders {
  url: string;
  losses: string[];
  /** Whether it puts the edge in the `Host` header, as nginx does by default. */
  namesUpstream: boolean;
}

/** Gives a URL like `url`. For each of `losses` in turn, the first statement with that text loses its answer. */
export async function lossyProxy(
  test: TestContext,
  url: string,
  losses: string[],
  { namesUpstream = false } = {},
): Promise<string> {
  const worker = new Worker(new URL(import.meta.url), {
    workerData: { url, losses, namesUpstream },
  });
  test.after(() => worker.terminate());
  const [port] = (await once(worker, "message")) as [number];
  return `http://127.0.0.1:${port}${new URL(url).pathname}`;
}

async function forward(
  { url, losses, namesUpstream }: Orders,
  asked: IncomingMessage,
  reply: ServerResponse,
) {
  const body = await buffer(asked);
  const headers = namesUpstream ? { ...asked.headers, host: new URL(url).host } : asked.headers;
  const sent = request(url, { method: asked.method, path: asked.url, headers }).end(body);
  const [answer] = (await once(sent, "response")) as [IncomingMessage];
  const bytes = await buffer(answer);
  if (losses[0] !== undefined && body.includes(losses[0]) && !body.includes('"describe"')) {
    losses.shift();
    reply.destroy();
  } else {
    reply.writeHead(answer.statusCode ?? 502, answer.headers).end(bytes);
  }
}

if (!isMainThread) {
  const server = createServer((asked, reply) => void forward(workerData as Orders, asked, reply));
  await once(server.listen(0, "127.0.0.1"), "listening");
  parentPort?.postMessage((server.address() as AddressInfo).port);
}
