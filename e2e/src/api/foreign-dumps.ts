import assert from "node:assert/strict";
import { describe, it } from "node:test";
import type { Database } from "../support/account.js";
import { cluster } from "./cluster.js";

// One shop, whose orders were made before their customers, as each service's exporter writes it.
const ORDERS = `orders (id INTEGER PRIMARY KEY AUTOINCREMENT,
  customer INTEGER NOT NULL REFERENCES customers (id), note TEXT, total REAL, doubled AS (total * 2))`;
const CUSTOMERS = "customers (id INTEGER PRIMARY KEY, name TEXT, photo BLOB)";
const NOTE = String.raw`replace(replace('two\r\nlines; -- kept','\r',char(13)),'\n',char(10))`;
const REST = `CREATE INDEX by_customer ON orders (customer);
CREATE TRIGGER renamed AFTER INSERT ON orders BEGIN UPDATE customers SET name = 'again' WHERE id = new.customer; END;
CREATE VIEW buyers AS SELECT DISTINCT name FROM orders JOIN customers ON customer = customers.id;`;

/** As from `wrangler d1 export`: no transaction, JavaScript's numbers, and no final line break. */
const D1 = `PRAGMA defer_foreign_keys=TRUE;
CREATE TABLE ${ORDERS};
INSERT INTO "orders" VALUES(1,1,${NOTE},7);
INSERT INTO "orders" VALUES(2,1,'',1e+300);
INSERT INTO "orders" VALUES(3,1,NULL,1.5e-7);
CREATE TABLE ${CUSTOMERS};
INSERT INTO "customers" VALUES(1,'Zoë O''Neil',X'00ff');
INSERT INTO "customers" VALUES(2,NULL,X'');
ANALYZE sqlite_schema;
INSERT INTO "sqlite_stat1" VALUES('orders','by_customer','3 3');
DELETE FROM sqlite_sequence;
INSERT INTO "sqlite_sequence" VALUES('orders',4);
${REST}`;

/** As from Turso's `/dump`: Rust's numbers, which have no exponent, and each table of statistics. */
function turso(moreTables = "", ending = ""): string {
  return `PRAGMA foreign_keys=OFF;
BEGIN TRANSACTION;
CREATE TABLE IF NOT EXISTS ${ORDERS};
INSERT INTO orders VALUES(1,1,${NOTE},7);
INSERT INTO orders VALUES(2,1,'',1${"0".repeat(300)});
INSERT INTO orders VALUES(3,1,NULL,0.00000015);
CREATE TABLE IF NOT EXISTS ${CUSTOMERS};
INSERT INTO customers VALUES(1,'Zoë O''Neil',X'00ff');
INSERT INTO customers VALUES(2,NULL,X'');
${moreTables}ANALYZE sqlite_schema;
INSERT INTO sqlite_stat1 VALUES('orders','by_customer','3 3');
ANALYZE sqlite_schema;
INSERT INTO sqlite_stat4 VALUES('orders','by_customer','3 1','0 1','0 1',X'03090102');
DELETE FROM sqlite_sequence;
INSERT INTO sqlite_sequence VALUES('orders',4);
${REST}
${ending}COMMIT;
`;
}

/** Turso writes a virtual table straight into the schema, and then the tables behind it. */
async function searchTables(): Promise<string> {
  const source = await cluster.newDatabase(
    "CREATE VIRTUAL TABLE search USING fts5 (body); INSERT INTO search VALUES ('small boats')",
  );
  const lines = [
    "PRAGMA writable_schema=ON;",
    "INSERT INTO sqlite_schema(type,name,tbl_name,rootpage,sql)VALUES('table','search','search',0,'CREATE VIRTUAL TABLE search USING fts5 (body)');",
  ];
  const client = source.client();
  const tables = await client.execute("SELECT name, sql FROM sqlite_schema WHERE rootpage > 0");
  for (const { name, sql } of tables.rows as unknown as { name: string; sql: string }[]) {
    lines.push(`${sql.replace("CREATE TABLE", "$& IF NOT EXISTS")};`);
    const quoted = (await client.execute(`SELECT * FROM ${name}`)).columns.map(
      (column) => `quote(${column})`,
    );
    const rows = await source.column(`SELECT ${quoted.join(" || ',' || ")} FROM ${name}`);
    lines.push(...rows.map((row) => `INSERT INTO ${name} VALUES(${row as string});`));
  }
  return lines.join("\n") + "\n";
}

async function load(dump: string | Buffer, query = ""): Promise<Database> {
  const database = await cluster.newDatabase();
  const headers = { authorization: `Bearer ${database.token}` };
  const reply = await fetch(`${database.url()}v1/upload${query}`, {
    method: "POST",
    headers,
    body: dump,
  });
  assert.equal(reply.status, 200, await reply.text());
  return database;
}

async function assertIsTheShop(shop: Database): Promise<void> {
  assert.deepEqual(await shop.column("PRAGMA integrity_check"), ["ok"]);
  assert.deepEqual(await shop.column("SELECT note FROM orders"), [
    "two\r\nlines; -- kept",
    "",
    null,
  ]);
  assert.deepEqual(await shop.column("SELECT doubled FROM orders"), [14, 2e300, 3e-7]);
  assert.deepEqual(await shop.column("SELECT quote(photo) FROM customers"), ["X'00FF'", "X''"]);
  assert.deepEqual(await shop.column("SELECT * FROM buyers"), ["Zoë O'Neil"]);
  assert.deepEqual(await shop.column("SELECT stat FROM sqlite_stat1"), ["3 3"]);

  await assert.rejects(shop.column("INSERT INTO orders (customer) VALUES (9)"), /FOREIGN KEY/);
  assert.deepEqual(await shop.column("INSERT INTO orders (customer) VALUES (1) RETURNING id"), [5]);
  assert.deepEqual(await shop.column("SELECT * FROM buyers"), ["again"]);
}

describe("a dump", () => {
  it("from D1 loads", async () => {
    await assertIsTheShop(await load(D1));
  });

  it("from DB Browser loads, which fills a full-text table and then those behind it", async () => {
    const [, , ...behind] = (await searchTables()).split("\n");
    const tables = behind.filter((line) => line.startsWith("CREATE"));
    const shop = await load(
      [
        "BEGIN TRANSACTION;",
        "CREATE VIRTUAL TABLE IF NOT EXISTS search USING fts5 (body);",
        ...tables,
        `INSERT INTO "search" ("body") VALUES ('small boats');`,
        ...behind.filter((line) => line.startsWith("INSERT")),
        "COMMIT;\r\n",
      ].join("\r\n"),
    );
    await shop.column("INSERT INTO search VALUES ('large boats')");
    assert.deepEqual(await shop.column("SELECT rowid FROM search('boats')"), [1, 2]);
    assert.deepEqual(await shop.column("PRAGMA integrity_check"), ["ok"]);
  });

  it("loads with SQLite's own tables, a trigger before its view, and any bytes in values", async () => {
    const dump = String.raw`CREATE TABLE t (id INTEGER PRIMARY KEY AUTOINCREMENT, a);
      CREATE TABLE sqlite_sequence(name,seq);
      INSERT INTO t VALUES (1, 'Zoë'), (2, unistr('ë\u000a\u00eb'));
      INSERT INTO sqlite_sequence VALUES ('t', 8);
      CREATE TRIGGER adds INSTEAD OF INSERT ON v BEGIN INSERT INTO t (a) VALUES (new.a || ';'); END;
      CREATE VIEW v AS SELECT a FROM t;`;
    const database = await load(Buffer.from(dump, "latin1"));
    await database.column("INSERT INTO v VALUES ('')");
    const rows = await database.column("SELECT id || ' ' || hex(a) FROM t");
    assert.deepEqual(rows, ["1 5A6FEB", "2 EB0AC3AB", "9 3B"]);
  });

  it("with CRLF for its line ends keeps a CR in a value", async () => {
    const dump = "CREATE TABLE t (a);\r\nINSERT INTO t VALUES ('c\rd\r\ne');\r\n";
    await assert.rejects(load(dump), /line 2 .* quoted_line_ends/);
    const kept = await load(dump, "?quoted_line_ends=keep");
    assert.deepEqual(await kept.column("SELECT a FROM t"), ["c\rd\r\ne"]);
    const database = await load(dump, "?quoted_line_ends=lf");
    assert.deepEqual(await database.column("SELECT a FROM t"), ["c\rd\ne"]);
  });

  it("keeps what follows a definition that ends in an open comment", async () => {
    const source = await cluster.newDatabase("CREATE TABLE t (x)");
    await source.column("CREATE INDEX i ON t(x) /* todo");
    await source.column("CREATE VIEW v AS SELECT 1 /* one */");
    const headers = { authorization: `Bearer ${source.token}` };
    const copy = await load(await (await fetch(`${source.url()}dump`, { headers })).text());
    assert.deepEqual(await copy.column("SELECT name FROM sqlite_schema"), ["t", "i", "v"]);
  });

  it("from Turso loads", async () => {
    await assertIsTheShop(await load(turso()));
  });

  it("from Turso loads with a full-text index", async () => {
    const shop = await load(turso(await searchTables(), "PRAGMA writable_schema=OFF;\n"));
    await assertIsTheShop(shop);
    await shop.column("INSERT INTO search VALUES ('large boats')");
    assert.deepEqual(await shop.column("SELECT count(*) FROM search('boats')"), [2]);
  });
});
