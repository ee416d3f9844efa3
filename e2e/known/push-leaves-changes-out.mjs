// Expected: after a push of @tursodatabase/sync, the server has what the replica has.
// With --control, the replica makes each change in another way.
import { CONTROL, repro, up } from "./lib/cluster.mjs";
import { push } from "./lib/push.mjs";

const SETUP = `
  CREATE TABLE notes (id INTEGER PRIMARY KEY, a, b); INSERT INTO notes VALUES (1, 0, 0)`;

await repro(async () => {
  const org = await up(["--sites", 1]).account("acme");
  const differing = [];
  for (const [name, query, trigger, control] of [
    [
      "copy",
      "SELECT count(*) FROM copy",
      "CREATE TABLE copy AS SELECT a FROM notes",
      "CREATE TABLE copy (a); INSERT INTO copy SELECT a FROM notes",
    ],
    ["version", "PRAGMA user_version", "PRAGMA user_version = 4", "CREATE TABLE version (n)"],
  ]) {
    const { refused, same } = await push(org, name, SETUP, CONTROL ? control : trigger, query);
    if (!same) differing.push(`${name} ${refused ? "with an error" : "in silence"}`);
  }
  return [!differing.length, `these differ: ${differing.join(", ") || "none"}`];
});
