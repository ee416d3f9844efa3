// Expected: @tursodatabase/sync 0.4.4 opens a replica. With --control, the current client does.
import { CONTROL, repro, up, work } from "./lib/cluster.mjs";

await repro(async () => {
  const { connect } = await import(CONTROL ? "@tursodatabase/sync" : "old-turso-sync");
  const org = await up(["--sites", 1]).account("acme");
  await org.create("app");
  await org.must("app", "CREATE TABLE notes (id INTEGER PRIMARY KEY, body)");
  return connect({ path: `${work}/local.db`, url: org.url("app"), authToken: org.jwt }).then(
    () => [true, "it opened"],
    (error) => [false, error.message],
  );
});
