import { eq } from "drizzle-orm";
import { drizzle } from "drizzle-orm/libsql";
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { randomUUID } from "node:crypto";
import { join } from "node:path";
import { describe, it } from "node:test";
import { promisify } from "node:util";
import { cluster } from "../api/cluster.js";
import { authors, posts } from "./blog.js";

const E2E = join(import.meta.dirname, "../..");

async function drizzleKit(command: string, env: Record<string, string>): Promise<void> {
  const args = [command, "--config=src/orms/drizzle.config.ts"];
  const options = { cwd: E2E, env: { ...process.env, ...env }, timeout: 120_000 };
  await promisify(execFile)(join(E2E, "node_modules/.bin/drizzle-kit"), args, options);
}

const WORKFLOWS = { push: ["push"], migrate: ["generate", "migrate"] };

describe("Drizzle", () => {
  for (const [workflow, commands] of Object.entries(WORKFLOWS)) {
    it(`keeps the child rows when drizzle-kit ${workflow} rebuilds their parent or alters a column`, async () => {
      const database = await cluster.newDatabase();
      const env = {
        DATABASE_URL: database.url(),
        DATABASE_TOKEN: database.token,
        MIGRATIONS: `build/migrations-${randomUUID()}`,
      };
      const deploy = async (version: string) => {
        for (const command of commands) {
          await drizzleKit(command, { ...env, BLOG_VERSION: version });
        }
      };
      const db = drizzle(database.client(1));

      await deploy("1");
      await db.transaction(async (transaction) => {
        await transaction.insert(authors).values({ id: 1, name: "Ada" });
        await transaction.insert(posts).values({ author: 1, title: "Notes" });
      });

      await deploy("2");
      await assert.rejects(database.column("INSERT INTO authors VALUES (2, '')"), /CHECK/);
      const joined = db
        .select({ name: authors.name, title: posts.title })
        .from(posts)
        .innerJoin(authors, eq(posts.author, authors.id));
      assert.deepEqual(await joined, [{ name: "Ada", title: "Notes" }]);

      await deploy("3");
      await database.column("INSERT INTO posts (author) VALUES (1)");
      await database.column("INSERT INTO posts (author, title) VALUES (1, NULL)");
      const titles = await database.column("SELECT title FROM posts ORDER BY id");
      assert.deepEqual(titles, ["Notes", "Untitled", null]);

      const [, left] = await db.batch([db.delete(authors), db.select().from(posts)]);
      assert.deepEqual(left, []);
    });
  }
});
