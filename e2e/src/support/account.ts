import { createClient, type Client, type InArgs, type Value } from "@libsql/client";
import { createClient as createApiClient } from "@tursodatabase/api";
import assert from "node:assert/strict";
import type { Cluster } from "./cluster.js";
import { Stream } from "./hrana.js";
import { call, ok, type Call, type Reply } from "./http.js";
import { eventually, USAGE_LAG_MS } from "./wait.js";

export interface Usage {
  writes: number;
  rows_written: number;
  rows_read: number;
  requests: number;
  cpu_ms: number;
  egress_bytes: number;
  storage_bytes: number;
  history_bytes: number;
  databases: number;
}

export interface Created {
  database: { DbId: string; Hostname: string; Name: string; Url: string };
  jwt?: string;
}

/** An account, as its backend would use it. */
export class Account {
  constructor(
    readonly cluster: Cluster,
    readonly slug: string,
    readonly token: string,
  ) {}

  api(edge = 0): ReturnType<typeof createApiClient> {
    const baseUrl = `${this.cluster.edge(edge)}/v1/`;
    return createApiClient({ org: this.slug, token: this.token, baseUrl });
  }

  call<T>(path: string, request: Call = {}, edge = 0): Promise<Reply<T>> {
    const url = `${this.cluster.edge(edge)}/v1/organizations/${this.slug}${path}`;
    return call<T>(url, { token: this.token, ...request });
  }

  /** Creates a database and mints its token with Turso's client, then runs `script` in it. */
  async create(name: string, script = "", edge = 0): Promise<Database> {
    const { databases } = this.api(edge);
    const { id } = await databases.create(name, { group: "default" });
    const database = new Database(this, name, id, (await databases.createToken(name)).jwt);
    if (script !== "") {
      await database.client(edge).executeMultiple(script);
    }
    return database;
  }

  tryCreate(name: string, key?: string, edge = 0): Promise<Reply<Created>> {
    const body = { name, group: "default", token: true };
    return this.call("/databases", { body, headers: idempotency(key) }, edge);
  }

  tryDelete(name: string, key?: string, edge = 0): Promise<Reply> {
    return this.call(`/databases/${name}`, { method: "DELETE", headers: idempotency(key) }, edge);
  }

  async groupToken(edge = 0): Promise<string> {
    return (await this.api(edge).groups.createToken("default")).jwt;
  }

  async names(edge = 0): Promise<string[]> {
    return (await this.api(edge).databases.list()).map((database) => database.name).sort();
  }

  async usage(edge = 0): Promise<Usage> {
    return ok(await this.call<{ organization: { usage: Usage } }>("/usage", {}, edge)).organization
      .usage;
  }

  /** Waits, no longer than is promised, until these counters have these values. */
  assertUsage(expected: Partial<Usage>, edge = 0): Promise<Usage> {
    return eventually(async () => {
      const usage = await this.usage(edge);
      assert.deepEqual(usage, { ...usage, ...expected });
      return usage;
    }, USAGE_LAG_MS);
  }
}

function idempotency(key?: string): Record<string, string> {
  return key === undefined ? {} : { "Idempotency-Key": key };
}

/** A database and a token for it, as an app would hold them. */
export class Database {
  constructor(
    readonly account: Account,
    readonly name: string,
    readonly id: string,
    readonly token: string,
  ) {}

  withToken(token: string): Database {
    return new Database(this.account, this.name, this.id, token);
  }

  url(edge = 0): string {
    return `${this.account.cluster.edge(edge)}/db/${this.account.slug}/${this.name}/`;
  }

  client(edge = 0): Client {
    return createClient({ url: this.url(edge), authToken: this.token });
  }

  stream(edge = 0): Stream {
    return new Stream(this.url(edge), this.token);
  }

  async historyFrom(): Promise<string> {
    const path = `/databases/${this.name}`;
    return ok(await this.account.call<{ database: { history_from: string } }>(path)).database
      .history_from;
  }

  /** The first column of each row, through `@libsql/client`. */
  async column(sql: string, edge = 0, args: InArgs = []): Promise<(Value | undefined)[]> {
    return (await this.client(edge).execute({ sql, args })).rows.map((row) => row[0]);
  }

  /** The HTTP reply to one statement on a stream of its own. */
  probe(edge = 0, sql = "SELECT 1"): Promise<Reply> {
    return this.stream(edge).post([{ type: "execute", stmt: { sql } }, { type: "close" }]);
  }
}
