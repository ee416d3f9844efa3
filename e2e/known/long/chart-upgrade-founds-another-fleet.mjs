// Promise: an upgrade only renews the certificates, apps go on trusting ca.crt, and each pod's Secret holds what its node needs.
// Trigger: the Secret db-fleet, which Helm does not own, is deleted. The fleet serves on. Then comes a `helm upgrade` that changes nothing, and one pod restarts.
// An upgrade that refuses passes too. With --control the Secret stays. See lib/kubernetes.mjs for what it needs.
import { connect } from "node:tls";
import { CONTROL, repro, sleep, until } from "../lib/cluster.mjs";
import { account, api, helm, install, lastLine, runOf, secret, served } from "./lib/kubernetes.mjs";

await repro(async () => {
  await install();
  const org = await account("acme");
  if (!(await org.create("shop")).ok || !(await org.sql("shop", "CREATE TABLE t (n)")).rows)
    throw new Error("cannot create");
  const ca = (await secret("db-fleet"))["ca.crt"],
    signingKey = async () => JSON.parse((await secret("db-a-0"))["fleet.json"]).secrets.tokens[0],
    key = await signingKey();
  const trusted = (host) =>
    new Promise((done) => {
      const socket = connect(
        { host, port: 8443, ca, servername: "db.data.svc.cluster.local" },
        () => {
          done(socket.authorized);
          socket.destroy();
        },
      ).on("error", () => done(false));
    });

  if (!CONTROL) await api("DELETE", "/api/v1/namespaces/data/secrets/db-fleet");
  const upgraded = await helm("upgrade", {}, "--timeout", "30s");
  await sleep(10000);
  const sound = (await Promise.all(served().map((it) => trusted(it.ip)))).filter(Boolean).length;

  const old = runOf("db-a-0-0");
  await api("DELETE", "/api/v1/namespaces/data/pods/db-a-0-0");
  const back = await until(
    70,
    async () =>
      runOf("db-a-0-0") !== old &&
      runOf("db-a-0-0")?.ready &&
      (await org.sql("shop", "SELECT 1", runOf("db-a-0-0").ip)).rows,
  );
  return [
    sound === 3 && !!back,
    `helm exited with ${upgraded.status}; the pods' Secrets ${key === (await signingKey()) ? "still have" : "have lost"} the signing key; apps can verify ${sound} of 3 edges; ` +
      (back
        ? "a restarted pod serves"
        : `a restarted pod says ${lastLine("db-a-0").slice(0, 260)}`),
  ];
});
