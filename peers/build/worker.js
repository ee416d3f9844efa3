// A SQLite Durable Object for each database, called by RPC, which is workerd's fastest way in.
import { DurableObject } from "cloudflare:workers";
export class Database extends DurableObject {
    /** Runs the statements as one transaction, and gives the last one's rows. */
    run(statements) {
        let rows = [];
        for (const { sql, args } of statements) {
            rows = [...this.ctx.storage.sql.exec(sql, ...args).raw()];
        }
        return rows;
    }
}
export default {
    async fetch(request, env) {
        const database = env.DATABASES.getByName(new URL(request.url).pathname);
        return Response.json(await database.run(await request.json()));
    },
};
