import { createClient, type Client } from "@libsql/client";
import { createClient as createApi } from "@tursodatabase/api";
import { randomUUID } from "node:crypto";

const REGISTRY = "builder-registry";
const TEMPLATE = "builder-template";

const REGISTRY_SCHEMA = `
  CREATE TABLE IF NOT EXISTS apps (name TEXT PRIMARY KEY, database TEXT NOT NULL)`;

const TEMPLATE_SCHEMA = `
  CREATE TABLE IF NOT EXISTS notes (id INTEGER PRIMARY KEY, body TEXT NOT NULL);
  INSERT OR IGNORE INTO notes VALUES (1, 'Welcome');`;

/** What a generated app needs to reach its own database, and no other. */
export interface Credentials {
  database: string;
  url: string;
  authToken: string;
}

export class NoSuchApp extends Error {}

/** Gives every app a database. Which one is whose is kept in Flotilla too. */
export class Builder {
  private readonly api;
  private groupToken = "";

  constructor(
    private readonly edge: string,
    private readonly org: string,
    private readonly apiToken: string,
  ) {
    this.api = createApi({ baseUrl: `${edge}/v1/`, org, token: apiToken });
  }

  /** Makes the registry and the template, unless an earlier run has. */
  async start(): Promise<void> {
    this.groupToken = (await this.api.groups.createToken("default")).jwt;
    for (const [name, schema] of [
      [REGISTRY, REGISTRY_SCHEMA],
      [TEMPLATE, TEMPLATE_SCHEMA],
    ] as const) {
      await this.api.databases.create(name, { group: "default" }).catch((error: unknown) => {
        if ((error as { status?: number }).status !== 409) {
          throw error;
        }
      });
      await this.open(name).executeMultiple(schema);
    }
  }

  async create(app: string): Promise<Credentials> {
    const made = await this.branch(TEMPLATE);
    try {
      await this.open(REGISTRY).execute("INSERT INTO apps VALUES (?, ?)", [app, made.database]);
    } catch (error) {
      // After any other error the row may be there, so the database must stay.
      if ((error as { code?: string }).code === "SQLITE_CONSTRAINT") {
        await this.api.databases.delete(made.database);
      }
      throw error;
    }
    return made;
  }

  /** A copy of the app's data to try things on. */
  async preview(app: string): Promise<Credentials> {
    return this.branch(await this.databaseOf(app));
  }

  /** Runs a migration on a throwaway branch first. Gives a time to restore to, to undo it. */
  async migrate(app: string, statements: string[]): Promise<{ savepoint: string }> {
    const database = await this.databaseOf(app);
    const rehearsal = (await this.branch(database)).database;
    try {
      await this.open(rehearsal).migrate(statements);
    } finally {
      await this.api.databases.delete(rehearsal);
    }
    // Commits are dated by the cluster's clocks, so this trusts ours to agree with them.
    const savepoint = new Date(Date.now() - 1).toISOString();
    await this.open(database).migrate(statements);
    return { savepoint };
  }

  /** The app keeps its URL and token, and a later restore can undo this one. */
  async restore(app: string, timestamp: string): Promise<object> {
    const database = await this.databaseOf(app);
    const response = await fetch(
      `${this.edge}/v1/organizations/${this.org}/databases/${database}/restore`,
      {
        method: "POST",
        headers: { Authorization: `Bearer ${this.apiToken}` },
        body: JSON.stringify({ timestamp }),
      },
    );
    if (!response.ok) {
      throw new Error(await response.text());
    }
    return { database };
  }

  async usage(app: string): Promise<object> {
    return (await this.api.databases.usage(await this.databaseOf(app))).usage;
  }

  private async branch(source: string): Promise<Credentials> {
    const database = `app-${randomUUID()}`;
    await this.api.databases.create(database, {
      group: "default",
      seed: { type: "database", name: source },
    });
    const { jwt } = await this.api.databases.createToken(database);
    return { database, url: this.url(database), authToken: jwt };
  }

  private async databaseOf(app: string): Promise<string> {
    const { rows } = await this.open(REGISTRY).execute("SELECT database FROM apps WHERE name = ?", [
      app,
    ]);
    const database = rows[0]?.database;
    if (typeof database !== "string") {
      throw new NoSuchApp(`there is no app named ${app}`);
    }
    return database;
  }

  private open(database: string): Client {
    return createClient({ url: this.url(database), authToken: this.groupToken });
  }

  private url(database: string): string {
    return `${this.edge}/db/${this.org}/${database}/`;
  }
}
