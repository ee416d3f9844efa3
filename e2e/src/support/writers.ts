import assert from "node:assert/strict";
import type { Database } from "./account.js";
import { eventually, sleep, times } from "./wait.js";

export const LOG_TABLE = "CREATE TABLE log (id INTEGER PRIMARY KEY)";

/** Inserts numbered rows through every edge at once, and remembers which were acknowledged. */
export class Writers {
  private readonly acknowledged: number[] = [];
  private readonly done: Promise<unknown>;
  private next = 0;
  private stopping = false;

  constructor(private readonly database: Database) {
    this.done = times(2 * database.account.cluster.edges.length, (edge) => this.write(edge));
  }

  private async write(edge: number): Promise<void> {
    while (!this.stopping) {
      const id = ++this.next;
      try {
        await this.database.client(edge).execute({ sql: "INSERT INTO log VALUES (?)", args: [id] });
        this.acknowledged.push(id);
      } catch {
        await sleep(50);
      }
    }
  }

  /** Waits until this many more writes, sent from now on, have been acknowledged. */
  async progress(writes = 30): Promise<void> {
    const sent = this.next;
    await eventually(() => {
      assert.ok(this.acknowledged.filter((id) => id > sent).length >= writes, "writes are stuck");
      return Promise.resolve();
    });
  }

  async stop(): Promise<void> {
    this.stopping = true;
    await this.done;
  }

  /** Asserts that the first answer from this edge has every acknowledged row. Gives its size. */
  async assertNoneLost(edge: number): Promise<number> {
    const expected = [...this.acknowledged];
    const rows = new Set(await eventually(() => this.database.column("SELECT id FROM log", edge)));
    assert.deepEqual(
      expected.filter((id) => !rows.has(id)),
      [],
    );
    return rows.size;
  }
}
