import assert from "node:assert/strict";
import { once } from "node:events";
import { writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { after, it } from "node:test";
import { run } from "./support/command.js";
import { Fleet } from "./support/fleet.js";

const EXPIRY = "2999-01-01T00:00:00Z";
const fleet = await Fleet.create();
const signers = new Set<string>();

/** It stands for the bucket, for the service that trades tokens for keys, and for a pod's agent. */
const mock = createServer((request, response) => {
  void text(request).then((body) => {
    if (body.includes("WebIdentityToken=pod-token")) {
      response.end(
        `<AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials>
        <AccessKeyId>TRADED</AccessKeyId><SecretAccessKey>secret</SecretAccessKey>
        <SessionToken>session</SessionToken><Expiration>${EXPIRY}</Expiration>
        </Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>`,
      );
    } else if (request.url === "/agent") {
      const keys = { AccessKeyId: "LENT", SecretAccessKey: "secret", Token: "session" };
      response.end(JSON.stringify({ ...keys, Expiration: EXPIRY }));
    } else {
      const key = /Credential=(\w+)/.exec(request.headers.authorization ?? "")?.[1];
      signers.add([key, request.headers["x-amz-security-token"]].join(" ").trim());
      response.writeHead(403).end();
    }
  });
}).listen(0, "127.0.0.1");
await once(mock, "listening");
const url = `http://127.0.0.1:${(mock.address() as AddressInfo).port}`;

after(async () => {
  mock.close();
  await fleet.destroy();
});

// The SDK must find nothing of this machine's, and ask nobody but the mock.
for (const name of Object.keys(process.env).filter((it) => /^AWS_|_proxy$/i.test(it))) {
  Reflect.deleteProperty(process.env, name);
}
Object.assign(process.env, {
  AWS_EC2_METADATA_DISABLED: "true",
  AWS_EC2_METADATA_SERVICE_ENDPOINT: url,
  AWS_ENDPOINT_URL: url,
  AWS_ENDPOINT_URL_STS: url,
  AWS_CONFIG_FILE: "/dev/null",
  AWS_SHARED_CREDENTIALS_FILE: "/dev/null",
  AWS_REGION: "us-east-1",
});
const agent = { AWS_CONTAINER_CREDENTIALS_FULL_URI: `${url}/agent` };

function init(access: object) {
  const roles = ["edge", "routing", "host", "control"];
  const node = { name: "a", site: "a", region: "a", roles, port: 1, metrics_port: 2, http_port: 3 };
  const s3 = { bucket: "backups", endpoint: url, ...access };
  return fleet.configure("init", { nodes: [node], backup: { s3 } });
}

async function signersWith(access: object, env: Record<string, string>): Promise<string[]> {
  assert.equal((await init(access)).stderr, "");
  signers.clear();
  await run(["backup", "verify", "--dir", fleet.dir], { env });
  return [...signers];
}

it("a bucket takes a pod's keys if it is told to", async () => {
  const file = join(fleet.root, "token");
  await writeFile(file, "pod-token");
  const identity = { AWS_WEB_IDENTITY_TOKEN_FILE: file, AWS_ROLE_ARN: "arn:aws:iam::1:role/test" };

  assert.deepEqual(await signersWith({ sdk_credentials: true }, identity), ["TRADED session"]);
  assert.deepEqual(await signersWith({ sdk_credentials: true }, agent), ["LENT session"]);
});

it("and otherwise only the keys that it is given, here in variables", async () => {
  Object.assign(fleet.env, { KEY: "GIVEN", SECRET: "secret" });
  const keys = { access_key_id: { env: "KEY" }, secret_access_key: { env: "SECRET" } };

  assert.deepEqual(await signersWith(keys, agent), ["GIVEN"]);
  assert.match((await init({})).stderr, /give either access_key_id/);
  assert.match((await init({ ...keys, sdk_credentials: true })).stderr, /give either/);
});
