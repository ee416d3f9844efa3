import { defineConfig } from "drizzle-kit";

export default defineConfig({
  dialect: "turso",
  schema: "src/orms/blog.ts",
  out: process.env.MIGRATIONS,
  dbCredentials: { url: process.env.DATABASE_URL ?? "", authToken: process.env.DATABASE_TOKEN },
});
