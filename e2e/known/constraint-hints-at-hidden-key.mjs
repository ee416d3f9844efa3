// Expected: a token for tables cannot tell which keys a hidden table has.
// With --control, no foreign key refers to that table.
import { CONTROL, call, repro, up } from "./lib/cluster.mjs";

await repro(async () => {
  const app = await up(["--sites", 1]).account("app");
  await app.create("db");
  await app.must("db", "CREATE TABLE users (mail PRIMARY KEY)");
  await app.must("db", `CREATE TABLE notes (mail ${CONTROL ? "" : "REFERENCES users"})`);
  await app.must("db", "INSERT INTO users VALUES ('ann')");
  const rules = { fine_grained_permissions: [{ t: ["notes"], a: ["data_add"] }] };
  const { jwt } = (await app.manage("POST", "/databases/db/auth/tokens", rules)).json;
  const add = async (mail) => {
    const stmt = { sql: `INSERT INTO notes VALUES ('${mail}')` };
    return (await call(`${app.url("db")}v1/execute`, jwt, "POST", { stmt })).json.message ?? "ok";
  };
  const [present, absent] = [await add("ann"), await add("bob")];
  return [present === absent, `a hidden key gives "${present}", and another gives "${absent}"`];
});
