// The SQL box's writes whose outcome nobody has seen. They last as long as the tab.
//
// A tab's storage belongs to one edge, so a link to another edge carries these writes. It leaves
// their SQL out, because the browser's history would keep it.

export interface Write {
  database: string;
  /** Absent once the write has come by a link, or its user has signed out. */
  sql?: string;
  /** Recognises the statement when it is typed again. */
  digest: number;
  /** However often a write is sent under its key, it is applied once. */
  key: string;
  time: number;
}

/** The fleet keeps a key for a day. */
const KEY_LIFE_MS = 23 * 3_600_000;

const ITEM = "flotilla-writes";
const PARAMETER = "unresolved";

export function doubtsOf(database: string) {
  const all = () => load().filter((it) => it.database === database);
  return {
    all,
    /** The one that this text would repeat. */
    find: (sql: string) =>
      all().find((it) => it.digest === digestOf(sql) && Date.now() - it.time < KEY_LIFE_MS),
    add(sql: string) {
      // randomUUID() is only for pages that came over TLS.
      const key = crypto.getRandomValues(new Uint32Array(4)).join("-");
      const write = { database, sql, digest: digestOf(sql), key, time: Date.now() };
      store([...load(), write]);
      return write;
    },
    remove({ key }: Write) {
      store(load().filter((it) => it.key !== key));
    },
  };
}

/** This page's address at another edge, from the `#` on. */
export function addressWithDoubts() {
  const [page, parameters] = addressParts();
  for (const { database, digest, key, time } of load()) {
    parameters.append(PARAMETER, [database, digest, key, time].join("_"));
  }
  return addressOf(page, parameters);
}

/** Takes over the writes that the page's address carries, and removes them from it. */
export function adoptDoubts() {
  const [page, parameters] = addressParts();
  for (const carried of parameters.getAll(PARAMETER)) {
    const [database = "", digest, key = "", time] = carried.split("_");
    if (!load().some((it) => it.key === key)) {
      store([...load(), { database, digest: Number(digest), key, time: Number(time) }]);
    }
    parameters.delete(PARAMETER);
    history.replaceState(null, "", location.pathname + addressOf(page, parameters));
  }
}

export function forgetSqlOfDoubts() {
  store(load().map(({ database, digest, key, time }) => ({ database, digest, key, time })));
}

function load() {
  return JSON.parse(sessionStorage.getItem(ITEM) ?? "[]") as Write[];
}

function store(writes: Write[]) {
  sessionStorage.setItem(ITEM, JSON.stringify(writes));
}

function addressParts(): [string, URLSearchParams] {
  const [page = "", query] = location.hash.slice(1).split("?");
  return [page, new URLSearchParams(query)];
}

function addressOf(page: string, parameters: URLSearchParams) {
  return parameters.size > 0 ? `#${page}?${parameters.toString()}` : page && `#${page}`;
}

/** A collision does no harm: the fleet refuses a key that was used for another statement. */
function digestOf(sql: string) {
  return new TextEncoder().encode(sql.trim()).reduce((sum, byte) => (sum * 65_599 + byte) >>> 0, 0);
}
