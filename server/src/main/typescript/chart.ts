// Line charts of the samples that this tab has seen.
import type { Load } from "#api";
import { html, svg } from "./dom.js";
import { count } from "./format.js";
import type { Sample } from "./live.js";
import { box } from "./parts.js";

interface Series {
  name: string;
  tone?: string;
  value: (load: Load) => number | null;
}

const SHORTEST_MS = 30_000;

/** A longer silence, as of a hidden tab, is left as a gap. */
const GAP_MS = 12_000;

export function chart(
  samples: Sample[],
  series: Series[],
  format: (value: number | null) => string,
) {
  const end = samples.at(-1)?.time ?? 0;
  const span = Math.max(SHORTEST_MS, end - (samples[0]?.time ?? 0));
  const values = series.flatMap(({ value }) => samples.map(({ load }) => value(load) ?? 0));
  const top = roundUp(Math.max(2, ...values));
  const drawn = series.filter(({ value }) => samples.some(({ load }) => value(load)));
  const traces = drawn.flatMap(({ tone = "", value }) =>
    runs(samples, value).flatMap((run) => {
      const xs = run.map(({ time }) => (100 - (100 * (end - time)) / span).toFixed(2));
      const points = run.map(
        (it, i) => `${xs[i] ?? ""},${(100 - (100 * it.value) / top).toFixed(2)}`,
      );
      const d = `M${points.join("L")}`;
      return [
        svg("path", { class: `area ${tone}`, d: `${d}V100H${xs[0] ?? ""}Z` }),
        svg("path", { class: `trace ${tone}`, d }),
      ];
    }),
  );
  const latest = samples.at(-1)?.load;
  const keys = series.map(({ name, tone = "", value }) =>
    html("span", { class: `key ${tone}` }, `${name} ${format(latest ? value(latest) : null)}`),
  );
  return [
    svg(
      "svg",
      { class: "chart", "aria-hidden": "true" },
      ...["0%", "50%", "100%"].map((y) => svg("line", { x2: "100%", y1: y, y2: y })),
      svg("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none" }, ...traces),
      svg("text", { y: "0%", dy: 13 }, format(top)),
      svg("text", { y: "50%", dy: 13 }, format(top / 2)),
    ),
    box("row spread note", box("row", ...keys), `last ${count(span / 1000)} s`),
  ];
}

/** The next round number with some room above `value`. */
function roundUp(value: number) {
  const decade = 10 ** Math.floor(Math.log10(value));
  return decade * ([2, 4, 6, 8, 10].find((step) => step * decade > 1.1 * value) ?? 20);
}

/** The stretches in which a series has values. */
function runs(samples: Sample[], read: Series["value"]) {
  const found: { time: number; value: number }[][] = [];
  let last = -Infinity;
  for (const { time, load } of samples) {
    const value = read(load);
    if (value !== null) {
      if (time - last > GAP_MS) {
        found.push([]);
      }
      found.at(-1)?.push({ time, value });
    }
    last = value === null ? -Infinity : time;
  }
  return found;
}
