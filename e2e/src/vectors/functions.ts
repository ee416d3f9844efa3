import assert from "node:assert/strict";
import { describe, it } from "node:test";
import { Random } from "./random.js";
import { CONSTRUCTORS, Twins } from "./twins.js";

const NAMES = Object.values(CONSTRUCTORS);
const LENGTHS = [1, 2, 3, 4, 7, 8, 9, 16, 17, 31, 32, 33, 63, 100, 768] as const;
const UNUSUAL = [
  "[]",
  "[0, -0, 0]",
  "[5, 5, 5]",
  "[65504, 65519, 65520, 5.9604645e-8, 2.9802326e-8, 1.4901163e-7, 1e-45, 1e-60]",
  "[999999.5, 1000005, 100000, 0.0001, 0.00001, 0.5, 123456.5, 1e30]",
];

/** libSQL leaves whatever was in memory in the padding of a float8 vector. */
function withoutPadding(name: string, blob: string): string {
  return name === "vector8"
    ? `hex(substr(${blob}, 1, json_array_length(value))) || hex(substr(${blob}, -11))`
    : `hex(${blob})`;
}

describe("beside libSQL, the functions", () => {
  it("give the same bytes and text for every conversion", async () => {
    const twins = await Twins.create();
    const random = new Random(1);
    for (const from of NAMES) {
      const texts = Array.from({ length: 60 }, () => {
        const scale = 10 ** (random.below(15) - 10);
        // With fewer digits, libSQL reads some float64 numbers wrongly in their last bit.
        const numbers = random.vector(random.pick(LENGTHS)).map((x) => (x * scale).toPrecision(18));
        return `[${numbers.join()}]`;
      });
      for (const batch of [texts, ...UNUSUAL.map((text) => [text])]) {
        const args = [JSON.stringify(batch)];
        const bytes = NAMES.map((to) => withoutPadding(to, `${to}(${from}(value))`));
        const all = `json_array(vector_extract(${from}(value)), ${bytes.join()})`;
        await twins.succeed(`SELECT ${all} FROM json_each(?)`, args);
      }
    }
    await twins.succeed("SELECT vector_extract('[1e39, -1e39]')");
    await twins.succeed("SELECT vector_extract(vector64('[1e300, -1e-300]'))");
  });

  it("give the same distances, but for the rounding of their sums", async () => {
    const twins = await Twins.create();
    const random = new Random(2);
    for (const name of NAMES) {
      for (const metric of name === "vector1bit" ? ["cos"] : ["cos", "l2"]) {
        const pairs = Array.from({ length: 60 }, () => random.pick(LENGTHS)).map((length) => [
          random.vector(length),
          random.vector(length),
        ]);
        const [ours, theirs] = await twins.both(
          `SELECT vector_distance_${metric}(${name}(value -> 0), ${name}(value -> 1))
           FROM json_each(?)`,
          [JSON.stringify(pairs)],
        );
        for (const index of pairs.keys()) {
          const [a, b] = [Number(ours[index]), Number(theirs[index])];
          assert.ok(Math.abs(a - b) <= 1e-5 * Math.max(1, b), `${name} ${metric}: ${a} != ${b}`);
        }
      }
    }
    await twins.succeed("SELECT vector_distance_cos('[1,2]', '[3,4]')");
    await twins.succeed("SELECT vector_distance_l2('[1,2]', '[3,4]')");
    await twins.succeed("SELECT vector_distance_cos('[0,0]', '[3,4]')");
    await twins.succeed("SELECT vector_distance_l2('[]', x'')");
  });

  it("accept and refuse the same texts, in the same words", async () => {
    const twins = await Twins.create();
    const random = new Random(3);
    const pieces = ["1", "25", "0", ",", ",", ".", "-", "+", "e", "E", " ", "\n"] as const;
    const rare = ["[", "]", "x", "f", "NaN", "Infinity", "0x1p3", "/", "é", '"'] as const;
    const piece = () => random.pick<string>(random.next() < 0.9 ? pieces : rare);
    const often = (sign: string) => (random.next() < 0.9 ? sign : "");
    let accepted = 0;
    for (let round = 0; round < 600; round++) {
      const text =
        often("[") + Array.from({ length: random.below(6) }, piece).join("") + often("]");
      accepted += Number(Array.isArray(await twins.agree("SELECT hex(vector(?))", [text])));
    }
    assert.ok(accepted > 100 && accepted < 500, `${accepted} were accepted`);
  });

  it("refuse the same arguments, in the same words", async () => {
    const twins = await Twins.create();
    for (const call of [
      "vector(NULL)",
      "vector64(1)",
      "vector_extract(1.5)",
      "vector()",
      "vector(x'0000')",
      "vector(x'09')",
      "vector(x'00')",
      "vector(x'03')",
      "vector(x'04')",
      "vector(x'000001')",
      "vector(x'0000000002')",
      "vector(zeroblob(4 * 65537))",
      "vector_distance_cos('[1,2]', '[1,2,3]')",
      "vector_distance_cos(vector64('[1,2]'), '[1,2]')",
      "vector_distance_l2('[1]', NULL)",
      "vector_distance_l2(vector1bit('[1]'), vector1bit('[1]'))",
    ]) {
      await twins.fail(`SELECT ${call}`);
    }
    const ones = (count: number) => JSON.stringify(Array<number>(count).fill(1));
    await twins.succeed("SELECT length(vector(?))", [ones(65_536)]);
    await twins.fail("SELECT length(vector(?))", [ones(65_537)]);
  });
});
