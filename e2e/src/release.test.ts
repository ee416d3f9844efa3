import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdtemp, rm, symlink } from "node:fs/promises";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { after, it } from "node:test";
import { promisify } from "node:util";
import { inConsole, signIn } from "./support/browser.js";
import { Cluster, LAUNCHER } from "./support/cluster.js";
import { run } from "./support/command.js";

const execute = promisify(execFile);

it("a release archive runs the main job and the console outside the checkout, through a link", async () => {
  const cluster = await Cluster.plan("release", ["--sites", "1"]);
  const home = await mkdtemp(join(tmpdir(), "flotilla release-"));
  after(() => rm(home, { recursive: true }));
  const archive = (await execute(join(dirname(LAUNCHER), "release"))).stdout.trim();
  await execute("tar", ["-xzf", archive, "-C", home, "--strip-components=1"]);
  const program = join(home, "link");
  await symlink("bin/flotilla", program);

  const started = await run([...cluster.upArguments, "--detach"], { program });
  assert.equal(started.status, 0, started.stderr);
  await cluster.load();
  const { account } = await cluster.newDatabase("create table t(a); insert into t values (42)");
  const where = ["--dir", cluster.dir, "--org", account.slug];

  const queried = await run(["shell", "app", "select a from t", ...where], { program });
  assert.equal(queried.stdout, "a\n--\n42\n");
  await inConsole(cluster, async (page) => {
    await signIn(page, cluster.file.admin_token);
    await page.getByText("Nothing is stuck.").waitFor();
  });
});
