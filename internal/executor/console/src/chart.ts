// Line charts of the cluster's last minutes.
import type { Second } from "./api.ts";
import { h, svg, type Tone } from "./dom.ts";
import { clock, count } from "./format.ts";

const height = 150;
const margin = { left: 46, right: 6, top: 10, bottom: 20 };
const minSpanMs = 30_000;

/** A line. It has a gap wherever `value` is undefined. */
export interface Series {
  name: string;
  tone: Tone;
  value: (second: Second) => number | undefined;
}

/** The least of 2, 4, 6, 8 and 10 times a power of ten that reaches `peak`, so that half of it is round too. */
function axisTop(peak: number): number {
  const step = 2 * 10 ** Math.floor(Math.log10(Math.max(peak, 2)));
  return Math.ceil(Math.max(peak, 2) / step) * step;
}

export function chart(series: Series[], history: Second[], width: number): Element[] {
  const end = history.at(-1)?.at.getTime() ?? Date.now();
  const start = Math.min(history[0]?.at.getTime() ?? end, end - minSpanMs);
  const top = axisTop(Math.max(...series.flatMap(({ value }) => history.map((second) => value(second) ?? 0))));
  const x = (ms: number) => margin.left + ((ms - start) / (end - start)) * (width - margin.left - margin.right);
  const y = (value: number) => margin.top + (1 - value / top) * (height - margin.top - margin.bottom);

  const line = ({ tone, value }: Series) => {
    const points = history.map((second) => ({ at: second.at.getTime(), value: value(second) }));
    const steps = points.map(({ at, value }, i) => {
      if (value === undefined) return "";
      // "h0" draws a dot where a point has no neighbour.
      return `${points[i - 1]?.value === undefined ? "M" : "L"}${x(at).toFixed(1)} ${y(value).toFixed(1)}h0`;
    });
    return svg("path", { class: tone, d: steps.join("") });
  };
  const grid = [0, top / 2, top].flatMap((value) => [
    svg("line", { x1: x(start), x2: x(end), y1: y(value), y2: y(value) }),
    svg("text", { x: margin.left - 6, y: y(value) + 4, "text-anchor": "end" }, count(value)),
  ]);
  const times = (["start", "middle", "end"] as const).map((anchor, i) => {
    const at = start + (i * (end - start)) / 2;
    return svg(
      "text",
      { x: x(at), y: height - 4, "text-anchor": anchor },
      clock(new Date(at)) + (anchor === "end" ? " UTC" : ""),
    );
  });
  const legend = series.map((one) => {
    const last = history.at(-1);
    const now = last && one.value(last);
    return h(
      "span",
      {},
      h("span", { class: one.tone }, `━ ${one.name} `),
      now === undefined ? "–" : count(Math.round(now)),
    );
  });
  return [
    h("div", { class: "legend" }, ...legend),
    svg("svg", { height, "aria-hidden": "true" }, ...grid, ...times, ...series.map(line)),
  ];
}
