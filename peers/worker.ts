// A SQLite Durable Object for each database, called by RPC, which is workerd's fastest way in.
import { DurableObject } from "cloudflare:workers";

interface Statement {
  sql: string;
  args: SqlStorageValue[];
}

interface Env {
  DATABASES: DurableObjectNamespace<Database>;
}

export class Database extends DurableObject {
  /** Runs the statements as one transaction, and gives the last one's rows. */
  run(statements: Statement[]): SqlStorageValue[][] {
    let rows: SqlStorageValue[][] = [];
    for (const { sql, args } of statements) {
      rows = [...this.ctx.storage.sql.exec(sql, ...args).raw()];
    }
    return rows;
  }
}

export default {
  async fetch(request: Request, env: Env): Promise<Response> {
    const database = env.DATABASES.getByName(new URL(request.url).pathname);
    return Response.json(await database.run(await request.json<Statement[]>()));
  },
};
