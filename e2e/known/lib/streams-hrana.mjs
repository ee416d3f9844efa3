// A Hrana stream over HTTP.
const value = (v) => (v.type === "null" ? null : String(v.value ?? v.base64));

/** Each call of `run` is one request, and gives {rows} or {error, code} for each statement. */
export function stream(org, name, edge) {
  let baton = null;
  const send = async (texts, close, options) => {
    const requests = texts.map((sql) => ({ type: "execute", stmt: { sql } }));
    const res = await org.pipeline(
      name,
      { baton, requests: close ? [...requests, { type: "close" }] : requests },
      edge,
      options,
    );
    if (!res.ok)
      return texts.map(() => ({
        status: res.status,
        code: res.json?.code,
        error: res.json?.error,
      }));
    baton = res.json.baton;
    return res.json.results
      .slice(0, texts.length)
      .map((it) =>
        it.type === "ok"
          ? { rows: it.response.result.rows.map((row) => row.map(value)) }
          : { code: it.error.code, error: it.error.message },
      );
  };
  return { run: (...texts) => send(texts, false), finish: (...texts) => send(texts, true), send };
}
