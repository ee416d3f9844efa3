import { connect } from "@tursodatabase/sync";
import { work } from "./cluster.mjs";

/** Makes a change in a replica of a new database, pushes it, and asks both sides for one value. */
export async function push(org, name, setup, change, query) {
  await org.create(name);
  await org.pipeline(name, { requests: [{ type: "sequence", sql: setup }, { type: "close" }] });
  const db = await connect({ path: `${work}/${name}.db`, url: org.url(name), authToken: org.jwt });
  await db.exec(change);
  const refused = await db.push().then(
    () => false,
    () => true,
  );
  const [local] = Object.values(await (await db.prepare(query)).get());
  return { refused, same: String(local) === (await org.must(name, query))[0][0] };
}
