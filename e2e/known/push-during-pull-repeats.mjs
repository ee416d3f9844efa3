// Expected: 1,001 changes are applied once, though they are pushed while a pull's answer is on its way.
// With --control, the pull ends first.
import { connect } from "@tursodatabase/sync";
import { CONTROL, repro, sleep, until, up, work } from "./lib/cluster.mjs";

await repro(async () => {
  const org = await up(["--sites", 1]).account("acme");
  await org.create("app");
  await org.must("app", "CREATE TABLE log (body)");
  let pullsAnswered = 0;
  const db = await connect({
    path: `${work}/local.db`,
    url: org.url("app"),
    authToken: org.jwt,
    fetch: async (url, request) => {
      const answer = await fetch(url, request);
      if (String(url).endsWith("pull-updates") && ++pullsAnswered > 1) await sleep(3000);
      return answer;
    },
  });
  await org.must("app", "INSERT INTO log VALUES ('theirs')");
  await db.exec("INSERT INTO log SELECT 'mine' FROM generate_series(1, 1001)");
  const pull = db.pull();
  await (CONTROL ? pull : until(30, () => pullsAnswered > 1));
  await db.push();
  await pull;
  await db.push();
  const [[count]] = await org.must("app", "SELECT count(*) FROM log WHERE body = 'mine'");
  return [count === "1001", `the server has ${count}`];
});
