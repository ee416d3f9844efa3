import { createClient } from "@libsql/client";
import { connect } from "@tursodatabase/serverless";
import { createClient as createCompatible } from "@tursodatabase/serverless/compat";
import assert from "node:assert/strict";
import { describe, it } from "node:test";
import { cluster } from "./cluster.js";

const BLOG = `
  CREATE TABLE authors (id INTEGER PRIMARY KEY, name TEXT UNIQUE);
  CREATE TABLE posts (id INTEGER PRIMARY KEY, author REFERENCES authors ON DELETE CASCADE, title);
  INSERT INTO authors VALUES (1, 'Ada');
  INSERT INTO posts VALUES (1, 1, 'Notes');`;

describe("@libsql/client", () => {
  it("works with the host name and token that @tursodatabase/api gives", async () => {
    const { databases } = (await cluster.newAccount()).api();
    const { hostname } = await databases.create("blog", { group: "default" });
    const { jwt } = await databases.createToken("blog");
    const client = createClient({ url: `http://${hostname}`, authToken: jwt });
    await client.executeMultiple(BLOG);

    const inserted = await client.execute({
      sql: "INSERT INTO posts (author, title) VALUES (:author, $title)",
      args: { author: 1, title: "'; DROP TABLE posts; --" },
    });
    assert.equal(inserted.rowsAffected, 1);
    assert.equal(inserted.lastInsertRowid, 2n);
    const joined = await client.execute(
      "SELECT name, title FROM posts JOIN authors ON authors.id = author ORDER BY posts.id",
    );
    assert.deepEqual(joined.columns, ["name", "title"]);
    assert.equal(joined.columnTypes[0], "TEXT");
    assert.deepEqual(
      joined.rows.map((row) => row.title),
      ["Notes", "'; DROP TABLE posts; --"],
    );
  });

  it("gets back every value as it was stored", async () => {
    const database = await cluster.newDatabase("CREATE TABLE t (x)");
    const client = createClient({
      url: database.url(),
      authToken: database.token,
      intMode: "bigint",
    });
    const blob = Uint8Array.from([0, 255, 128, 7]).buffer;
    const values = [
      null,
      2n ** 63n - 1n,
      -(2n ** 63n),
      7,
      0.1,
      5e-324,
      "",
      'ñ 🚢 \0 "\\\n',
      blob,
      new ArrayBuffer(0),
    ];
    await client.batch(
      values.map((value) => ({ sql: "INSERT INTO t VALUES (?)", args: [value] })),
      "write",
    );
    const { rows } = await client.execute("SELECT x FROM t ORDER BY rowid");
    assert.deepEqual(
      rows.map((row) => row.x),
      values,
    );
  });

  it("gets SQLite's codes and messages, and a failed batch changes nothing", async () => {
    const database = await cluster.newDatabase(BLOG);
    await assert.rejects(database.column("SELECT * FROM none"), {
      code: "SQLITE_ERROR",
      message: /no such table: none/,
    });
    await assert.rejects(database.column("SELEKT 1"), /syntax error/);
    await assert.rejects(
      database
        .client()
        .batch(
          ["INSERT INTO authors VALUES (2, 'Bo')", "INSERT INTO authors VALUES (3, 'Ada')"],
          "write",
        ),
      { code: /^SQLITE_CONSTRAINT/, message: /UNIQUE constraint failed: authors.name/ },
    );
    assert.deepEqual(await database.column("SELECT name FROM authors"), ["Ada"]);
  });

  it("commits and rolls back interactive transactions", async () => {
    const database = await cluster.newDatabase(BLOG);
    for (const ending of ["commit", "rollback"] as const) {
      const transaction = await database.client(1).transaction("write");
      await transaction.execute({ sql: "INSERT INTO authors (name) VALUES (?)", args: [ending] });
      const newest = await transaction.execute("SELECT name FROM authors ORDER BY id DESC");
      assert.equal(newest.rows[0]?.name, ending);
      await transaction[ending]();
    }
    assert.deepEqual(await database.column("SELECT name FROM authors ORDER BY id", 2), [
      "Ada",
      "commit",
    ]);
  });

  it("has foreign keys on, and can turn them off to rebuild a table", async () => {
    const database = await cluster.newDatabase(BLOG);
    await assert.rejects(database.column("INSERT INTO posts VALUES (2, 9, '')"), /FOREIGN KEY/);
    await database
      .client()
      .migrate([
        "CREATE TABLE rebuilt (id INTEGER PRIMARY KEY, name TEXT, bio TEXT)",
        "INSERT INTO rebuilt SELECT id, name, '' FROM authors",
        "DROP TABLE authors",
        "ALTER TABLE rebuilt RENAME TO authors",
      ]);
    assert.deepEqual(await database.column("SELECT title FROM posts"), ["Notes"]);
    await database.column("DELETE FROM authors");
    assert.deepEqual(await database.column("SELECT title FROM posts"), []);
  });

  it("may leave the final slash out with a database token, and is told of it with a group's", async () => {
    const database = await cluster.newDatabase(BLOG);
    const query = (authToken: string) =>
      createClient({ url: database.url().slice(0, -1), authToken }).execute(
        "SELECT name FROM authors",
      );
    assert.equal((await query(database.token)).rows[0]?.name, "Ada");
    await assert.rejects(query(await database.account.groupToken()), /slash/);
  });
});

describe("@tursodatabase/serverless", () => {
  it("runs statements, batches and transactions", async () => {
    const database = await cluster.newDatabase();
    const connection = connect({ url: database.url(1), authToken: database.token });
    await connection.exec(BLOG);

    const insert = await connection.prepare("INSERT INTO authors (name) VALUES (?)");
    assert.deepEqual(await insert.run(["Bo"]), { changes: 1, lastInsertRowid: 2 });
    await connection.batch(["INSERT INTO authors (name) VALUES ('Cy')"], "write");
    await assert.rejects(insert.run(["Bo"]), { code: /^SQLITE_CONSTRAINT/ });
    await connection.exec("BEGIN");
    await insert.run(["Di"]);
    assert.ok(connection.inTransaction);
    await connection.exec("ROLLBACK");

    const names = await connection.prepare("SELECT name FROM authors ORDER BY id");
    assert.deepEqual(await names.pluck().all(), ["Ada", "Bo", "Cy"]);
    await connection.close();
  });

  it("takes no write into the transaction of a script that has failed", async () => {
    const database = await cluster.newDatabase("CREATE TABLE t (x UNIQUE)");
    const client = createCompatible({ url: database.url(), authToken: database.token });
    await assert.rejects(
      client.executeMultiple("BEGIN; INSERT INTO t VALUES (1), (1); COMMIT"),
      /UNIQUE/,
    );
    await assert.rejects(client.execute("INSERT INTO t VALUES (2)"), /send ROLLBACK/);
    await client.execute("ROLLBACK");
    await client.execute("INSERT INTO t VALUES (3)");
    assert.deepEqual(await database.column("SELECT x FROM t"), [3]);
  });

  it("takes none into that of a batch that has failed", async () => {
    const database = await cluster.newDatabase("CREATE TABLE t (x UNIQUE)");
    const connection = connect({ url: database.url(), authToken: database.token });
    const steps = ["BEGIN", "INSERT INTO t VALUES (1), (1)", "COMMIT"];
    await assert.rejects(connection.batch(steps), /UNIQUE/);
    await assert.rejects(connection.exec("INSERT INTO t VALUES (2)"), /send ROLLBACK/);
    await assert.rejects(connection.batch(["INSERT INTO t VALUES (2)"], "write"), /send ROLLBACK/);
    await connection.exec("ROLLBACK");
    await connection.exec("INSERT INTO t VALUES (3)");
    assert.deepEqual(await database.column("SELECT x FROM t"), [3]);
  });

  it("runs no more of a transaction after one of its requests is refused", async () => {
    const database = await cluster.newDatabase();
    const connection = connect({ url: database.url(), authToken: database.token });
    await connection.exec("CREATE TABLE t (body)");
    const insert = (body: string) => connection.run("INSERT INTO t VALUES (?)", body);
    const insertAll = connection.transaction((bodies: string[]) =>
      Promise.all(bodies.map(insert)),
    ) as (bodies: string[]) => Promise<unknown>;

    await assert.rejects(insertAll(["a", "\ud83d", "b"]), { code: "BAD_REQUEST" });
    assert.ok(!connection.inTransaction);
    await insertAll(["c"]);

    assert.deepEqual(await connection.all("SELECT body FROM t"), [{ body: "c" }]);
    await connection.close();
  });

  it("iterates over a long cursor", async () => {
    const database = await cluster.newDatabase();
    const connection = connect({ url: database.url(), authToken: database.token });
    const sql =
      "WITH n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 20000) SELECT i FROM n";
    let count = 0;
    for await (const row of connection.iterate(sql)) {
      assert.equal((row as { i: number }).i, ++count);
    }
    assert.equal(count, 20_000);
    await connection.close();
  });
});
