// Records local D1's answers, which the tests of the D1 binding expect. In e2e, after a build:
//   npm install --no-save --ignore-scripts miniflare && node measure/local-d1.mjs
import { Miniflare } from "miniflare";
import { writeFileSync } from "node:fs";
import { answersOf, CASES } from "../build/d1/cases.js";

const local = new Miniflare({
  modules: true,
  script: "",
  host: "127.0.0.1",
  cf: false, // It would otherwise fetch a file from Cloudflare.
  telemetry: { enabled: false },
  d1Databases: Object.keys(CASES),
});
try {
  const answers = {};
  for (const [name, run] of Object.entries(CASES)) {
    answers[name] = await answersOf(run, await local.getD1Database(name));
  }
  const file = new URL("../src/d1/local-answers.json", import.meta.url);
  writeFileSync(file, `${JSON.stringify(answers, null, 2)}\n`);
} finally {
  await local.dispose();
}
