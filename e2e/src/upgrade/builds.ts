// Two installed releases, one level apart: this source with an older SQLite, and the next release.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { cp, mkdir, readdir, readFile, writeFile } from "node:fs/promises";
import { basename, join } from "node:path";
import { promisify } from "node:util";
import { flotilla } from "../support/cluster.js";
import type { Node } from "../support/node.js";
import { olderSqlite } from "../support/sqlite.js";
import { editsFor, isEager, NEXT_NAME, type Edit } from "./next-release.js";

const ROOT = join(import.meta.dirname, "../../..");
const SOURCE = join(ROOT, "server/src/main/java/dev/flotilla");
const execute = promisify(execFile);

export const OLD_SQLITE = "3.49.1";

/** A release, laid out as its archive is. */
export class Build {
  private constructor(
    readonly name: string,
    readonly level: number,
    private readonly home: string,
  ) {}

  static async makePair(folder: string): Promise<{ old: Build; next: Build }> {
    const name = (await flotilla("--version")).trim().replace("flotilla ", "");
    const source = await readFile(join(SOURCE, "runtime/Release.java"), "utf8");
    const level = Number(/NEWEST_LEVEL = (\d+)/.exec(source)?.[1]);
    const old = new Build(name, level, join(folder, "old"));
    const next = new Build(NEXT_NAME, level + 1, join(folder, "next"));
    const [library] = await Promise.all([
      olderSqlite(OLD_SQLITE),
      old.install(),
      next.install().then(() => next.edit(editsFor(next.level))),
    ]);
    await cp(library, old.lib("libsqlite3.so"));
    if (!isEager("sqlite")) {
      await cp(library, next.lib(`libsqlite3-level${level}.so`));
    }
    return { old, next };
  }

  get launcher(): string {
    return join(this.home, "bin/flotilla");
  }

  commandFor({ entry }: Node): string[] {
    return [this.launcher, ...entry.command.slice(entry.command.indexOf("node"))];
  }

  private lib(file = ""): string {
    return join(this.home, "lib", file);
  }

  private async install(): Promise<void> {
    await cp(join(ROOT, "bin"), join(this.home, "bin"), { recursive: true });
    await cp(join(ROOT, "target/program"), this.lib(), {
      recursive: true,
      filter: (file) => !basename(file).includes(".aot"),
    });
    const options = "node-jvm.options";
    await cp(join(ROOT, "server/src/main/resources", options), this.lib(options));
  }

  private async edit(edits: Edit[]): Promise<void> {
    const classes = join(this.home, "classes");
    await mkdir(classes);
    const sources = [];
    for (const file of new Set(edits.map((it) => it.file))) {
      let text = await readFile(join(SOURCE, `${file}.java`), "utf8");
      for (const { find, put } of edits.filter((it) => it.file === file)) {
        assert.equal(text.split(find).length, 2, `${file} must have ${String(find)} once`);
        text = text.replace(find, put);
      }
      const copy = join(this.home, `${basename(file)}.java`);
      await writeFile(copy, text);
      sources.push(copy);
    }
    const jdk = (await execute(join(ROOT, "bin/find-jdk"))).stdout.trim();
    const options = ["-proc:none", "-parameters", "-cp", this.lib("flotilla.jar"), "-d", classes];
    await execute(join(jdk, "bin/javac"), [...options, ...sources]);
    const jar = (await readdir(this.lib())).find((it) => it.startsWith("flotilla-server"));
    await execute(join(jdk, "bin/jar"), ["-uf", this.lib(jar), "-C", classes, "."]);
  }
}
