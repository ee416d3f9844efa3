import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { Resolver } from "node:dns/promises";
import { once } from "node:events";
import type { IncomingMessage } from "node:http";
import { Agent, request } from "node:https";
import { text } from "node:stream/consumers";
import { connect } from "node:tls";
import { sleep } from "../support/wait.js";
import { NAMESPACE, secret } from "./cluster.js";

const PORT = 8443;

/** A client of a headless Service. As kube-proxy would, it sends each call to some ready pod. */
export class Service {
  private readonly dns = new Resolver();
  private readonly agent: Agent;

  constructor(
    private readonly name: string,
    private readonly ca: string,
  ) {
    this.dns.setServers([process.env.CLUSTER_DNS ?? ""]);
    this.agent = new Agent({ ca, servername: name, keepAlive: true });
  }

  /** That of a release, with the calls about its organization `acme`. */
  static async of(release: string) {
    const own = await secret(`${release}-fleet`);
    const service = new Service(`${release}.${NAMESPACE}.svc.cluster.local`, own["ca.crt"] ?? "");
    const adminToken = (JSON.parse(own["cluster.json"] ?? "") as { admin_token: string })
      .admin_token;
    const manage = (path: string, body: object) =>
      service.call(`/v1/organizations/acme/${path}`, adminToken, body);
    return { service, adminToken, manage };
  }

  /** It fails while no pod is ready. */
  addresses(): Promise<string[]> {
    return this.dns.resolve4(this.name);
  }

  /** It makes one attempt, which must get a 200. */
  async call(path: string, token: string, body?: object): Promise<unknown> {
    const addresses = await this.addresses();
    const sent = request({
      agent: this.agent,
      host: addresses[Math.floor(Math.random() * addresses.length)],
      port: PORT,
      path,
      method: body ? "POST" : "GET",
      headers: { authorization: `Bearer ${token}` },
      signal: AbortSignal.timeout(60_000),
    }).end(body && JSON.stringify(body));
    const [response] = (await once(sent, "response")) as [IncomingMessage];
    const answer = await text(response);
    assert.equal(response.statusCode, 200, answer);
    return JSON.parse(answer);
  }

  async serialNumberAt(host: string): Promise<string> {
    const socket = connect({ host, port: PORT, servername: this.name, ca: this.ca });
    await once(socket, "secureConnect");
    const { serialNumber } = socket.getPeerCertificate();
    socket.destroy();
    return serialNumber;
  }
}

/** A writer for each database, which notes its failures, its longest wait and what was confirmed. */
export class CheckedWrites {
  private readonly confirmed = new Map<string, string[]>();
  private readonly failures: string[] = [];
  private readonly writers: Promise<void>[] = [];
  private longestMs = 0;
  private stopping = false;

  constructor(
    private readonly service: Service,
    private readonly token: string,
  ) {}

  async begin(database: string): Promise<void> {
    await this.column(database, "CREATE TABLE log (id)");
    this.writers.push(this.write(database));
  }

  /** Asserts that no write has failed or is lost. Gives the longest wait since the last check. */
  async check(service = this.service): Promise<number> {
    assert.deepEqual(this.failures.splice(0), []);
    for (const [database, ids] of this.confirmed) {
      const expected = [...ids];
      assert.ok(expected.length > 0);
      const stored = new Set(await this.column(database, "SELECT id FROM log", service));
      assert.deepEqual(
        expected.filter((id) => !stored.has(id)),
        [],
      );
    }
    const longestMs = this.longestMs;
    this.longestMs = 0;
    return Math.round(longestMs);
  }

  async stop(): Promise<void> {
    this.stopping = true;
    await Promise.all(this.writers);
  }

  private async write(database: string): Promise<void> {
    const ids: string[] = [];
    this.confirmed.set(database, ids);
    while (!this.stopping) {
      const id = randomUUID();
      const start = performance.now();
      try {
        await this.column(database, `INSERT INTO log VALUES ('${id}')`);
        ids.push(id);
      } catch (error) {
        this.failures.push(`${new Date().toISOString()} ${database}: ${String(error)}`);
      }
      this.longestMs = Math.max(this.longestMs, performance.now() - start);
      await sleep(100);
    }
  }

  private async column(database: string, sql: string, service = this.service): Promise<unknown[]> {
    const { result } = (await service.call(`/db/acme/${database}/v1/execute`, this.token, {
      stmt: { sql },
    })) as { result: { rows: { value: unknown }[][] } };
    return result.rows.map((row) => row[0]?.value);
  }
}
