// Curves: means against another field, such as power against wind. They are drawn as lines whose "times" are places
// along that field, in thousandths of a bin.
import { type Answer, type Bins, fetchTable, formulasOf, type Question, rangeAsked } from "./api";
import { formatValue, type Layout } from "./csv";
import { Mistake } from "./formulas";
import type { Line } from "./series";
import { type Tick, timePosition, ValueScale } from "./ticks";
import type { Range } from "./time";
import type { Options } from "./view";

const BIN = 1000n;
const FARTHEST_BIN = 10n ** 12n;
export const USUAL_WIDTH = "0.5";

export interface CurveLine extends Line {
  /** The raw points of each bin. */
  counts: number[];
}

export function binsFor(options: Options): Bins | undefined {
  if (!options.against) return undefined;
  const width = Number(options.bin || USUAL_WIDTH);
  if (!(width > 0 && width < Infinity)) throw new Mistake("bin", options.bin!, "Write a width above 0, such as 0.5.");
  return { of: options.against, width };
}

export async function fetchCurves(question: Question, signal: AbortSignal): Promise<Answer> {
  const { series, start, end, snapshot, bins, hold } = question;
  const request = { series, start, end, snapshot, bins, hold, functions: ["count", "mean"] };
  const table = await fetchTable<{ bin: bigint[]; count: number[]; mean: number[] }>("aggregate", request, signal);
  const lines = table.rows.map(({ name, labels, bin, count, mean }): CurveLine => {
    if (bin.some((one) => one > FARTHEST_BIN || one < -FARTHEST_BIN)) {
      throw new Error(`Some values of ${bins!.of} are too large for such narrow bins.`);
    }
    const points = { t: BigInt64Array.from(bin, (one) => one * BIN + BIN / 2n), v: Float64Array.from(mean) };
    const gaps = { t: new BigInt64Array(), v: new Float64Array() };
    return { name, labels, ...points, counts: count, rawPoints: count.reduce((a, b) => a + b, 0), gaps, gapLength: 0n };
  });
  const asked = rangeAsked(question, table.headers);
  const formulas = formulasOf(series);
  return { ...table, ...asked, asked, formulas, bins, hold, lines, step: 0n, keys: [], basis: new Uint8Array() };
}

/** From the lowest bin's lower edge to the highest one's upper. */
export function reachOf(lines: Line[]): Range | undefined {
  const places = BigInt64Array.from(lines.flatMap(({ t }) => (t.length > 0 ? [t[0]!, t.at(-1)!] : []))).sort();
  return places.length > 0 ? { start: places[0]! - BIN / 2n, end: places.at(-1)! + BIN / 2n } : undefined;
}

/** A curve breaks at empty bins. */
export function breaksOf({ t }: Line): Set<number> {
  return new Set([...t.keys()].filter((i) => i + 1 < t.length && t[i + 1]! - t[i]! > BIN));
}

/** Rounded, so that three bins of 0.1 end at 0.3. */
const valueAt = (place: bigint, { width }: Bins) => Number(((Number(place) / Number(BIN)) * width).toPrecision(15));
const edgesOf = (place: bigint, bins: Bins) => [place - BIN / 2n, place + BIN / 2n].map((edge) => valueAt(edge, bins));

export const binName = (place: bigint, bins: Bins) => edgesOf(place, bins).join(" to ");

/** The title is under the middle tick. */
export function binTicks(range: Range, bins: Bins, title: string, count: number): Tick[] {
  return new ValueScale(valueAt(range.start, bins), valueAt(range.end, bins))
    .ticks(count)
    .filter(({ label }) => Number.isFinite(Number(label)))
    .map(({ label }) => ({
      label,
      at: timePosition(BigInt(Math.round((Number(label) / bins.width) * Number(BIN))), range),
    }))
    .filter(({ at }) => at >= 0 && at <= 1)
    .map(({ at, label }, i, all) => ({ at, label: i === all.length >> 1 ? `${label}\n${title}` : label }));
}

export const curveLayout = (bins: Bins): Layout => ({
  headings: "from,to,mean,count",
  cells: (line, i) => [...edgesOf(line.t[i]!, bins), formatValue(line.v[i]!), (line as CurveLine).counts[i]].join(),
});
