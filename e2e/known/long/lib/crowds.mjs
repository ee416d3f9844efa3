// What the overload7 scripts share: a fleet of small hosts, and clients that cost their process little.
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { connect } from "node:net";
import { isAlive, sleep, up } from "../../lib/cluster.mjs";

const cores = /Cpus_allowed_list:\s*(\S+)/
  .exec(readFileSync("/proc/self/status", "utf8"))[1]
  .split(",")
  .flatMap((part) => {
    const [first, last = first] = part.split("-").map(Number);
    return Array.from({ length: last - first + 1 }, (_, i) => first + i);
  });
const pin = (pid, some) => {
  try {
    execFileSync("taskset", ["-a", "-cp", some.join(), String(pid)], { stdio: "ignore" });
  } catch {
    /* a thread has ended meanwhile */
  }
};

/** About 40 microseconds of SQLite's time, as a small join takes. That is short enough to run on a host's loop. */
export const WORK =
  "(WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM c WHERE i < 200) SELECT count(*) FROM c)";
export const READ = `SELECT ${WORK}`;

/**
 * Three hosts, of which `host` has `hostCores` cores to itself. The script has one more, and the other nodes share the rest.
 * `near` is that host's own edge, and `far` are the others. `make` creates databases that the host leads.
 */
export async function smallFleet({
  hostCores = Number(process.env.HOST_CORES ?? 1),
  args = [],
} = {}) {
  if (cores.length < hostCores + 2) throw new Error(`it needs ${hostCores + 2} cores`);
  process.env.FLOTILLA_JAVA_OPTS = `${process.env.FLOTILLA_JAVA_OPTS ?? ""} -XX:ActiveProcessorCount=${hostCores}`;
  const cluster = up(args);
  await cluster.clean();
  const host = cluster.withRole("host")[0];
  const near = cluster.edges.find((edge) => edge.site === host.site),
    far = cluster.edges.filter((edge) => edge !== near);
  let made = 0;
  const make = async (account, n = 1, table = "CREATE TABLE t (k INTEGER PRIMARY KEY, v)") => {
    const names = [];
    for (let tries = 0; names.length < n; tries++) {
      if (tries > 10 * n + 30) throw new Error("too few databases were placed on the host");
      const name = `db${made++}`;
      if (
        !(await account.create(name, {}, near)).ok ||
        (await account.place(name)).leader !== host.name
      )
        continue;
      if (!table || (await account.sql(name, table, near)).rows) names.push(name);
    }
    return names;
  };
  const shareCores = () => {
    for (const node of cluster.nodes)
      if (isAlive(node.pid))
        pin(node.pid, node === host ? cores.slice(0, hostCores) : cores.slice(hostCores + 1));
    pin(process.pid, [cores[hostCores]]);
  };
  return { cluster, host, near, far, make, shareCores };
}

/** One keep-alive connection. `post` gives {status, text}, with a status of 0 if the connection ended first. */
export function connection(edge) {
  let waiting = null,
    pending = "";
  const socket = connect(new URL(edge.url).port, "127.0.0.1").setNoDelay().setEncoding("latin1");
  const end = (answer) => {
    const done = waiting;
    waiting = null;
    done?.(answer);
  };
  socket
    .on("error", () => {})
    .on("close", () => end({ status: 0, text: "" }))
    .on("data", (text) => {
      pending += text;
      const body = pending.indexOf("\r\n\r\n") + 4;
      if (
        body < 4 ||
        pending.length < body + Number(/content-length: (\d+)/i.exec(pending)?.[1] ?? 0)
      )
        return;
      const answer = { status: Number(pending.slice(9, 12)), text: pending.slice(body) };
      pending = "";
      end(answer);
    });
  const post = (path, token, body) =>
    new Promise((done) => {
      if (socket.destroyed) return done({ status: 0, text: "" });
      waiting = done;
      socket.write(
        `POST ${path} HTTP/1.1\r\nhost: 127.0.0.1\r\nauthorization: Bearer ${token}\r\ncontent-length: ${body.length}\r\n\r\n${body}`,
      );
    });
  return { post, close: () => socket.destroy(), isClosed: () => socket.destroyed };
}

/** A client on a connection of its own. With `keepsStream` it sends each answer's baton with its next statement, as a driver's connection does. */
export function client(edge, account, name, { keepsStream = false, token = account.jwt } = {}) {
  const link = connection(edge),
    path = `/db/${account.slug}/${name}/v3/pipeline`;
  let baton = "null";
  const run = async (sql) => {
    const began = performance.now();
    const answer = await link.post(
      path,
      token,
      `{"baton":${baton},"requests":[{"type":"execute","stmt":{"sql":"${sql}"}}${keepsStream ? "" : ',{"type":"close"}'}]}`,
    );
    if (keepsStream && answer.status !== 429)
      baton = /"baton":("[^"]*")/.exec(answer.text)?.[1] ?? "null";
    const code =
      answer.status === 200 && !answer.text.includes('"type":"error"')
        ? "ok"
        : `${answer.status} ${/"code":"(\w+)"/.exec(answer.text)?.[1] ?? ""}`.trim();
    return { ...answer, code, ms: performance.now() - began };
  };
  return { run, close: link.close, isClosed: link.isClosed };
}

/** Counts outcomes and their waits. */
export class Tally {
  constructor() {
    this.reset();
  }
  reset() {
    Object.assign(this, { codes: {}, waits: [], since: performance.now() });
  }
  add({ code, ms }) {
    this.codes[code] = (this.codes[code] ?? 0) + 1;
    this.waits.push(ms);
  }
  get failed() {
    return this.waits.length - (this.codes.ok ?? 0);
  }
  wait(part) {
    return Math.round(
      Float64Array.from(this.waits).sort()[
        Math.min(this.waits.length - 1, Math.floor(part * this.waits.length))
      ] ?? 0,
    );
  }
  toString() {
    const rate = Math.round(((this.codes.ok ?? 0) / (performance.now() - this.since)) * 1000);
    return `${JSON.stringify(this.codes)}, ${rate} a second, waits of ${this.wait(0.5)}/${this.wait(0.99)}/${this.wait(1)} ms (median, p99, longest)`;
  }
}

/**
 * `n` clients connect at leisure. After `start`, each sends `sql` again after each answer, and rests for `restMs` after a failure. They end with `stop`, or after 200 s.
 * `start` calls `meanwhile` with the number of clients that have begun.
 */
export async function crowd(n, newClient, sql, { restMs = 100 } = {}) {
  const tally = new Tally(),
    clients = [],
    loops = [];
  let end = Infinity;
  for (let i = 0; i < n; i++) {
    clients.push(newClient(i));
    if (i % 100 === 99 || i === n - 1)
      await Promise.all(clients.slice(i - (i % 100)).map((it) => it.run("SELECT 1")));
  }
  const repeat = async (it) => {
    while (Date.now() < end && !it.isClosed()) {
      const answer = await it.run(sql);
      tally.add(answer);
      if (answer.code !== "ok" && restMs) await sleep(restMs);
    }
    it.close();
  };
  const start = (meanwhile = () => {}) => {
    end = Date.now() + 200000;
    tally.reset();
    clients.forEach((it, i) => {
      meanwhile(i);
      loops.push(repeat(it));
    });
  };
  return {
    tally,
    start,
    stop: () => {
      end = 0;
      return Promise.all(loops);
    },
  };
}

/** Sends `sql` every `gapMs` for `seconds`, each time from an idle client or a new one. */
export async function probe(seconds, gapMs, newClient, sql) {
  const tally = new Tally(),
    idle = [],
    sent = [];
  for (const end = Date.now() + seconds * 1000; Date.now() < end; await sleep(gapMs)) {
    const it = idle.pop() ?? newClient();
    sent.push(
      it.run(sql).then((answer) => {
        tally.add(answer);
        if (!it.isClosed()) idle.push(it);
      }),
    );
  }
  return {
    tally,
    done: Promise.all(sent).then(() => {
      idle.forEach((it) => it.close());
      return tally;
    }),
  };
}
