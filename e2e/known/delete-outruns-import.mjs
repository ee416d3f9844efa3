// Expected: a restore brings back a database or its copy. Trigger: the copy is an imported export, the
// source is deleted, and the fleet is lost at once. In the control, the backup catches up first.
import { repro } from "./lib/cluster.mjs";
import { loseFleet } from "./lib/lost-fleet.mjs";

/** Creates databases until one is on a shard that `fits`, and gives its name. */
async function createOn(org, prefix, fits, fields) {
  for (let n = 0; n < 500; n++) {
    const name = `${prefix}-${n}`;
    await org.create(name, fields);
    if (fits((await org.place(name)).shard)) return name;
  }
  throw new Error(`no shard fits the ${prefix}`);
}

async function transfer(org, name, path, options) {
  const headers = { authorization: `Bearer ${org.jwt}` };
  const res = await fetch(org.url(name) + path, { headers, ...options });
  if (!res.ok) throw new Error(`${path} got ${res.status}`);
  return res.arrayBuffer();
}

await repro(async () => {
  let source, copy;
  const org = await loseFleet({
    async prepare(org) {
      // The shard of `app` is the one whose log will just have been uploaded.
      const { shard } = await org.place("app");
      source = await createOn(org, "source", (it) => it !== shard);
      copy = await createOn(org, "copy", (it) => it === shard, {
        seed: { type: "database_upload" },
      });
      await org.must(source, "CREATE TABLE t AS SELECT 'precious' AS x");
    },
    async last(org) {
      const body = await transfer(org, source, "export");
      await transfer(org, copy, "v1/upload", { method: "POST", body });
      await org.must(copy, "SELECT x FROM t");
      const deleted = await org.manage("DELETE", `/databases/${source}`);
      if (!deleted.ok) throw new Error(`the delete got ${deleted.status}`);
    },
  });
  const [[tables]] = await org.must(copy, "SELECT count(*) FROM sqlite_schema WHERE name = 't'");
  const { status, rows } = await org.sql(source, "SELECT x FROM t");
  return [
    `${rows}` === "precious" || tables === "1",
    `after the restore, the source gives ${status} and the copy has ${tables} of 1 table`,
  ];
});
