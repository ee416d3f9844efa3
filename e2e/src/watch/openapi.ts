// Holds the API's description to the running edge. A new route needs only its entry, with examples.
import { Ajv2020 } from "ajv/dist/2020.js";
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { before, describe, it } from "node:test";
import { parse } from "yaml";
import { ok } from "../support/http.js";
import { Account } from "../support/account.js";
import { runJob } from "../support/jobs.js";
import { ISSUER, ProviderKey } from "../support/provider.js";
import { cluster } from "./cluster.js";

type Content = Record<string, { schema?: object; example?: unknown }>;

interface Parameter {
  name: string;
  in: string;
  example?: string | number;
}

interface Operation {
  operationId: string;
  security: Record<string, []>[];
  parameters?: Parameter[];
  requestBody?: { content: Content };
  responses: Record<string, { content?: Content }>;
}

/** What a try changes of an operation's example. */
interface Changes {
  token?: string;
  parameters?: Record<string, string>;
  body?: string;
}

const source = join(import.meta.dirname, "../../../server/src/main/resources/openapi.yaml");
const file = parse(readFileSync(source, "utf8")) as object;
const { paths } = resolve(file) as { paths: Record<string, Record<string, Operation>> };
const operations = Object.entries(paths).flatMap(([path, methods]) =>
  Object.entries(methods).map(([method, it]) => ({ ...it, path, method: method.toUpperCase() })),
);
const ajv = new Ajv2020({ allowUnionTypes: true, formats: { "date-time": /^\d{4}-.+T.+Z$/ } });

/** Follows references, and closes each object, so that a field that is not described is an error. */
function resolve(node: unknown): unknown {
  if (Array.isArray(node)) {
    return node.map(resolve);
  }
  if (typeof node !== "object" || node === null) {
    return node;
  }
  if ("$ref" in node) {
    const steps = String(node.$ref).split("/").slice(1);
    return resolve(steps.reduce((at, step) => (at as Record<string, object>)[step] ?? {}, file));
  }
  const fields = Object.entries(node).map(([key, value]) => [key, resolve(value)] as const);
  return {
    ...("properties" in node && { additionalProperties: false }),
    ...Object.fromEntries(fields),
  };
}

let acme: Account;
let stranger: Account;
/** The values that no example can know. */
let assigned: Record<string, string>;

async function tokenOf(account: Account, operation: Operation): Promise<string> {
  const [kind] = Object.keys(operation.security[0] ?? {});
  if (kind === "user" || kind === "app") {
    // A stranger has no database of this name, and its group's token is refused just as well.
    return account === acme ? mintForEndUser(kind) : account.groupToken();
  }
  return kind === "admin"
    ? cluster.file.admin_token
    : kind === "api"
      ? account.token
      : kind
        ? account.groupToken()
        : "";
}

const providerKey = new ProviderKey();

async function mintForEndUser(kind: "user" | "app"): Promise<string> {
  const jwks = { keys: [providerKey.jwk] };
  const body = kind === "user" ? { user: { sub: "ann" } } : { sign_in: { ...ISSUER, jwks } };
  return ok(await acme.call<{ jwt: string }>("/databases/shop/auth/tokens", { body })).jwt;
}

/** The fleet will call this node, so it gets an address of the test's own. */
function spareNode(): object {
  const example = paths["/admin/v1/nodes/{node}"]?.put?.requestBody?.content["application/json"];
  return { ...(example?.example as object), host: "127.0.0.1", port: cluster.port + 20 };
}

/** Makes the call, and checks its answer against what is described for `status`. */
async function check(operation: (typeof operations)[number], status: string, changes: Changes) {
  let path = operation.path;
  const query = new URLSearchParams();
  for (const parameter of operation.parameters ?? []) {
    const value =
      changes.parameters?.[parameter.name] ??
      assigned[parameter.name] ??
      parameter.example?.toString();
    if (parameter.in === "path") {
      path = path.replace(`{${parameter.name}}`, value ?? "");
    } else if (value !== undefined) {
      query.set(parameter.name, value);
    }
  }
  const [request] = Object.values(operation.requestBody?.content ?? {});
  const example = operation.operationId === "putNode" ? spareNode() : request?.example;
  if (request?.schema) {
    assert.ok(ajv.validate(request.schema, example), `the example: ${ajv.errorsText()}`);
  }
  const response = await fetch(`${cluster.edge(0)}${path}?${query.toString()}`, {
    method: operation.method,
    headers: { authorization: `Bearer ${changes.token ?? (await tokenOf(acme, operation))}` },
    body: changes.body ?? (typeof example === "string" ? example : JSON.stringify(example)),
  });
  const type = response.headers.get("content-type")?.split(";")[0] ?? "";
  // A stream of events has no end.
  const text =
    type === "text/event-stream" ? String(await response.body?.cancel()) : await response.text();
  assert.equal(
    String(response.status),
    status,
    `expected ${status}, got ${response.status} ${text}`,
  );

  const described = operation.responses[status]?.content;

  assert.ok(described ? type in described : text === "", `${status} has the type "${type}"`);
  const schema = described?.[type]?.schema;
  if (schema) {
    assert.ok(
      ajv.validate(schema, JSON.parse(text)),
      `${status} ${text}: ${JSON.stringify(ajv.errors)}`,
    );
  }
}

/** How to get each answer. A 409 mostly comes of doing the same thing again. */
async function provoke(operation: Operation, status: string): Promise<Changes> {
  const named = operation.parameters?.filter((it) => it.in === "path").at(-1)?.name;
  if (operation.operationId === "deleteOrganization" && ["200", "409"].includes(status)) {
    // The other examples still need theirs, so these get an organization of their own.
    const account =
      status === "200" ? await cluster.newAccount() : (await cluster.newDatabase()).account;
    return { parameters: { org: account.slug } };
  }
  switch (status) {
    case "400":
      return operation.requestBody
        ? { body: "[" }
        : { parameters: { limit: "0", expiration: "soon", to: "soon" } };
    case "401":
      return { token: "nonsense" };
    case "403":
      return {
        token: await (operation.parameters?.some((it) => it.name === "org")
          ? tokenOf(stranger, operation)
          : acme.groupToken()),
      };
    case "404":
      return { parameters: { [named ?? "organization"]: "999999" } };
    case "409":
      return named === "node" ? { parameters: { node: "site-1-a" } } : {};
    default:
      if (operation.operationId === "signIn") {
        return { body: JSON.stringify({ jwt: providerKey.jwt() }) };
      }
      if (operation.operationId === "removeNode") {
        ok(
          await cluster.admin("/nodes/site-1-b", {
            method: "PUT",
            body: { ...spareNode(), drain: true },
          }),
        );
        await cluster.healthy();
      }
      return {};
  }
}

describe("the OpenAPI file", () => {
  // What the examples speak of.
  before(async () => {
    const made = await cluster.admin<{ api_token: string }>("/organizations", {
      body: { slug: "acme" },
    });
    acme = new Account(cluster, "acme", ok(made).api_token);
    await acme.create(
      "shop",
      `CREATE TABLE orders (id INTEGER PRIMARY KEY);
      CREATE TABLE libsql_operations (name, who, steps);
      INSERT INTO libsql_operations VALUES ('order', 'user', '["SELECT $uid, :id"]')`,
    );
    const job = await runJob(acme, { select: {}, sql: "SELECT 1 AS n", read_only: true });
    assigned = { job: job.id };
    await acme.create("imported");
    stranger = await cluster.newAccount();
  });

  it("describes every route of the edge's table, and no other", async () => {
    const { routes } = ok(await cluster.admin<{ routes: string[] }>("/routes"));
    const described = operations.filter(({ path }) => !path.startsWith("/db/"));
    assert.deepEqual(
      described.map(({ method, path }) => `${method} ${path}`).sort(),
      routes.sort(),
    );
  });

  // The deletes come last, as they remove what the other examples speak of.
  const isDelete = ({ method }: { method: string }) => Number(method === "DELETE");
  for (const operation of operations.toSorted((a, b) => isDelete(a) - isDelete(b))) {
    it(`gives the real answers of ${operation.method} ${operation.path}`, async () => {
      const errors = Object.keys(operation.responses).filter((status) => /^4(?!09)/.test(status));
      // A restore succeeds only once a shard has lost its disks, as in the drills of the backup.
      const success = operation.operationId === "restoreShard" ? [] : ["200"];
      // A region's restore needs a second region even to be refused: see region-restore.test.ts.
      const outcomes =
        operation.operationId === "restoreRegion"
          ? []
          : [...success, ...("409" in operation.responses ? ["409"] : [])];
      for (const status of [...errors, ...outcomes]) {
        await check(operation, status, await provoke(operation, status));
      }
    });
  }
});
