// Decides where a line breaks. Sampled points cannot show that: the cluster finds gaps in the raw data.
import type { Line, Points } from "./series";
import { parseDuration } from "./time";

/** An automatic gap is wider than this share of the chart, which is about a pixel. */
const NARROWEST_SHARE = 1000n;

/** The gap length to ask for over a range of this length. The setting is auto, off or a duration. 0 asks for none. */
export function gapThreshold(setting: string, length: bigint): bigint {
  if (setting === "off") return 0n;
  return setting === "auto" ? length / NARROWEST_SHARE + 1n : parseDuration(setting);
}

/** What is drawn of a line: its points and the edges of its outages. */
export interface Trace extends Points {
  /** The points that are not joined to the next. */
  breaks: Set<number>;
}

/** Breaks a line at the gaps that outages names, or at all of them. */
export function traceOf(line: Line, outages?: boolean[]): Trace {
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
    if (outages && !outages[edge / 2]) continue;
    while (next < line.t.length && line.t[next]! <= gaps.t[edge]!) add(line, next++);
    add(gaps, edge);
    breaks.add(count - 1);
    add(gaps, edge + 1);
  }
  while (next < line.t.length) add(line, next++);
  return { t: t.subarray(0, count), v: v.subarray(0, count), breaks };
}
