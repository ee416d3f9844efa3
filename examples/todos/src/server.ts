// Serves the page and Better Auth. No to-do passes through here: the page calls Flotilla itself.
import { createClient } from "@libsql/client";
import { LibsqlDialect } from "@libsql/kysely-libsql";
import { betterAuth } from "better-auth";
import { getMigrations } from "better-auth/db/migration";
import { toNodeHandler } from "better-auth/node";
import { jwt } from "better-auth/plugins";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";

function setting(name: string): string {
  const value = process.env[name];
  if (!value) {
    throw new Error(`set ${name}`);
  }
  return value;
}

const [edge, org] = [setting("FLOTILLA_URL"), setting("FLOTILLA_ORG")];
const urlOf = (database: string) => `${edge}/db/${org}/${database}/`;
const source = (name: string) => readFile(new URL(`../src/${name}`, import.meta.url), "utf8");

async function mint(database: string, body = {}): Promise<string> {
  const response = await fetch(
    `${edge}/v1/organizations/${org}/databases/${database}/auth/tokens`,
    {
      method: "POST",
      headers: { authorization: `Bearer ${setting("FLOTILLA_TOKEN")}` },
      body: JSON.stringify(body),
    },
  );
  if (!response.ok) {
    throw new Error(await response.text());
  }
  return ((await response.json()) as { jwt: string }).jwt;
}

const server = createServer().listen(Number(process.env.PORT ?? 3000), "127.0.0.1");
await once(server, "listening");
const origin = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;

const todos = createClient({ url: urlOf("todos"), authToken: await mint("todos") });
if ((await todos.execute("SELECT 1 FROM sqlite_schema")).rows.length === 0) {
  await todos.executeMultiple(`BEGIN; ${await source("schema.sql")} COMMIT`);
}

const accounts = { url: urlOf("accounts"), authToken: await mint("accounts") };
const options = {
  baseURL: origin,
  secret: setting("BETTER_AUTH_SECRET"),
  database: { dialect: new LibsqlDialect(accounts), type: "sqlite" as const },
  emailAndPassword: { enabled: true },
  plugins: [jwt()],
  telemetry: { enabled: false },
  logger: { level: "error" as const },
};
await (await getMigrations(options)).runMigrations();
const auth = betterAuth(options);

// The app key is public. It names the provider, and holds its keys.
const appKey = await mint("todos", {
  sign_in: { issuer: origin, audience: origin, jwks: await auth.api.getJwks() },
  changes: ["todos"],
});
const page = await source("index.html");
const handleAuth = toNodeHandler(auth);

server.on("request", (request, response) => {
  if (request.url?.startsWith("/api/auth/")) {
    void handleAuth(request, response);
  } else if (request.url === "/settings") {
    response.setHeader("content-type", "application/json");
    response.end(JSON.stringify({ url: urlOf("todos"), appKey }));
  } else {
    response.setHeader("content-type", "text/html; charset=utf-8");
    response.end(page);
  }
});
console.log(`Listening on ${origin}`);
