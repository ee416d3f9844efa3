import assert from "node:assert/strict";
import { mkdir, readdir, readFile, rename, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { it } from "node:test";
import { backedUp, backupStatus } from "./support/backup.js";
import { Cluster, flotilla } from "./support/cluster.js";
import { run } from "./support/command.js";
import { ok } from "./support/http.js";
import { eventually } from "./support/wait.js";
