// Decides where a line breaks. Sampled points cannot show that: the cluster finds gaps in the raw data.
import type { Line, Points } from "./series";
import { parseDuration } from "./time";

/** An automatic gap is wider than this share of the chart, which is about a pixel... */
const NARROWEST_SHARE = 1000n;
/** ...and this many times the series' usual interval, so that a slow sensor stays a line. */
const USUAL_INTERVALS = 4;

/** The gap length to ask for over a range of this length. The setting is auto, off or a duration. 0 asks for none. */
export function gapThreshold(setting: string, length: bigint): bigint {
  if (setting === "off") return 0n;
  return setting === "auto" ? length / NARROWEST_SHARE + 1n : parseDuration(setting);
}

/** The length past which one of the line's gaps is an outage, and not its sensor's usual pace. */
export function outageLength(line: Line): number {
  const { t } = line.gaps;
  const lengths = Float64Array.from({ length: t.length / 2 }, (_, i) => Number(t[2 * i + 1]! - t[2 * i]!)).sort();
  if (line.rawPoints < 2) return 0;
  // The usual interval is the 95th percentile, or less in a series so short that one outage would be that.
  const intervals = line.rawPoints - 1;
  const longer = Math.max(Math.floor(intervals / 20), Math.min(3, Math.floor(intervals / 2)));
  if (longer < lengths.length) return USUAL_INTERVALS * lengths.at(-1 - longer)!;
  // It is not among the gaps, so estimate it. Readings at random times have it at 3 means, and leave many gaps.
  const inGaps = lengths.reduce((sum, length) => sum + length, 0);
  const mean = (Number(line.t.at(-1)! - line.t[0]!) - inGaps) / (intervals - lengths.length);
  const irregular = lengths.length >= Math.max(5, intervals / 1000);
  return USUAL_INTERVALS * (irregular ? Math.min(lengths[0]!, 3 * mean) : mean);
}

/** What is drawn of a line: its points and the edges of its outages. */
export interface Trace extends Points {
  /** The points that are not joined to the next. */
  breaks: Set<number>;
}

export function traceOf(line: Line, longerThan: number): Trace {
  const { gaps } = line;
  const t = new BigInt64Array(line.t.length + gaps.t.length);
  const v = new Float64Array(t.length);
  const breaks = new Set<number>();
  let count = 0;
  const add = (from: Points, i: number) => {
    if (count > 0 && t[count - 1] === from.t[i]) return;
    t[count] = from.t[i]!;
    v[count++] = from.v[i]!;
  };
  let next = 0;
  for (let edge = 0; edge < gaps.t.length; edge += 2) {
    if (Number(gaps.t[edge + 1]! - gaps.t[edge]!) <= longerThan) continue;
    while (next < line.t.length && line.t[next]! <= gaps.t[edge]!) add(line, next++);
    add(gaps, edge);
    breaks.add(count - 1);
    add(gaps, edge + 1);
  }
  while (next < line.t.length) add(line, next++);
  return { t: t.subarray(0, count), v: v.subarray(0, count), breaks };
}
