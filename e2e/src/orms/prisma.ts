import { PrismaLibSql } from "@prisma/adapter-libsql";
import assert from "node:assert/strict";
import { describe, it } from "node:test";
import { cluster } from "../api/cluster.js";
import { PrismaClient } from "../generated/client.js";

const SCHEMA = `
  CREATE TABLE Author (id INTEGER PRIMARY KEY AUTOINCREMENT, name TEXT UNIQUE, joined DATETIME);
  CREATE TABLE Post (id INTEGER PRIMARY KEY AUTOINCREMENT, views BIGINT,
    authorId INTEGER REFERENCES Author ON DELETE CASCADE)`;

describe("Prisma's libSQL adapter", () => {
  it("writes nested records, rolls back and cascades", async (test) => {
    const database = await cluster.newDatabase(SCHEMA);
    const adapter = new PrismaLibSql({ url: database.url(), authToken: database.token });
    const prisma = new PrismaClient({ adapter });
    test.after(() => prisma.$disconnect());
    const ada = { name: "Ada", joined: new Date("2027-01-05T09:30:00Z") };
    const post = { views: 2n ** 40n };
    await prisma.author.create({ data: { ...ada, posts: { create: post } } });

    const clash = prisma.$transaction(async (transaction) => {
      await transaction.post.deleteMany();
      await transaction.author.create({ data: ada });
    });
    // Not P2002: the adapter needs SQLite's numeric code for that, and Hrana has no place for it.
    await assert.rejects(clash, /UNIQUE constraint failed: Author.name/);
    assert.deepEqual(await prisma.author.findMany({ include: { posts: true } }), [
      { id: 1, ...ada, posts: [{ id: 1, authorId: 1, ...post }] },
    ]);
    await prisma.author.delete({ where: { name: "Ada" } });
    assert.equal(await prisma.post.count(), 0);
  });
});
