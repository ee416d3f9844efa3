import { spawn } from "node:child_process";
import { randomBytes } from "node:crypto";
import { join } from "node:path";
import { createInterface } from "node:readline";
import type { TestContext } from "node:test";
import type { Account } from "./account.js";

/** Runs the server of one of the examples until the test ends, and gives its URL. */
export async function startExample(
  name: string,
  account: Account,
  test: TestContext,
): Promise<string> {
  const program = join(import.meta.dirname, "../../../examples", name, "build/server.js");
  const server = spawn(process.execPath, [program], {
    env: {
      FLOTILLA_URL: account.cluster.edge(0),
      FLOTILLA_ORG: account.slug,
      FLOTILLA_TOKEN: account.token,
      PORT: "0",
      BETTER_AUTH_SECRET: randomBytes(32).toString("hex"),
    },
    stdio: ["ignore", "pipe", "inherit"],
  });
  test.after(() => server.kill());
  const firstLine = await createInterface(server.stdout)[Symbol.asyncIterator]().next();
  return String(firstLine.value).replace("Listening on ", "");
}
