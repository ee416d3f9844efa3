// What an app may do with a D1 binding. Each case starts on an empty database.
import type { D1Database, D1Result } from "@cloudflare/workers-types";
import { desc, eq, relations, sql } from "drizzle-orm";
import { drizzle } from "drizzle-orm/d1";
import { migrate } from "drizzle-orm/d1/migrator";
import { blob, integer, real, sqliteTable, text } from "drizzle-orm/sqlite-core";
import { Kysely, type Generated } from "kysely";
import { D1Dialect } from "kysely-d1";
import { join } from "node:path";

/** Runs one step, and notes its value, or else the kind of its error. */
export type Note = (step: () => unknown) => Promise<void>;

const TABLE = "CREATE TABLE t (id INTEGER PRIMARY KEY, v UNIQUE)";

const brief = ({ success, results, meta }: D1Result) => ({
  success,
  results,
  changes: meta.changes,
});
const rowsOf = (db: D1Database, table = "t") => db.prepare(`SELECT * FROM ${table}`).raw();

async function values(db: D1Database, note: Note) {
  const bytes = new Uint8Array([0, 1, 128, 255, 7]);
  const bound = [
    ...[null, 1, -0.5, 2 ** 40, 1e300, NaN, Infinity, true, false, "", "é\0😀'", undefined, 1n],
    ...[
      {},
      new Date(0),
      ["a"],
      [256],
      [],
      [1, 2],
      bytes,
      bytes.subarray(1, 3),
      bytes.buffer,
      new Int8Array([-1]),
    ],
  ];
  for (const value of bound) {
    await note(() => db.prepare("SELECT ?1, typeof(?1), ?1 || ''").bind(value).raw());
  }
  await note(() => db.prepare("SELECT 9007199254740993, 1.0, 1e999, x'', ? / 2").bind(1).raw());
  await db.exec("CREATE TABLE typed (i INTEGER, t TEXT, n NUMERIC, b)");
  await db.prepare("INSERT INTO typed VALUES (?1, ?1, ?1, ?1)").bind(7).run();
  await note(() => db.prepare("SELECT *, typeof(i), typeof(b) FROM typed LIMIT ?").bind(1).raw());
}

async function results(db: D1Database, note: Note) {
  await db.exec(TABLE);
  const insert = db.prepare("INSERT INTO t (v) VALUES (?)");
  await note(async () => (await insert.bind("a").run()).meta.last_row_id);
  await note(async () => (await insert.bind("b").run()).meta.changed_db);
  await note(async () => brief(await db.prepare("UPDATE t SET v = v || '!' RETURNING v").run()));
  for (const query of [
    "SELECT * FROM t",
    "SELECT * FROM t WHERE 0",
    "SELECT NULL AS v, 1 AS a, 2 AS a",
    "SELECT 1 + 1 AS v -- two",
    "PRAGMA table_info(t)",
  ]) {
    const statement = db.prepare(query);
    await note(async () => brief(await statement.all()));
    await note(() => statement.first());
    await note(() => statement.first("v"));
    await note(() => statement.raw({ columnNames: true }));
  }
  await note(() => db.prepare("SELECT ?2, ?1, ?2").bind("a", "b").raw());
  await note(() => db.withSession("first-primary").prepare("SELECT count(*) FROM t").raw());
}

async function errors(db: D1Database, note: Note) {
  await db.exec(TABLE);
  await db.exec("CREATE TABLE child (parent NOT NULL REFERENCES t CHECK (parent > 0))");
  for (const query of [
    "INSERT INTO t (v) VALUES (1), (1)",
    "INSERT OR FAIL INTO t (v) VALUES (1), (1)",
    ...["NULL", "0", "5"].map((parent) => `INSERT INTO child VALUES (${parent})`),
    ...["SELECT * FROM missing", "SELEC 1", "SELECT 'open", "SELECT ?", "", "-- nothing", "VACUUM"],
    ...["BEGIN", "/* a */ commit", "END", "ROLLBACK", "SAVEPOINT a", "RELEASE a"],
    "INSERT INTO t (v) VALUES (1); COMMIT; SELEC 1",
  ]) {
    await note(() => db.prepare(query).raw());
  }
  await note(() => db.prepare("SELECT ?").bind(1, 2).raw());
  await note(() => rowsOf(db));
}

async function batches(db: D1Database, note: Note) {
  await db.exec(TABLE);
  await db.exec("CREATE TABLE child (parent REFERENCES t ON DELETE CASCADE)");
  const batch = async (...queries: string[]) =>
    (await db.batch(queries.map((query) => db.prepare(query)))).map(brief);
  const add = (v: number) => `INSERT INTO t (v) VALUES (${v})`;
  await note(() =>
    batch("SELECT count(*) FROM t", add(1), "SELECT last_insert_rowid(), changes()"),
  );
  await note(() => batch(add(2), add(1), add(3)));
  await note(() => batch());
  await note(() => batch("PRAGMA defer_foreign_keys = on", "INSERT INTO child VALUES (2)", add(4)));
  // Local D1 gives this error no prefix.
  const orphan = batch("PRAGMA defer_foreign_keys = on", add(5), "INSERT INTO child VALUES (9)");
  await note(() => orphan.catch((error: unknown) => String(error).includes("FOREIGN KEY")));
  await note(() => batch("WITH n AS (SELECT 2) DELETE FROM t WHERE id IN n RETURNING v"));
  await note(() => rowsOf(db));
  await note(() => rowsOf(db, "child"));
}

async function scripts(db: D1Database, note: Note) {
  await note(async () => (await db.exec(`${TABLE}\n\nCREATE TABLE log (v); SELECT 1;\r\n`)).count);
  const script = `-- a comment; with 'quotes
    CREATE TRIGGER logged AFTER INSERT ON t BEGIN
      INSERT INTO log VALUES (CASE WHEN new.v = ';' THEN 'end;' END); /* ; END; */
      INSERT INTO log VALUES ('it''s');
    END;;
    INSERT INTO t (v) VALUES (';');
    SELECT v AS "a;b", ? AS [c;d] FROM log;`;
  await note(async () => brief(await db.prepare(script).bind("e").all()));
  await note(() => db.prepare("INSERT INTO t (v) VALUES (?); SELECT 1").bind(1).raw());
  await note(() => db.prepare("DELETE FROM log; SELECT * FROM missing").raw());
  await note(() => db.exec("DELETE FROM log\nSELECT * FROM missing"));
  await note(() => db.exec("DELETE FROM log\nWHERE 0"));
  await note(() => rowsOf(db, "log"));
}

const users = sqliteTable("users", {
  id: integer().primaryKey(),
  name: text().notNull().unique(),
  admin: integer({ mode: "boolean" }),
  joined: integer({ mode: "timestamp_ms" }),
  settings: text({ mode: "json" }),
  avatar: blob({ mode: "buffer" }),
  score: real(),
});
const notes = sqliteTable("notes", { id: integer().primaryKey(), user: integer(), body: text() });
const schema = {
  users,
  notes,
  ofUsers: relations(users, ({ many }) => ({ notes: many(notes) })),
  ofNotes: relations(notes, ({ one }) => ({
    author: one(users, { fields: [notes.user], references: [users.id] }),
  })),
};

async function withDrizzle(binding: D1Database, note: Note) {
  const db = drizzle(binding, { schema });
  const migrationsFolder = join(import.meta.dirname, "../../src/d1/migrations");
  await migrate(db, { migrationsFolder });
  await migrate(db, { migrationsFolder });
  const ada = { admin: true, joined: new Date(1e12), settings: { a: [1] }, score: 0.25 };
  const rows = [
    { name: "Ada", ...ada, avatar: new Uint8Array([1, 255]) as Buffer },
    { name: "Bo" },
  ];
  await note(() => db.insert(users).values(rows).returning());
  await note(() => db.insert(users).values({ name: "Bo" }));
  await note(async () =>
    brief((await db.insert(notes).values({ user: 1, body: "first" })) as D1Result),
  );
  await note(() => db.select().from(users).leftJoin(notes, eq(notes.user, users.id)));
  await note(() => db.query.users.findMany({ with: { notes: true }, columns: { avatar: false } }));
  await note(() => db.select().from(users).orderBy(desc(users.id)).limit(1).offset(1).get());
  const byName = db.query.users.findFirst({ where: eq(users.name, sql.placeholder("name")) });
  await note(() => byName.prepare().execute({ name: "Bo" }));
  await note(() =>
    db.batch([db.update(users).set({ score: 2 }).returning(), db.query.notes.findFirst()]),
  );
  await note(() => db.batch([db.delete(notes), db.update(users).set({ name: "same" })]));
  await note(() => db.transaction((transaction) => transaction.delete(notes)));
  await note(() => db.$count(notes));
}

async function withKysely(database: D1Database, note: Note) {
  const db = new Kysely<{ tasks: { id: Generated<number>; title: string } }>({
    dialect: new D1Dialect({ database }),
  });
  await db.schema
    .createTable("tasks")
    .addColumn("id", "integer", (column) => column.primaryKey())
    .addColumn("title", "text", (column) => column.unique())
    .execute();
  const insert = (title: string) => db.insertInto("tasks").values({ title });
  await note(() => insert("a").execute());
  await note(() => insert("b").returningAll().execute());
  await note(() => insert("a").execute());
  await note(() => db.updateTable("tasks").set("title", "c").where("id", "=", 2).execute());
  await note(() => db.deleteFrom("tasks").where("id", "=", 9).execute());
  await note(() => db.transaction().execute((it) => it.deleteFrom("tasks").execute()));
  await note(() => db.selectFrom("tasks").selectAll().orderBy("title", "desc").limit(5).execute());
}

export const CASES = { values, results, errors, batches, scripts, withDrizzle, withKysely };

/** D1's prefix and SQLite's own words are what apps look for in a message. */
function kindOf(error: unknown): string[] {
  const { message, cause } = error as Error;
  const text = cause instanceof Error && !message.startsWith("D1_") ? cause.message : message;
  const kinds =
    /D1_[A-Z_]+|(?:UNIQUE|NOT NULL|CHECK|FOREIGN KEY) constraint failed|no such table: \w+|syntax error/g;
  return [...new Set(text.match(kinds))];
}

/** One line for each step of a case. */
export async function answersOf(run: (typeof CASES)["values"], db: D1Database): Promise<string[]> {
  const lines: string[] = [];
  await run(db, async (step) => {
    try {
      const value = await step();
      lines.push(
        JSON.stringify(value, (_, it: unknown) => (typeof it === "bigint" ? `${it}n` : it)),
      );
    } catch (error) {
      lines.push(`throws ${kindOf(error).join(", ")}`);
    }
  });
  return lines;
}
