/** A value in a result. A blob is an array of its bytes, as D1 gives it. */
export type Value = null | number | string | number[];

/** A value as the Hrana protocol spells it. */
export type WireValue =
  | { type: "null" }
  | { type: "integer"; value: string }
  | { type: "float"; value: number }
  | { type: "text"; value: string }
  | { type: "blob"; base64: string };

/** D1 binds every number as a real. It sends values as JSON, where NaN and infinities are null. */
export function encode(value: unknown): WireValue {
  if (value === null) return { type: "null" };
  if (typeof value === "string") return { type: "text", value };
  if (typeof value === "boolean") return encode(Number(value));
  if (typeof value === "number") {
    return Number.isFinite(value) ? { type: "float", value } : { type: "null" };
  }
  if (value instanceof ArrayBuffer) return blob(new Uint8Array(value));
  if (value instanceof Uint8Array || value instanceof Int8Array)
    return blob(Uint8Array.from(value));
  if (Array.isArray(value) && value.every(isByte)) return blob(value);
  throw new Error(`D1_TYPE_ERROR: a value of type '${typeof value}' cannot be bound`);
}

export function decode(value: WireValue): Value {
  switch (value.type) {
    case "null":
      return null;
    case "integer":
      return Number(value.value);
    case "float":
      return Number.isFinite(value.value) ? value.value : null;
    case "text":
      return value.value;
    case "blob":
      return Array.from(atob(value.base64), (character) => character.charCodeAt(0));
  }
}

function isByte(value: unknown): value is number {
  return typeof value === "number" && value === (value & 0xff);
}

function blob(bytes: Iterable<number>): WireValue {
  const characters = Array.from(bytes, (byte) => String.fromCharCode(byte));
  return { type: "blob", base64: btoa(characters.join("")) };
}
