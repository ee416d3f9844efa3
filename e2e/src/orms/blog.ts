import { sql } from "drizzle-orm";
import { check, integer, sqliteTable, text } from "drizzle-orm/sqlite-core";

/**
 * Drizzle's schema. Its second version adds a check, which SQLite can do only by a rebuild. The
 * third changes a column, for which drizzle-kit sends libSQL's ALTER COLUMN.
 */
const version = Number(process.env.BLOG_VERSION ?? 1);
const checked = version >= 2;

export const authors = sqliteTable(
  "authors",
  { id: integer().primaryKey(), name: text().notNull() },
  () => (checked ? [check("named", sql`name <> ''`)] : []),
);

export const posts = sqliteTable("posts", {
  id: integer().primaryKey(),
  author: integer()
    .notNull()
    .references(() => authors.id, { onDelete: "cascade" }),
  title: version >= 3 ? text().default("Untitled") : text().notNull(),
});
