import assert from "node:assert/strict";

export interface Reply<T = unknown> {
  status: number;
  headers: Headers;
  body: T;
}

export interface Call {
  method?: string;
  token?: string;
  /** Sent as JSON, unless it is a string. */
  body?: unknown;
  headers?: Record<string, string>;
}

interface ErrorBody {
  error: string;
  message: string;
  code: string;
}

/** A request that no client library would let through, or whose status and headers matter. */
export async function call<T = unknown>(url: string, request: Call = {}): Promise<Reply<T>> {
  const { token, body, method = body === undefined ? "GET" : "POST" } = request;
  const response = await fetch(url, {
    method,
    headers: {
      ...(token === undefined ? {} : { authorization: `Bearer ${token}` }),
      ...request.headers,
    },
    body: typeof body === "string" ? body : JSON.stringify(body),
    signal: AbortSignal.timeout(60_000),
  });
  return { status: response.status, headers: response.headers, body: (await response.json()) as T };
}

/** The body of a reply that must be a success. */
export function ok<T>(reply: Reply<T>): T {
  assert.ok(reply.status < 300, `${reply.status} ${JSON.stringify(reply.body)}`);
  return reply.body;
}

/** Asserts the status, and all that the API promises of every error. */
export function assertError(reply: Reply, status: number | number[], message = /./): void {
  const text = `${reply.status} ${JSON.stringify(reply.body)}`;
  assert.ok([status].flat().includes(reply.status), `expected ${String(status)}, got ${text}`);
  const body = reply.body as ErrorBody;
  assert.equal(body.error, body.message);
  assert.match(body.message, message);
  assert.match(body.code, /^[A-Z_]+$/);
  if (reply.status === 429 || reply.status === 503) {
    assert.match(reply.headers.get("retry-after") ?? "", /^\d+$/);
  }
}
