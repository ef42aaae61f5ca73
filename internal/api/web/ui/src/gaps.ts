// Decides where a line breaks. Sampled points cannot show that: the cluster finds gaps in the raw data.
import { type Line, type Point, type Points, upTo } from "./series";
import type { ValueScale } from "./ticks";
import { parseDuration, type Range } from "./time";

/** The gaps to ask for. The setting is auto, off or a duration. A step is about a pixel, and costs the cluster least. */
export function gapsFor(setting: string): bigint | "step" | undefined {
  if (setting === "off") return undefined;
  return setting === "auto" ? "step" : parseDuration(setting) || undefined;
}

export interface Course extends Points {
  /** The points that are not joined to the next. */
  breaks: Set<number>;
}

/** What is drawn of a line: its points and the edges of its outages. */
export interface Trace extends Course {
  /** If its values hold, the pen follows these corners, which are no points. */
  held?: Course;
  /** Its values at the chart's left and right edge, where it runs on to a point beyond. */
  enters?: number;
  leaves?: number;
  scale?: ValueScale;
  color?: string;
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

/** A line with its neighbours as points, and with the intervals up to them as gaps if they are long enough. */
export function withNeighbours(line: Line): Line {
  const threshold = line.gapLength;
  const at = (i: number) => (line.t.length > 0 ? { t: line.t.at(i)!, v: line.v.at(i)! } : undefined);
  const gap = (a?: Point, b?: Point) => (a && b && threshold > 0n && b.t - a.t > threshold ? [a, b] : []);
  const [before, after] = [line.before ? [line.before] : [], line.after ? [line.after] : []];
  return {
    ...line,
    ...between(before, line, after),
    rawPoints: line.rawPoints + before.length + after.length,
    gaps: between(gap(line.before, at(0) ?? line.after), line.gaps, gap(at(-1), line.after)),
  };
}

function between(before: Point[], points: Points, after: Point[]): Points {
  const t = new BigInt64Array(before.length + points.t.length + after.length);
  const v = new Float64Array(t.length);
  t.set(points.t, before.length);
  v.set(points.v, before.length);
  for (const [i, point] of before.entries()) [t[i], v[i]] = [point.t, point.v];
  for (const [i, point] of after.entries())
    [t[t.length - after.length + i], v[t.length - after.length + i]] = [point.t, point.v];
  return { t, v };
}

/** A line with more of its raw points. */
export function withPoints(line: Line, more: Point[] = []): Line {
  const fresh = [...new Map(more.map((point) => [point.t, point])).values()]
    .filter((point) => line.t[upTo(line, point.t) - 1] !== point.t)
    .sort((a, b) => (a.t < b.t ? -1 : 1));
  if (fresh.length === 0) return line;
  const t = new BigInt64Array(line.t.length + fresh.length);
  const v = new Float64Array(t.length);
  let from = 0;
  for (const [added, point] of [...fresh, undefined].entries()) {
    const to = point ? upTo(line, point.t) : line.t.length;
    t.set(line.t.subarray(from, to), from + added);
    v.set(line.v.subarray(from, to), from + added);
    if (point) [t[to + added], v[to + added]] = [point.t, point.v];
    from = to;
  }
  return { ...line, t, v };
}

/** The points that lie in a range. */
function within(points: Points, range: Range): Points {
  const [from, to] = [upTo(points, range.start - 1n), upTo(points, range.end - 1n)];
  return { t: points.t.subarray(from, to), v: points.v.subarray(from, to) };
}

/** Cuts a trace to a range. It must hold the raw points on both sides of each edge. */
export function clipped(trace: Trace, range: Range): Trace {
  const { t, v, breaks } = trace;
  const [from, to] = [upTo(trace, range.start - 1n), upTo(trace, range.end - 1n)];
  const crossing = (i: number, edge: bigint) => {
    if (i < 0 || i + 1 >= t.length || breaks.has(i)) return undefined;
    const share = Number(edge - t[i]!) / Number(t[i + 1]! - t[i]!);
    return v[i] === v[i + 1] ? v[i] : (1 - share) * v[i]! + share * v[i + 1]!;
  };
  return {
    ...within(trace, range),
    breaks: new Set([...breaks].map((i) => i - from)),
    enters: crossing(from - 1, range.start),
    leaves: crossing(to - 1, range.end),
  };
}

export function isBlank(trace: Trace): boolean {
  return trace.t.length === 0 && trace.enters === undefined && !trace.held?.t.length;
}
