import { createClient, type Client } from "@libsql/client";
import { openWs } from "@libsql/hrana-client";
import KnexLibsql from "@libsql/knex-libsql";
import { LibsqlDialect } from "@libsql/kysely-libsql";
import { PrismaLibSql } from "@prisma/adapter-libsql";
import { connect } from "@tursodatabase/serverless";
import { drizzle } from "drizzle-orm/libsql";
import { integer, sqliteTable, text } from "drizzle-orm/sqlite-core";
import { reset } from "drizzle-seed";
import { d1 } from "flotilla-d1";
import knex, { type Knex } from "knex";
import { Kysely, Migrator, sql, type Dialect } from "kysely";
import { D1Dialect } from "kysely-d1";
import { LibsqlDialect as OldDialect } from "kysely-libsql-0.3";
import Libsql from "libsql";
import assert from "node:assert/strict";
import { describe, it } from "node:test";
import { cluster } from "../api/cluster.js";
import { PrismaClient } from "../generated/client.js";
import type { Database } from "../support/account.js";
import { run } from "../support/command.js";
import type { Pipeline } from "../support/hrana.js";
import { call, ok } from "../support/http.js";
import { minted, moveElsewhere } from "../support/reshape.js";

const FAMILY = `
  CREATE TABLE users (id integer PRIMARY KEY NOT NULL, name text, age integer);
  CREATE TABLE posts (id integer PRIMARY KEY NOT NULL, author integer,
    FOREIGN KEY (author) REFERENCES users(id) ON DELETE cascade);
  INSERT INTO users VALUES (1, 'ann', 3); INSERT INTO posts VALUES (1, 1)`;
const OFF = "PRAGMA foreign_keys = OFF";
const ON = "PRAGMA foreign_keys = ON";
const DELETE = "DELETE FROM users";
const PUT_BACK = "INSERT INTO users VALUES (1, 'bob', 0)";
const COPY = "CREATE TABLE copy AS SELECT * FROM users";
const REBUILD = [
  "CREATE TABLE next (id integer PRIMARY KEY, name text NOT NULL)",
  "INSERT INTO next SELECT id, name FROM users",
  "DROP TABLE users",
  "ALTER TABLE next RENAME TO users",
];
const AS_PRISMA_WRITES_IT = [
  "PRAGMA defer_foreign_keys=ON",
  "PRAGMA foreign_keys=OFF",
  ...REBUILD,
  "PRAGMA foreign_keys=ON",
  "PRAGMA defer_foreign_keys=OFF",
];

const users = sqliteTable("users", { id: integer().primaryKey(), name: text() });
const posts = sqliteTable("posts", {
  id: integer().primaryKey(),
  author: integer().references(() => users.id, { onDelete: "cascade" }),
});

interface Target {
  url: string;
  authToken: string;
}

type Flow = (to: Target) => Promise<unknown>;

function withClient(use: (client: Client) => Promise<unknown>): Flow {
  return async (to) => {
    const client = createClient(to);
    try {
      await use(client);
    } finally {
      client.close();
    }
  };
}

const overHttp = (to: Target) => to.url.replace(/^ws/, "http");
const serverless = (to: Target) => connect({ ...to, url: overHttp(to).slice(0, -1) });
const binding = (to: Target) => d1({ url: overHttp(to), token: to.authToken });

/** Runs each statement by itself, as an app does outside a migration. */
function inTurn(statements: string[], dialect: (to: Target) => Dialect): Flow {
  return async (to) => {
    const db = new Kysely({ dialect: dialect(to) });
    try {
      for (const each of statements) await sql.raw(each).execute(db);
    } finally {
      await db.destroy();
    }
  };
}

function kysely(statements: string[]): Flow {
  return async (to) => {
    const db = new Kysely({ dialect: new LibsqlDialect(to) });
    const up = async () => {
      for (const each of statements) await sql.raw(each).execute(db);
    };
    const provider = { getMigrations: () => Promise.resolve({ first: { up } }) };
    const { error } = await new Migrator({ db, provider }).migrateToLatest();
    await db.destroy();
    if (error instanceof Error) throw error;
    assert.ifError(error);
  };
}

function prisma(use: (client: PrismaClient) => Promise<unknown>): Flow {
  return async (to) => {
    const client = new PrismaClient({ adapter: new PrismaLibSql(to) });
    await use(client).finally(() => client.$disconnect());
  };
}

function knexMigration(
  up: (schema: Knex.SchemaBuilder) => PromiseLike<unknown>,
  disableTransactions = false,
): Flow {
  return async (to) => {
    const db = knex({
      client: KnexLibsql,
      useNullAsDefault: true,
      connection: { filename: `${to.url}?authToken=${to.authToken}` },
      log: { warn: () => undefined },
    });
    const migrationSource: Knex.MigrationSource<string> = {
      getMigrations: () => Promise.resolve(["first"]),
      getMigrationName: (name) => name,
      getMigration: () =>
        Promise.resolve({ up: (open: Knex) => up(open.schema), down: () => Promise.resolve() }),
    };
    await db.migrate.latest({ migrationSource, disableTransactions }).finally(() => db.destroy());
  };
}

const dropColumn = (schema: Knex.SchemaBuilder) =>
  schema.alterTable("users", (table) => table.dropColumn("age"));
const alterColumn = (name: string, column: string) => (schema: Knex.SchemaBuilder) =>
  schema.alterTable(name, (table) => table.text(column).notNullable().alter());

function nativeScriptThenDelete(host: string): Flow {
  return (to) => {
    const url = overHttp(to).replace("127.0.0.1", host);
    const db = new Libsql(url, { authToken: to.authToken } as Libsql.Options);
    db.exec(`${OFF}; ${COPY}`);
    db.exec(DELETE);
    return Promise.resolve();
  };
}

/**
 * Sends what `libsql-client-go` sends for each `Exec`, of one statement or of a script. The pool of
 * `database/sql` closes the stream between two of them, unless the program holds a `db.Conn()`.
 */
function go(execs: (string | string[])[], { holdsConn = false } = {}): Flow {
  return async (to) => {
    const url = `${overHttp(to)}v2/pipeline`;
    const headers = { "x-libsql-client-version": "libsql-remote-go-unknown" };
    let baton: string | null = null;
    const send = async (request: object) => {
      const body = { baton: baton ?? undefined, requests: [request] };
      const answer = ok(await call<Pipeline>(url, { token: to.authToken, headers, body }));
      baton = answer.baton;
      for (const each of answer.results) if (each.type === "error") throw Error(each.error.message);
    };
    for (const [index, exec] of execs.entries()) {
      if (index > 0 && !holdsConn) await send({ type: "close" });
      await send(
        typeof exec === "string" ? { type: "execute", stmt: { sql: exec } } : goBatch(exec),
      );
    }
  };
}

function goBatch(script: string[]): object {
  const after = (step: number) => (step < 0 ? undefined : { type: "ok", step });
  const steps = script.map((sql, index) => ({ stmt: { sql }, condition: after(index - 1) }));
  const failed = { type: "not", cond: after(script.length - 1) };
  const rollback = { stmt: { sql: "ROLLBACK" }, condition: failed };
  return { type: "batch", batch: { steps: [...steps, rollback] } };
}

/** With each flow, the posts that its author expects afterward. */
type Flows = Record<string, [left: number | "dropped", Flow]>;

const WORKING: Flows = {
  "Kysely's teardown, children first": [
    "dropped",
    kysely(["DROP TABLE posts", "DROP TABLE users"]),
  ],
  "migrate() of @libsql/client": [1, withClient((client) => client.migrate([OFF, ...REBUILD, ON]))],
  "Prisma's migration as a script": [
    1,
    async (to) => {
      const adapter = await new PrismaLibSql(to).connect();
      await adapter.executeScript(AS_PRISMA_WRITES_IT.join(";\n"));
      await adapter.dispose();
    },
  ],
  "Knex's alter of the child": [1, knexMigration(alterColumn("posts", "author"))],
  "Knex's teardown": ["dropped", knexMigration((it) => it.dropTable("users").dropTable("posts"))],
  "a rebuild as one script through @tursodatabase/serverless": [
    1,
    (to) => serverless(to).exec([OFF, "BEGIN", ...REBUILD, "COMMIT", ON].join(";")),
  ],
  "a script and a delete through libsql": [1, nativeScriptThenDelete("127.0.0.1")],
  "Go's rebuild as one script": [1, go([[OFF, ...REBUILD, ON]])],
};

/** Their driver keeps one stream. Over HTTP, Knex hides the refusal behind an error of its own. */
const NEEDING_SOCKET: Flows = {
  "Knex's dropColumn with no transaction": [1, knexMigration(dropColumn, true)],
  "Knex's alter with no transaction": [1, knexMigration(alterColumn("users", "name"), true)],
};

const REFUSED: Flows = {
  "statements that are queued behind the PRAGMA in @tursodatabase/serverless": [
    1,
    async (to) => {
      const db = serverless(to);
      const queued = [OFF, "SELECT 1", "SELECT 2", DELETE, ON].map((each) => db.exec(each));
      await Promise.allSettled(queued);
      await Promise.all(queued);
    },
  ],
  "Kysely's rebuild": [1, kysely([OFF, ...REBUILD, ON])],
  "Kysely's rebuild with no PRAGMA": [1, kysely(REBUILD)],
  "Kysely's delete of a row that it puts back": [1, kysely([OFF, DELETE, PUT_BACK, ON])],
  "Kysely's REPLACE": [1, kysely([OFF, PUT_BACK.replace("INSERT", "REPLACE"), ON])],
  "Kysely's new column after the PRAGMA": [1, kysely([OFF, "ALTER TABLE users ADD x", ON])],
  "Kysely's teardown, parent first": ["dropped", kysely(["DROP TABLE users", "DROP TABLE posts"])],
  "reset() of drizzle-seed": [0, withClient((client) => reset(drizzle(client), { users, posts }))],
  "the same in a transaction": [
    0,
    withClient((client) => drizzle(client).transaction((open) => reset(open, { users, posts }))),
  ],
  "Prisma's migration, one statement at a time": [
    1,
    prisma(async (client) => {
      for (const each of AS_PRISMA_WRITES_IT) await client.$executeRawUnsafe(each);
    }),
  ],
  "Prisma's delete after the PRAGMA": [
    1,
    prisma(async (client) => {
      for (const each of [OFF, DELETE]) await client.$executeRawUnsafe(each);
    }),
  ],
  "Go's delete after the PRAGMA": [1, go([OFF, DELETE, PUT_BACK, ON])],
  "Go's delete after a script that leaves the keys off": [1, go([[OFF, COPY], DELETE])],
  "Go's delete on a connection that it holds and has pinged": [
    1,
    go(["SELECT 1", OFF, DELETE, PUT_BACK, ON], { holdsConn: true }),
  ],
  "a delete through @libsql/kysely-libsql 0.3.0": [
    1,
    inTurn([OFF, DELETE, PUT_BACK, ON], (to) => new OldDialect(to)),
  ],
  "a delete through kysely-d1": [
    1,
    inTurn(
      [OFF, DELETE, PUT_BACK, ON],
      // eslint-disable-next-line @typescript-eslint/no-unsafe-class-instance-assignment -- its shape must fit
      (to) => new D1Dialect({ database: binding(to) }),
    ),
  ],
  "a batch of the D1 binding that leaves the keys off, and then a delete": [
    1,
    async (to) => {
      const db = binding(to);
      await db.batch([db.prepare('pragma main."FOREIGN_KEYS"(0)'), db.prepare(COPY)]);
      await db.prepare(DELETE).run();
    },
  ],
  "the PRAGMA and then a transaction of @tursodatabase/serverless": [
    1,
    async (to) => {
      const db = serverless(to);
      await db.exec(OFF);
      const rewrite = db.transactionAsync((open) =>
        open.exec(`${DELETE}; ${PUT_BACK}`),
      ) as () => Promise<void>;
      await rewrite();
      await db.exec(ON);
    },
  ],
  "a script that ends as a dump does, and then a delete": [
    1,
    withClient(async (client) => {
      await client.executeMultiple(`${OFF}; BEGIN; ${COPY}; COMMIT;`);
      await client.execute(DELETE);
    }),
  ],
  "a script of drizzle-kit that turns the keys on between two rebuilds": [
    1,
    withClient((client) => client.executeMultiple([OFF, COPY, ON, ...REBUILD].join(";"))),
  ],
  "Knex's dropColumn": [1, knexMigration(dropColumn)],
  "Knex's alter": [1, knexMigration(alterColumn("users", "name"))],
  "a batch with the PRAGMA and a delete": [
    1,
    withClient((client) => client.batch([OFF, DELETE, PUT_BACK], "write")),
  ],
  "a script that leaves the keys off, and then a delete": [
    1,
    withClient(async (client) => {
      await client.executeMultiple(`${OFF}; ${COPY}`);
      await client.execute(DELETE);
    }),
  ],
  // Another spelling of the edge's address stands for a proxy's name.
  "the same through libsql, behind a proxy": [1, nativeScriptThenDelete("127.1")],
};

async function postsIn(database: Database): Promise<unknown> {
  const [exists] = await database.column("SELECT 1 FROM sqlite_schema WHERE name = 'posts'");
  return exists ? (await database.column("SELECT count(*) FROM posts"))[0] : "dropped";
}

function envOf({ account: { slug, token } }: Database): Record<string, string> {
  return { FLOTILLA_URL: cluster.edge(0), FLOTILLA_ORG: slug, FLOTILLA_TOKEN: token };
}

async function mintOnCommandLine(database: Database, ...owner: string[]): Promise<string> {
  const { status, stdout, stderr } = await run(
    ["token", "create", ...owner, "--foreign-keys-off"],
    { env: envOf(database) },
  );
  assert.equal(status, 0, stderr);
  return stdout.trim();
}

/** Drizzle gives the server's error as the cause of its own. */
function namesTheRemedy(error: Error): boolean {
  const { message } = error.cause instanceof Error ? error.cause : error;
  assert.match(message, /--foreign-keys-off/);
  return true;
}

for (const scheme of ["http", "ws"]) {
  const target = (database: Database, authToken = database.token): Target => ({
    url: database.url().replace("http", scheme),
    authToken,
  });

  describe(`beside a child with ON DELETE CASCADE, over ${scheme}`, () => {
    for (const [name, [left, flow]] of Object.entries(WORKING)) {
      it(`${name} works`, async () => {
        const database = await cluster.newDatabase(FAMILY);
        await flow(target(database));
        assert.equal(await postsIn(database), left);
      });
    }

    for (const [name, [left, flow]] of Object.entries(NEEDING_SOCKET)) {
      it(`${name} works only over a WebSocket`, async () => {
        const database = await cluster.newDatabase(FAMILY);
        const run = flow(target(database));
        await (scheme === "ws" ? run : assert.rejects(run, /foreign_keys/));
        assert.equal(await postsIn(database), left);
      });
    }

    it("none of migrate() runs under a token for tables", async () => {
      const database = await cluster.newDatabase(FAMILY);
      const rights = [{ t: null, a: ["data_read", "data_add", "data_update", "data_delete"] }];
      const narrow = await minted(database, "", { fine_grained_permissions: rights });
      const migrate = withClient((client) => client.migrate([DELETE]));
      await assert.rejects(migrate(target(narrow)), /token for tables/);
      assert.equal(await postsIn(database), 1);
    });

    for (const [name, [, flow]] of Object.entries(REFUSED)) {
      it(`${name} is refused`, async () => {
        const database = await cluster.newDatabase(FAMILY);
        await assert.rejects(async () => flow(target(database)), namesTheRemedy);
        assert.deepEqual(await database.column("SELECT name FROM users"), ["ann"]);
        assert.equal(await postsIn(database), 1);
      });
    }

    for (const [name, [left, flow]] of Object.entries({
      ...WORKING,
      ...NEEDING_SOCKET,
      ...REFUSED,
    })) {
      it(`${name} works with a token that has the keys off`, async () => {
        const database = await cluster.newDatabase(FAMILY);
        await flow(target(await minted(database, "?foreign_keys=off")));
        assert.equal(await postsIn(database), left);
      });
    }

    it("a group's token can have them off, while the app's delete cascades", async () => {
      const database = await cluster.newDatabase(`${FAMILY}; INSERT INTO users (id) VALUES (2);
        INSERT INTO posts VALUES (2, 2)`);
      const token = await mintOnCommandLine(database, "default", "--group");
      await withClient(async (migration) => {
        assert.equal((await migration.execute("PRAGMA foreign_keys")).rows[0]?.[0], 0);
        await migration.execute(`${DELETE} WHERE id = 1`);
        await database.client().execute(`${DELETE} WHERE id = 2`);
      })(target(database, token));
      assert.deepEqual(await database.column("SELECT id FROM posts"), [1]);
    });

    it("a dump loads as a script into a database with no tables", async () => {
      const database = await cluster.newDatabase();
      const dump = `${OFF}; BEGIN; ${FAMILY}; INSERT INTO posts VALUES (2, 9); COMMIT;`;
      await withClient((client) => client.executeMultiple(dump))(target(database));
      assert.equal(await postsIn(database), 2);
    });

    it("not one of many lone PRAGMAs passes", async () => {
      await withClient(async (client) => {
        for (let round = 0; round < 500; round++) {
          await assert.rejects(client.execute(OFF), /nothing was run/);
        }
      })(target(await cluster.newDatabase()));
    });
  });
}

describe("a script over HTTP that fails before it has turned foreign keys on again", () => {
  const FAILING = `${OFF}; BEGIN; ${DELETE}; SELECT absent; COMMIT; ${ON}`;

  it("ends its stream", async () => {
    const database = await cluster.newDatabase(FAMILY);
    const stream = database.stream();
    assert.equal((await stream.request({ type: "sequence", sql: FAILING })).type, "error");
    assert.equal((await stream.failure(DELETE)).code, "STREAM_EXPIRED");
    await database.column("UPDATE users SET age = 4");
    assert.deepEqual(await database.column("SELECT age FROM users, posts"), [4]);
  });

  it("and @tursodatabase/serverless hears of that, even after its ROLLBACK", async () => {
    const database = await cluster.newDatabase(FAMILY);
    const db = serverless({ url: database.url(), authToken: database.token });
    await assert.rejects(db.exec(FAILING), /no such column/);
    await assert.rejects(db.exec(DELETE), /expired/);
    await db.exec("ROLLBACK");
    await assert.rejects(db.exec(DELETE));
    await db.exec("UPDATE users SET age = 4");
    assert.deepEqual(await database.column("SELECT age FROM users, posts"), [4]);
  });
});

describe("flotilla shell", () => {
  it("keeps foreign keys as it is told, and loads a dump beside other tables", async () => {
    const database = await cluster.newDatabase(`${FAMILY}; INSERT INTO users (id) VALUES (2);
      INSERT INTO posts VALUES (2, 2)`);
    const script = [OFF, "BEGIN", ON, "COMMIT", `${DELETE} WHERE id = 1`, ON, DELETE];
    const dump = [OFF, "BEGIN", "INSERT INTO posts VALUES (3, 9)", "COMMIT"];
    const { status, stderr } = await run(["shell", database.name], {
      env: envOf(database),
      input: [...script, ...dump].join(";\n"),
    });
    assert.equal(status, 0, stderr);
    assert.deepEqual(await database.column("SELECT id FROM posts"), [1, 3]);
  });
});

describe("a stream of a token that has foreign keys off", () => {
  const SETTING = "PRAGMA foreign_keys";

  it("has them off after its database has moved, as does a new one", async () => {
    const database = await minted(await cluster.newDatabase(FAMILY), "?foreign_keys=off");
    const stream = database.stream();
    await stream.run("SELECT 1");
    await moveElsewhere(database);
    assert.deepEqual(await stream.run(SETTING), ["0"]);
    assert.deepEqual(await database.column(SETTING, 1), [0]);
  });

  it("keeps them on once it has turned them on, even if it has only read", async (test) => {
    const database = await minted(await cluster.newDatabase(FAMILY), "?foreign_keys=off");
    const client = openWs(database.url().replace("http", "ws"), database.token);
    test.after(() => {
      client.close();
    });
    const stream = client.openStream();
    await stream.run(ON);
    await stream.run(DELETE);
    assert.equal(await postsIn(database), 0);
  });

  it("keeps its own setting when it repeats another token's keyed request", async () => {
    const app = await cluster.newDatabase(FAMILY);
    const migration = await minted(app, "?foreign_keys=off");
    const write = [{ type: "execute", stmt: { sql: "INSERT INTO users DEFAULT VALUES" } }];
    for (const [key, tokens] of [
      ["a", [app, migration]],
      ["b", [migration, app]],
    ] as const) {
      for (const each of tokens) {
        const stream = each.stream();
        const headers = { "Idempotency-Key": key };
        const request = { token: each.token, headers, body: { baton: null, requests: write } };
        stream.baton = ok(await call<Pipeline>(`${each.url()}v3/pipeline`, request)).baton;
        assert.deepEqual(await stream.run(SETTING), [each === app ? "1" : "0"]);
      }
    }
    assert.deepEqual(await app.column("SELECT count(*) FROM users"), [3]);
  });
});
