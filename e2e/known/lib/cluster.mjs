// Starts a real cluster of the checkout in the working folder, and drives it from outside.
import { execFileSync, spawn, spawnSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";

const PORT = process.env.PORT ?? "9600";
/** With --control, a script leaves its trigger out, and must then pass. */
export const CONTROL = process.argv.includes("--control");
export const sleep = (ms) => new Promise((done) => setTimeout(done, ms));

/** One HTTP call. A status of 0 means that no answer came. */
export async function call(url, token, method, body, { headers, timeoutMs = 40000 } = {}) {
  try {
    const res = await fetch(url, {
      method,
      headers: { authorization: `Bearer ${token}`, "content-type": "application/json", ...headers },
      body: JSON.stringify(body),
      signal: AbortSignal.timeout(timeoutMs),
    });
    return { status: res.status, ok: res.ok, json: await res.json().catch(() => null) };
  } catch (e) {
    return { status: 0, ok: false, json: { error: String(e) } };
  }
}

/** Repeats `attempt` until it gives something truthy; gives null after `seconds`. */
export async function until(seconds, attempt) {
  for (const end = Date.now() + seconds * 1000; Date.now() < end; await sleep(100)) {
    const got = await attempt();
    if (got) return got;
  }
  return null;
}

// Process ids are soon used again, so a process is known by its id and the time of its start.
const starts = new Map();
function startOf(pid) {
  try {
    const fields = readFileSync(`/proc/${pid}/stat`, "utf8").split(") ").at(-1).split(" ");
    return fields[0] === "Z" ? null : fields[19];
  } catch {
    return null;
  }
}
export function remember(pid) {
  starts.set(pid, startOf(pid));
  return pid;
}
export const isAlive = (pid) => startOf(pid) !== null && startOf(pid) === starts.get(pid);
const runs = ({ pid }) => isAlive(pid);

class Cluster {
  constructor(dir) {
    Object.assign(this, { dir }, JSON.parse(readFileSync(join(dir, "cluster.json"))));
    for (const node of this.nodes) remember(node.pid);
  }
  node(name) {
    return this.nodes.find((n) => n.name === name);
  }
  withRole(role) {
    return this.nodes.filter((n) => n.roles.includes(role));
  }
  async kill(node, signal = "SIGKILL") {
    if (runs(node)) process.kill(node.pid, signal);
    await until(60, () => !runs(node));
  }
  restart(node) {
    const child = spawn(node.command[0], node.command.slice(1), {
      stdio: "ignore",
      detached: true,
    });
    child.unref();
    node.pid = remember(child.pid);
  }
  admin(method, path, body) {
    return call(`${this.edges[0].url}/admin/v1${path}`, this.admin_token, method, body);
  }
  clean() {
    return until(90, async () => {
      const status = (await this.admin("GET", "/status")).json;
      return status?.ready && !status.stuck.length;
    });
  }
  async account(slug) {
    const made = await this.admin("POST", "/organizations", { slug });
    if (!made.ok) throw new Error(`cannot create an account: ${made.status}`);
    const token = made.json.api_token;
    const manage = (method, path, body, edge = this.edges[0]) =>
      call(`${edge.url}/v1/organizations/${slug}${path}`, token, method, body);
    const jwt = (await manage("POST", "/groups/default/auth/tokens")).json.jwt;
    const url = (name, edge = this.edges[0]) => `${edge.url}/db/${slug}/${name}/`;
    const pipeline = (name, body, edge, options) =>
      call(`${url(name, edge)}v3/pipeline`, jwt, "POST", body, options);
    /** One statement: {rows} with values as strings, or {error, status}. */
    const sql = async (name, text, edge) => {
      const res = await pipeline(
        name,
        { requests: [{ type: "execute", stmt: { sql: text } }, { type: "close" }] },
        edge,
      );
      const first = res.json?.results?.[0];
      if (first?.type !== "ok")
        return { status: res.status, error: first?.error ?? res.json ?? "no answer" };
      return {
        status: res.status,
        rows: first.response.result.rows.map((row) =>
          row.map((v) => (v.type === "null" ? null : String(v.value ?? v.base64))),
        ),
      };
    };
    const create = (name, fields = {}, edge) =>
      manage("POST", "/databases", { name, group: "default", ...fields }, edge);
    const must = async (name, text) => {
      const rows = await until(30, async () => (await sql(name, text)).rows);
      if (!rows) throw new Error(`${text} failed`);
      return rows;
    };
    const place = async (name) =>
      (await this.admin("GET", `/organizations/${slug}/databases/${name}`)).json;
    return { slug, token, jwt, manage, url, pipeline, sql, must, create, place };
  }
  async stop() {
    for (const node of this.nodes) await this.kill(node);
    spawnSync("bin/flotilla", ["down", "--dir", this.dir]);
  }
}

const clusters = [];
/** A folder that is removed at the end, unless KEEP is set. */
export const work = mkdtempSync(join(tmpdir(), "repro-"));

/** Runs `flotilla up ARGS`. */
export function up(args = [], dir = join(work, "cluster")) {
  execFileSync(
    "bin/flotilla",
    ["up", "--dir", dir, "--port", PORT, "--detach", ...args.map(String)],
    { stdio: ["ignore", "ignore", "inherit"] },
  );
  clusters.push(new Cluster(dir));
  return clusters.at(-1);
}

/** Runs `check`, which gives [held, what was seen]. Exits with 0 if the promise held, 1 if it broke, and 2 if it could not run. */
export async function repro(check) {
  const end = async (code, figure) => {
    for (const cluster of clusters) await cluster.stop();
    if (!process.env.KEEP) rmSync(work, { recursive: true, force: true });
    console.log(`${["held", "BROKEN", "could not run"][code]}: ${figure}`);
    process.exit(code);
  };
  for (const signal of ["SIGTERM", "SIGINT"]) process.on(signal, () => end(2, signal));
  try {
    const [held, figure] = await check();
    await end(held ? 0 : 1, figure);
  } catch (e) {
    await end(2, String(e.stack).replace(/\s+/g, " "));
  }
}
