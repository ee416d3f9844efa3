import { sql } from "drizzle-orm";
import { check, integer, sqliteTable, text } from "drizzle-orm/sqlite-core";

/** Drizzle's schema. Its second version adds a check, which SQLite can do only by a rebuild. */
const checked = process.env.BLOG_VERSION === "2";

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
  title: text().notNull(),
});
