// Promise: with the D1 binding "your own queries stay as they are", but for a table of differences (docs/use/import-export.md),
// and with nothing broken every call is served (docs/reference/guarantees.md).
// Trigger: a day's writes at 3.4 a second, sent at once. Each returns its row of 4 KB, as Drizzle's returning() does.
// Control: the same writes return only the row's id.
// It takes about 80 s on three cores, and gives up after 210 s.
import { CONTROL, repro, up } from "../lib/cluster.mjs";
import { d1 } from "../../../d1/build/index.js";
import { repeat } from "./lib/repeat.mjs";

const WRITES = 290_000;

await repro(async () => {
  const app = await up(["--sites", 1]).account("app");
  await app.create("db");
  const db = d1({ url: app.url("db"), token: app.jwt });
  await db.exec(
    "CREATE TABLE pages(id INTEGER PRIMARY KEY, views INTEGER, body TEXT)\nINSERT INTO pages VALUES (1, 0, hex(zeroblob(1900)))",
  );
  const view = db.prepare(
    `UPDATE pages SET views = views + 1 WHERE id = 1 RETURNING ${CONTROL ? "id" : "*"}`,
  );

  const { done, refusal } = await repeat(WRITES, () => view.all());
  const last = await db
    .prepare("DELETE FROM pages")
    .run()
    .then(
      () => null,
      (e) => e.message,
    );
  return [
    !refusal && !last,
    `after ${done} writes, a DELETE ${last ? `threw "${last.slice(0, 170)}"` : "succeeded"}`,
  ];
});
