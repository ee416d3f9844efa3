import assert from "node:assert/strict";
import { call, ok, type Reply } from "./http.js";

export interface SqlError {
  message: string;
  code?: string;
}

export interface StmtResult {
  cols: { name: string; decltype?: string }[];
  rows: { type: string; value?: string | number }[][];
  affected_row_count: number;
  last_insert_rowid: string | null;
}

export type Result =
  | { type: "ok"; response: { type: string; result?: unknown; is_autocommit?: boolean } }
  | { type: "error"; error: SqlError };

export interface Pipeline {
  baton: string | null;
  results: Result[];
}

/** A Hrana stream driven by hand, for what client libraries hide. */
export class Stream {
  baton: string | null = null;

  constructor(
    private readonly url: string,
    private readonly token: string,
  ) {}

  /** After an HTTP error it keeps its baton, as a careless client would. */
  async post(requests: object[]): Promise<Reply<Pipeline>> {
    const body = { baton: this.baton, requests };
    const reply = await call<Pipeline>(`${this.url}v3/pipeline`, { token: this.token, body });
    if (reply.status === 200) {
      this.baton = reply.body.baton;
    }
    return reply;
  }

  async request(request: object): Promise<Result> {
    const [result] = ok(await this.post([request])).results;
    assert.ok(result);
    return result;
  }

  /** The result of a request that must succeed. */
  async result<T>(request: object): Promise<T> {
    const outcome = await this.request(request);
    assert.ok(outcome.type === "ok", JSON.stringify(outcome));
    return outcome.response.result as T;
  }

  /** Runs a statement that must succeed, and gives the first column of each row as text. */
  async run(sql: string): Promise<string[]> {
    const { rows } = await this.result<StmtResult>({ type: "execute", stmt: { sql } });
    return rows.map((row) => String(row[0]?.value));
  }

  /** The error, of SQL or of HTTP, of a statement that must fail. */
  async failure(sql: string, args: object[] = []): Promise<SqlError> {
    const reply = await this.post([{ type: "execute", stmt: { sql, args } }]);
    if (reply.status !== 200) {
      return reply.body as unknown as SqlError;
    }
    const [result] = reply.body.results;
    assert.ok(result?.type === "error", `this succeeded: ${sql.slice(0, 200)}`);
    return result.error;
  }

  async close(): Promise<void> {
    await this.result({ type: "close" });
  }
}
