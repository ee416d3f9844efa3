// Promise: `httpsSecret` gives the edges a certificate of your own, and a change of a setting replaces each pod that it concerns.
// Trigger: a release that was installed with the defaults gets `httpsSecret` in a `helm upgrade`.
// With --control, the release has had that Secret from its install, and the upgrade changes another setting. See lib/kubernetes.mjs for what it needs.
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { connect } from "node:tls";
import { CONTROL, repro, work } from "../lib/cluster.mjs";
import { createSecret, helm, kubernetes, lastLine, served } from "./lib/kubernetes.mjs";

const issuerAt = (host) =>
  new Promise((done) => {
    const socket = connect({ host, port: 8443, servername: "db.example.com" }, () => {
      done(socket.getPeerCertificate().issuer.CN);
      socket.destroy();
    }).on("error", () => done("nobody"));
  });

await repro(async () => {
  execFileSync(
    "bash",
    [
      "-ec",
      `openssl req -x509 -newkey rsa:2048 -nodes -subj '/CN=Own authority' -keyout ca.key -out ca.crt
    openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=db.example.com -CA ca.crt -CAkey ca.key -addext subjectAltName=DNS:db.example.com -addext basicConstraints=CA:FALSE -keyout tls.key -out tls.crt`,
    ],
    { cwd: work, stdio: "ignore" },
  );
  await kubernetes();
  await createSecret(
    "own",
    Object.fromEntries(
      ["ca.crt", "tls.crt", "tls.key"].map((file) => [
        file,
        readFileSync(join(work, file), "utf8"),
      ]),
    ),
  );
  const plain = { publicUrl: "https://db.example.com:8443" },
    own = { ...plain, httpsSecret: "own", httpsAuthority: "ca.crt" };
  const installed = await helm("install", CONTROL ? own : plain, "--timeout", "90s");
  if (installed.status) throw new Error(installed.text);

  const before = new Set(served().map((it) => it.pod.metadata.uid));
  const upgraded = await helm(
    "upgrade",
    CONTROL ? { ...own, fleet: { host_lost_after_seconds: 600 } } : own,
    "--timeout",
    "190s",
  );
  const replaced = served().filter((it) => !before.has(it.pod.metadata.uid)).length;
  const issuers = await Promise.all(served().map((it) => issuerAt(it.ip)));
  return [
    upgraded.status === 0 && issuers.every((it) => it === "Own authority"),
    `helm upgrade exited with ${upgraded.status}; ${replaced} of 3 hosts were replaced; their certificates are from ${[...new Set(issuers)]}; the job last said "${lastLine("db-finish")}"`,
  ];
});
