// Makes very many calls of the D1 binding.

import { Agent, request } from "node:http";

const agent = new Agent({ keepAlive: true });
const quickFetch = (url, { method, headers, body }) =>
  new Promise((done, fail) => {
    request(url, { method, headers: Object.fromEntries(new Headers(headers)), agent }, (answer) => {
      const parts = [],
        text = async () => Buffer.concat(parts).toString(),
        get = (name) => answer.headers[name.toLowerCase()] ?? null;
      answer
        .on("data", (part) => parts.push(part))
        .on("error", fail)
        .on("end", () =>
          done({
            status: answer.statusCode,
            ok: answer.statusCode === 200,
            headers: { get },
            text,
            json: () => text().then(JSON.parse),
          }),
        );
    })
      .on("error", fail)
      .end(body);
  });

/** Makes a call of the binding `count` times, or until it throws. Node's own fetch would take most of the time, so a plainer one stands in. */
export async function repeat(count, call) {
  const ownFetch = globalThis.fetch,
    end = Date.now() + 210_000;
  let sent = 0,
    done = 0,
    refusal = null;
  globalThis.fetch = quickFetch;
  await Promise.all(
    Array.from({ length: 64 }, async () => {
      while (!refusal && sent++ < count && Date.now() < end)
        await call().then(
          () => done++,
          (e) => {
            refusal = e.message;
          },
        );
    }),
  );
  globalThis.fetch = ownFetch;
  if (!refusal && done < count) throw new Error(`only ${done} calls were made in time`);
  return { done, refusal };
}
