import { execFile } from "node:child_process";
import { join } from "node:path";
import { promisify } from "node:util";

const ROOT = join(import.meta.dirname, "../../..");
const execute = promisify(execFile);

const PACKAGES = {
  "3.44.2": ["h2797004_0", "ee2c4d724a3ed60d5b458864d66122fb84c6ce1df62f735f90d8db17b66cd88a"],
  "3.49.1": ["hee588c1_2", "a086289bf75c33adc1daed3f1422024504ffb5c3c8b3285c49f025c29708ed16"],
} as const;

export const skip = process.arch !== "x64" && "older SQLites are pinned only for x86-64";

/** Has the build fetch an older SQLite as it does its own, and gives the library's path. */
export async function olderSqlite(version: keyof typeof PACKAGES): Promise<string> {
  const [build, sha256] = PACKAGES[version];
  const folder = join(ROOT, "target", `sqlite-${version}`);
  const settings = [
    `-Dsqlite.package=linux-64/libsqlite-${version}-${build}.conda`,
    `-Dsqlite.sha256=${sha256}`,
    `-Dsqlite.folder=${folder}`,
    `-Dprogram=${folder}`,
  ];
  const env = { ...process.env, JAVA_HOME: (await execute(`${ROOT}/bin/find-jdk`)).stdout.trim() };
  await execute("mvn", ["-B", "-q", "-pl", "sqlite", ...settings, "exec:exec@sqlite"], {
    cwd: ROOT,
    env,
  });
  return join(folder, "libsqlite3.so");
}
