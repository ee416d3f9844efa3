import { createClient, type Config } from "@libsql/client";
import assert from "node:assert/strict";
import { it } from "node:test";
import type { Usage } from "../support/account.js";
import { startExample } from "../support/example.js";
import { call, ok } from "../support/http.js";
import { cluster } from "./cluster.js";

async function notes(database: Config): Promise<unknown[]> {
  return (await createClient(database).execute("SELECT body FROM notes")).rows.map((row) => row[0]);
}

it("the example backend makes, previews, migrates and restores an app", async (test) => {
  const account = await cluster.newAccount();
  const app = `${await startExample("app-builder", account, test)}/apps/notes`;
  const post = <T = Config>(path: string, body: unknown = "") => call<T>(app + path, { body });

  const live = ok(await post(""));
  await createClient(live).execute("INSERT INTO notes (body) VALUES ('Mine')");
  await createClient(ok(await post("/previews"))).execute("DELETE FROM notes");
  assert.equal((await post("/migrations", ["DELETE FROM notes", "nonsense"])).status, 400);
  assert.deepEqual(await notes(live), ["Welcome", "Mine"]);

  const { savepoint } = ok(await post<{ savepoint: string }>("/migrations", ["DROP TABLE notes"]));
  await assert.rejects(notes(live), /no such table/);
  assert.equal(ok(await call<Usage>(`${app}/usage`)).writes, 2);
  ok(await post("/restores", savepoint));
  assert.deepEqual(await notes(live), ["Welcome", "Mine"]);
});
