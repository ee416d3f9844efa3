import { split } from "./script.js";
import { transact, type Options, type Query, type StatementResult } from "./transaction.js";
import { decode, encode } from "./values.js";

export type { Database, Options, Session, Statement };

export interface Result<T> {
  success: true;
  results: T[];
  meta: {
    duration: number;
    /** NaN, since it would cost each query another statement. */
    size_after: number;
    rows_read: number;
    rows_written: number;
    last_row_id: number;
    changed_db: boolean;
    changes: number;
  } & Record<string, unknown>;
}

/** Gives what a Worker would have in `env.DB`. It holds no connection, and needs only `fetch`. */
export function d1(options: Options): Database {
  return new Database(options);
}

/** Every read sees every acknowledged write, so a session needs no bookmark. */
class Session {
  constructor(protected readonly options: Options) {}

  prepare(sql: string): Statement {
    return new Statement(this.options, { sql, args: [] });
  }

  async batch<T = unknown>(statements: Statement[]): Promise<Result<T>[]> {
    const queries = statements.map((statement) => statement.query);
    return (await transact(this.options, queries)).map(toResult<T>);
  }

  getBookmark(): string | null {
    return null;
  }
}

class Database extends Session {
  /** Each line is a query. */
  async exec(lines: string): Promise<{ count: number; duration: number }> {
    const queries = lines.split("\n").filter((line) => split(line).length > 0);
    try {
      const results = await transact(
        this.options,
        queries.map((sql) => ({ sql, args: [] })),
      );
      return { count: results.length, duration: sum(results.flat(), "query_duration_ms") };
    } catch (cause) {
      throw new Error((cause as Error).message.replace(/^D1_ERROR/, "D1_EXEC_ERROR"), { cause });
    }
  }

  withSession(constraintOrBookmark?: string): Session;
  withSession(): Session {
    return new Session(this.options);
  }

  dump(): Promise<ArrayBuffer> {
    return Promise.reject(new Error("D1_DUMP_ERROR: use `flotilla db export`"));
  }
}

class Statement {
  constructor(
    private readonly options: Options,
    readonly query: Query,
  ) {}

  bind(...values: unknown[]): Statement {
    return new Statement(this.options, { sql: this.query.sql, args: values.map(encode) });
  }

  async all<T = Record<string, unknown>>(): Promise<Result<T>> {
    return toResult(await this.send());
  }

  run<T = Record<string, unknown>>(): Promise<Result<T>> {
    return this.all();
  }

  first<T = Record<string, unknown>>(): Promise<T | null>;
  // eslint-disable-next-line @typescript-eslint/unified-signatures -- their defaults differ
  first<T = unknown>(column: string): Promise<T | null>;
  async first(column?: string): Promise<unknown> {
    const [row = null] = (await this.all()).results;
    if (row === null || column === undefined) return row;
    if (!Object.hasOwn(row, column)) {
      throw new Error(`D1_COLUMN_NOTFOUND: Column not found (${column})`);
    }
    return row[column];
  }

  raw<T = unknown[]>(options: { columnNames: true }): Promise<[string[], ...T[]]>;
  raw<T = unknown[]>(options?: { columnNames?: false }): Promise<T[]>;
  async raw(options?: { columnNames?: boolean }): Promise<unknown[]> {
    const { columns, rows } = tableOf(await this.send());
    return options?.columnNames ? [columns, ...rows] : rows;
  }

  private async send(): Promise<StatementResult[]> {
    return (await transact(this.options, [this.query])).flat();
  }
}

function toResult<T>(results: StatementResult[]): Result<T> {
  const { columns, rows } = tableOf(results);
  const changes = sum(results, "rows_written");
  return {
    success: true,
    results: rows.map((row) => Object.fromEntries(columns.map((name, i) => [name, row[i]])) as T),
    meta: {
      duration: sum(results, "query_duration_ms"),
      size_after: NaN,
      rows_read: sum(results, "rows_read"),
      rows_written: changes,
      last_row_id: Number(results.at(-1)?.last_insert_rowid ?? 0),
      changed_db: changes > 0,
      changes,
    },
  };
}

function tableOf(results: StatementResult[]) {
  const { cols = [], rows = [] } = results.at(-1) ?? {};
  return { columns: cols.map((column) => column.name), rows: rows.map((row) => row.map(decode)) };
}

function sum(
  results: StatementResult[],
  count: "rows_read" | "rows_written" | "query_duration_ms",
): number {
  return results.reduce((total, result) => total + result[count], 0);
}
