import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import type { Database } from "../support/account.js";
import { Cluster } from "../support/cluster.js";
import { call, ok, type Reply } from "../support/http.js";
import { ISSUER, ProviderKey } from "../support/provider.js";

export interface Rows {
  columns: string[];
  rows: unknown[][];
  rows_affected: number;
}

/** The only place that this cluster fetches keys from. A test adds its own paths. */
export const keyServer = createServer().listen(0, "127.0.0.1").unref();
await once(keyServer, "listening");
export const KEY_ORIGIN = `http://127.0.0.1:${(keyServer.address() as AddressInfo).port}`;

export const cluster = await Cluster.start("end-users");
await cluster.down();
const fleetFile = join(cluster.dir, "fleet.json");
const fleet = JSON.parse(await readFile(fleetFile, "utf8")) as object;
await writeFile(fleetFile, JSON.stringify({ ...fleet, jwks_origins: [KEY_ORIGIN] }));
await cluster.up();

export const providerKey = new ProviderKey();

export const OPERATIONS =
  "CREATE TABLE libsql_operations (name TEXT PRIMARY KEY, who TEXT NOT NULL, steps TEXT NOT NULL);";

/** The statement that stores an operation. */
export function stored(name: string, who: string, ...steps: (string | object)[]): string {
  const text = JSON.stringify(steps).replaceAll("'", "''");
  return `REPLACE INTO libsql_operations VALUES ('${name}', '${who}', '${text}');`;
}

export function tryMint({ account, name }: Database, body: object, query = "") {
  return account.call<{ jwt: string }>(`/databases/${name}/auth/tokens${query}`, { body });
}

/** The database as the bearer of a new token has it. */
export async function mint(database: Database, body: object, query = ""): Promise<Database> {
  return database.withToken(ok(await tryMint(database, body, query)).jwt);
}

export function user(database: Database, sub: string, claims?: object): Promise<Database> {
  return mint(database, { user: { sub, claims } });
}

export function appKey(database: Database, signIn: object = {}, more = {}): Promise<Database> {
  const jwks = { keys: [providerKey.jwk] };
  return mint(database, { sign_in: { ...ISSUER, jwks, ...signIn }, ...more });
}

export function invoke(
  as: Database,
  name: string,
  body: unknown = {},
  { edge = 0, key = "" } = {},
): Promise<Reply<Rows>> {
  const headers: Record<string, string> = key ? { "Idempotency-Key": key } : {};
  return call<Rows>(`${as.url(edge)}call/${name}`, { token: as.token, body, headers });
}

export async function rows(...request: Parameters<typeof invoke>): Promise<unknown[][]> {
  return ok(await invoke(...request)).rows;
}

/** Gives whole numbers below a bound, the same for the same seed. */
export function dice(seed: number): (bound: number) => number {
  let state = seed;
  return (bound) => {
    state = (Math.imul(state, 1_664_525) + 1_013_904_223) >>> 0;
    return Math.floor((state / 2 ** 32) * bound);
  };
}
