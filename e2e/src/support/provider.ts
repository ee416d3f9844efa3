import { generateKeyPairSync, randomUUID, sign, type KeyObject } from "node:crypto";

export const ISSUER = { issuer: "https://id.test", audience: "app" };

const PAIRS = {
  EdDSA: () => generateKeyPairSync("ed25519"),
  ES256: () => generateKeyPairSync("ec", { namedCurve: "P-256" }),
  RS256: () => generateKeyPairSync("rsa", { modulusLength: 2048 }),
};

export const encode = (value: object) => Buffer.from(JSON.stringify(value)).toString("base64url");

/** One key of an outside sign-in provider. */
export class ProviderKey {
  readonly kid = randomUUID();
  readonly privateKey: KeyObject;
  readonly jwk: object;

  constructor(readonly alg: keyof typeof PAIRS = "EdDSA") {
    const { privateKey, publicKey } = PAIRS[alg]();
    this.privateKey = privateKey;
    this.jwk = { ...publicKey.export({ format: "jwk" }), kid: this.kid, alg };
  }

  /** A JWT for ann that lasts an hour, unless `claims` say otherwise. */
  jwt(claims: object = {}, header: object = {}): string {
    const exp = Math.floor(Date.now() / 1000) + 3600;
    const usual = { iss: ISSUER.issuer, aud: ISSUER.audience, sub: "ann", exp };
    const text = `${encode({ alg: this.alg, kid: this.kid, ...header })}.${encode({ ...usual, ...claims })}`;
    const key = { key: this.privateKey, dsaEncoding: "ieee-p1363" as const };
    const signature = sign(this.alg === "EdDSA" ? null : "sha256", Buffer.from(text), key);
    return `${text}.${signature.toString("base64url")}`;
  }
}
