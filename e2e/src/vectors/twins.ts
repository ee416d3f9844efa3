import { createClient, type Client, type InValue, type Value } from "@libsql/client";
import assert from "node:assert/strict";
import { cluster } from "./cluster.js";

export const CONSTRUCTORS = {
  F32_BLOB: "vector32",
  F64_BLOB: "vector64",
  F1BIT_BLOB: "vector1bit",
  F8_BLOB: "vector8",
  F16_BLOB: "vector16",
  FB16_BLOB: "vectorb16",
} as const;

/** The first column of a statement's rows, or the words of its error. */
export async function outcome(
  client: Client,
  sql: string,
  args: InValue[] = [],
): Promise<(Value | undefined)[] | string> {
  try {
    return (await client.execute(sql, args)).rows.map((row) => row[0]);
  } catch (error) {
    assert.ok(error instanceof Error);
    return error.message.replace(/^(SQLITE_ERROR: )+/, "");
  }
}

/** A database of ours and one of libSQL's, which are sent the same statements. */
export class Twins {
  readonly theirs = createClient({ url: ":memory:" });

  private constructor(readonly ours: Client) {}

  static async create(): Promise<Twins> {
    return new Twins((await cluster.newDatabase()).client());
  }

  both(sql: string, args: InValue[] = []) {
    return Promise.all([outcome(this.ours, sql, args), outcome(this.theirs, sql, args)]);
  }

  async agree(sql: string, args: InValue[] = []) {
    const [ours, theirs] = await this.both(sql, args);
    const [a, b] = [JSON.stringify(ours), JSON.stringify(theirs)];
    if (a !== b) {
      const first = a.split("").findIndex((sign, at) => sign !== b[at]);
      const near = (text: string) => text.slice(Math.max(0, first - 80), first + 80);
      assert.fail(
        `${sql} ${JSON.stringify(args).slice(0, 80)}\nours:   ${near(a)}\ntheirs: ${near(b)}`,
      );
    }
    return ours;
  }

  async succeed(sql: string, args: InValue[] = []) {
    const values = await this.agree(sql, args);
    assert.ok(Array.isArray(values), `${sql}: ${JSON.stringify(values)}`);
    return values;
  }

  async fail(sql: string, args: InValue[] = []): Promise<void> {
    assert.equal(typeof (await this.agree(sql, args)), "string", sql);
  }
}
