import { LibSQLVectorStore } from "@langchain/community/vectorstores/libsql";
import { Document } from "@langchain/core/documents";
import { sql } from "drizzle-orm";
import { drizzle } from "drizzle-orm/libsql";
import { customType, integer, sqliteTable, text } from "drizzle-orm/sqlite-core";
import assert from "node:assert/strict";
import { describe, it } from "node:test";
import type { Database } from "../support/account.js";
import { eventually } from "../support/wait.js";
import { cluster } from "./cluster.js";

process.env.MASTRA_TELEMETRY_DISABLED = "1";
const { LibSQLVector } = await import("@mastra/libsql");

const DIMENSIONS = 1536;

/** A text is a number of degrees, and its embedding points that way. */
function embed(degrees: string): number[] {
  const angle = (Number(degrees) * Math.PI) / 180;
  return Array.from({ length: DIMENSIONS }, (_, at) => (at % 2 ? Math.sin : Math.cos)(angle));
}

/** What an app does with a store of vectors. */
interface Store {
  add(texts: string[]): Promise<unknown>;
  nearest(query: string, count: number): Promise<string[]>;
}

const openMastra = (database: Database, edge = 0) =>
  new LibSQLVector({ id: "test", url: database.url(edge), authToken: database.token });

async function mastra(database: Database, edge: number): Promise<Store> {
  const store = openMastra(database, edge);
  const indexName = "memory";
  await store.createIndex({ indexName, dimension: DIMENSIONS });
  return {
    add: (ids) => store.upsert({ indexName, ids, vectors: ids.map(embed) }),
    nearest: async (query, topK) =>
      (await store.query({ indexName, queryVector: embed(query), topK })).map(({ id }) => id),
  };
}

async function langChain(database: Database, edge: number): Promise<Store> {
  const db = database.client(edge);
  await db.executeMultiple(`
    CREATE TABLE docs (id INTEGER PRIMARY KEY AUTOINCREMENT, content TEXT, metadata TEXT,
      embedding F32_BLOB(${DIMENSIONS}));
    CREATE INDEX idx_docs_embedding ON docs (libsql_vector_idx(embedding));`);
  const store = new LibSQLVectorStore(
    {
      embedQuery: (query) => Promise.resolve(embed(query)),
      embedDocuments: (texts) => Promise.resolve(texts.map(embed)),
    },
    { db, table: "docs", column: "embedding" },
  );
  const filter = { kind: { operator: "=", value: "note" } } as const;
  return {
    add: (texts) =>
      store.addDocuments(
        texts.map((pageContent) => new Document({ pageContent, metadata: { kind: "note" } })),
      ),
    nearest: async (query, count) =>
      (await store.similaritySearch(query, count, filter)).map(({ pageContent }) => pageContent),
  };
}

const vector32 = (vector: number[]) => sql`vector32(${JSON.stringify(vector)})`;
const notes = sqliteTable("notes", {
  id: integer().primaryKey(),
  body: text().notNull(),
  embedding: customType<{ data: number[] }>({
    dataType: () => `F32_BLOB(${DIMENSIONS})`,
    toDriver: vector32,
  })(),
});

async function drizzleOrm(database: Database, edge: number): Promise<Store> {
  const db = drizzle(database.client(edge));
  await db.run(
    `CREATE TABLE notes (id INTEGER PRIMARY KEY, body TEXT, embedding ${notes.embedding.getSQLType()})`,
  );
  await db.run(sql`CREATE INDEX notes_idx ON ${notes} (libsql_vector_idx(embedding))`);
  return {
    add: (texts) =>
      db.insert(notes).values(texts.map((body) => ({ body, embedding: embed(body) }))),
    nearest: async (query, count) => {
      const rows = await db
        .select({ body: notes.body })
        .from(sql`vector_top_k('notes_idx', ${vector32(embed(query))}, ${count}) AS top`)
        .innerJoin(notes, sql`${notes.id} = top.id`);
      return rows.map(({ body }) => body);
    },
  };
}

describe("the stores of Mastra, LangChain and Drizzle", () => {
  it("Mastra's filters, updates, describes and deletes, and explains a wrong length", async () => {
    const database = await cluster.newDatabase();
    const store = openMastra(database);
    const indexName = "memory";
    await store.createIndex({ indexName, dimension: 2 });
    await store.createIndex({ indexName, dimension: 2 });
    const metadata = [{ user: "ada" }, { user: "bob" }];
    await store.upsert({
      indexName,
      ids: ["a", "b"],
      vectors: [
        [1, 0],
        [0, 1],
      ],
      metadata,
    });
    await store.updateVector({ indexName, id: "b", update: { vector: [0.5, 0] } });
    await assert.rejects(
      store.upsert({
        indexName,
        ids: ["c", "a"],
        vectors: [
          [1, 1],
          [1, 2, 3],
        ],
      }),
      /expects 2 dimensions but got 3/,
    );

    const query = { indexName, queryVector: [1, 0], filter: { user: "bob" }, includeVector: true };
    assert.deepEqual(await store.query({ ...query, topK: 1 }), [
      { id: "b", score: 1, metadata: { user: "bob" }, vector: [0.5, 0] },
    ]);
    await store.deleteVector({ indexName, id: "a" });
    const described = await store.describeIndex({ indexName });
    assert.deepEqual(described, { dimension: 2, count: 1, metric: "cosine" });
    await store.deleteIndex({ indexName });
    assert.deepEqual(await store.listIndexes(), []);
  });

  it("search in order, before and after their leader is killed", async () => {
    await cluster.settled();
    const database = await cluster.newDatabase();
    const leader = await cluster.leaderOf(database);
    const edge = cluster.edgeAt(leader) + 1;
    const stores: Store[] = [];
    for (const open of [mastra, langChain, drizzleOrm]) {
      const store = await open(database, edge);
      await store.add(Array.from({ length: 18 }, (_, index) => String(index * 10)));
      assert.deepEqual(await store.nearest("48", 3), ["50", "40", "60"], open.name);
      stores.push(store);
    }
    const distances = () =>
      database.column("SELECT vector_distance_cos(embedding, ?) FROM notes", edge, [
        JSON.stringify(embed("48")),
      ]);
    const before = await distances();

    await leader.kill();
    assert.deepEqual(await eventually(distances), before);
    for (const store of stores) {
      await store.add(["47"]);
      assert.deepEqual(await store.nearest("48", 3), ["47", "50", "40"]);
    }
  });
});
