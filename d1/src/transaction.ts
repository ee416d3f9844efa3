import { checkSelfContained, lastKeysPragma, mayWrite } from "./rules.js";
import { split } from "./script.js";
import type { WireValue } from "./values.js";

export interface Options {
  /** The database's URL, as `flotilla db show` prints it. */
  url: string;
  token: string;
}

/** As in D1, the arguments are for the last of the SQL's statements, which gives the rows. */
export interface Query {
  sql: string;
  args: WireValue[];
}

export interface StatementResult {
  cols: { name: string }[];
  rows: WireValue[][];
  last_insert_rowid: string | null;
  rows_read: number;
  rows_written: number;
  query_duration_ms: number;
}

interface SqlError {
  message: string;
  code: string;
}

interface BatchResult {
  step_results: (StatementResult | null)[];
  step_errors: (SqlError | null)[];
}

type Answer =
  { type: "ok"; response: { result: BatchResult } } | { type: "error"; error: SqlError };

/** Together they outlast a failover. */
const PAUSES_MS = [100, 500, 1000, 2000, 4000];

/** Runs the queries all or none, in one request. Gives the results of each one's statements. */
export async function transact(options: Options, queries: Query[]): Promise<StatementResult[][]> {
  const scripts = queries.map(({ sql, args }) => ({ statements: split(sql), args }));
  const all = scripts.flatMap((script) => script.statements);
  if (all.length === 0 || scripts.some((script) => script.statements.length === 0)) {
    throw new Error("D1_ERROR: No SQL statements detected.");
  }
  checkSelfContained(all);
  const writes = all.some(mayWrite);
  const steps = [
    { sql: writes ? "BEGIN IMMEDIATE" : "BEGIN" },
    ...scripts.flatMap(({ statements, args }) =>
      statements.map(({ text: sql }, i) => (i < statements.length - 1 ? { sql } : { sql, args })),
    ),
    { sql: "COMMIT" },
  ].map((stmt, i) => (i === 0 ? { stmt } : { stmt, condition: { type: "ok", step: i - 1 } }));

  // The transaction ignores that PRAGMA. After it, the server refuses the whole call if the setting
  // would be lost, and only the server knows whether the token has the keys off anyway.
  const keys = lastKeysPragma(all);
  const requests = [
    { type: "batch", batch: { steps } },
    ...(keys ? [{ type: "execute", stmt: { sql: keys.text } }] : []),
    { type: "close" },
  ];
  // As D1 does, it takes half of a surrogate pair for U+FFFD. The edge would refuse it.
  const body = JSON.stringify({ requests }, (_, value: unknown) =>
    typeof value === "string" ? value.toWellFormed() : value,
  );
  const results = resultsOf(await post(options, body, writes));
  let next = 1;
  return scripts.map(({ statements }) => results.slice(next, (next += statements.length)));
}

function resultsOf(answer: Answer): StatementResult[] {
  if (answer.type === "error") throw failure(answer.error);
  const { step_results, step_errors } = answer.response.result;
  const error = step_errors.find((it) => it !== null);
  if (error) throw failure(error);
  return step_results.filter((it) => it !== null);
}

function failure({ message, code }: SqlError): Error {
  const cause = new Error(`${message}: ${code}`);
  return new Error(`D1_ERROR: ${cause.message}`, { cause });
}

/** A write is repeated under one key, and so is applied once. A read is cheaper without a key. */
async function post({ url, token }: Options, body: string, writes: boolean): Promise<Answer> {
  const target = new URL(`${url.replace(/\/$/, "")}/v3/pipeline`);
  const headers = new Headers({ authorization: `Bearer ${token}` });
  if (writes) headers.set("idempotency-key", crypto.randomUUID());
  const pauses = [...PAUSES_MS];
  let doubt = "";
  for (;;) {
    const { status, text } = await fetch(target, { method: "POST", headers, body })
      .then(async (response) => ({ status: response.status, text: await response.text() }))
      .catch((cause: unknown) => ({ status: 0, text: String(cause) }));
    if (status === 200) return (JSON.parse(text) as { results: [Answer] }).results[0];
    if (writes && (status === 0 || (status >= 500 && status !== 503))) {
      doubt = " The write may have been applied.";
    }
    const pause = status === 0 || status === 429 || status >= 500 ? pauses.shift() : undefined;
    if (pause === undefined) {
      throw new Error(
        `D1_ERROR: ${status === 0 ? "no answer" : `HTTP ${status}`}: ${text}${doubt}`,
      );
    }
    await new Promise((resolve) => setTimeout(resolve, pause));
  }
}
