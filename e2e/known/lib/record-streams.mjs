// Requests on a stream that stays open.
/** Gives the call's answer, with its `baton` and the `code` of its first error. */
export async function step(org, name, edge, baton, sqls, { close = false } = {}) {
  const requests = [
    ...sqls.map((sql) => ({ type: "execute", stmt: { sql } })),
    ...(close ? [{ type: "close" }] : []),
  ];
  const res = await org.pipeline(name, { baton, requests }, edge);
  return {
    ...res,
    baton: res.json?.baton,
    code:
      res.json?.code ??
      res.json?.results?.find((r) => r.error)?.error.code ??
      (res.ok ? undefined : "NO_ANSWER"),
  };
}

/** Counts equal values. */
export const tally = (values) =>
  JSON.stringify(values.reduce((n, v) => ({ ...n, [v]: (n[v] ?? 0) + 1 }), {}));
