// The SQL box's writes whose outcome nobody has seen. They last as long as the tab.

export interface Write {
  sql: string;
  /** However often a write is sent under its key, it is applied once. */
  key: string;
  time: number;
}

/** The fleet keeps a key for a day. */
const KEY_LIFE_MS = 23 * 3_600_000;

export function doubtsOf(databaseId: string) {
  const item = `flotilla-writes-${databaseId}`;
  const all = () => JSON.parse(sessionStorage.getItem(item) ?? "[]") as Write[];
  const store = (writes: Write[]) => {
    sessionStorage.setItem(item, JSON.stringify(writes));
  };
  return {
    all,
    /** The one that this text would repeat. */
    find: (sql: string) =>
      all().find((it) => it.sql.trim() === sql.trim() && Date.now() - it.time < KEY_LIFE_MS),
    add(sql: string) {
      // randomUUID() is only for pages that came over TLS.
      const key = crypto.getRandomValues(new Uint32Array(4)).join("-");
      const write = { sql, key, time: Date.now() };
      store([...all(), write]);
      return write;
    },
    remove({ key }: Write) {
      store(all().filter((it) => it.key !== key));
    },
  };
}
