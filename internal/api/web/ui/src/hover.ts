// What the mouse points at, and how a legend words it.
import { formatValue } from "./csv";
import type { Trace } from "./gaps";
import type { Frame } from "./paint";
import { upTo } from "./series";
import { timeAt, timePosition, type ValueScale } from "./ticks";
import { DAY, formatTime, MINUTE, type Range, SECOND } from "./time";

/** A chart that draws nothing has no scale, and its legend gets this many digits. */
const UNSCALED_DIGITS = 5;

/** Points this many pixels to either side of the mouse compete by their height too. */
const REACH_PIXELS = 16;
/** A point wins over a line that is this much nearer, so that a spike's tip can be hit beside a taller spike. */
const POINT_LEAD_PIXELS = 6;

/** A point of one of a chart's traces, and its place in pixels. */
export interface Spot {
  trace: number;
  index: number;
  left: number;
  top: number;
}

/** The point nearest in time to t. There is none if t lies well inside an outage, or well outside the trace. */
export function pointNear(trace: Trace, t: bigint, range: Range): number | undefined {
  const after = upTo(trace, t - 1n);
  const distance = (i: number) => (trace.t[i]! < t ? t - trace.t[i]! : trace.t[i]! - t);
  const sides = [after - 1, after].filter((i) => i >= 0 && i < trace.t.length);
  const nearest = sides.length === 2 && distance(after) < distance(after - 1) ? after : sides[0];
  const joined = sides.length === 2 && !trace.breaks.has(after - 1);
  const reach = (range.end - range.start) / 100n;
  return nearest !== undefined && (joined || distance(nearest) <= reach) ? nearest : undefined;
}

type Place = { left: number; top: number };

/** How far a place is from the straight line between two others. */
function distanceTo(place: Place, a: Place, b: Place): number {
  const [dx, dy, x, y] = [b.left - a.left, b.top - a.top, place.left - a.left, place.top - a.top];
  const along = Math.max(0, Math.min(1, (x * dx + y * dy) / (dx * dx + dy * dy) || 0));
  return Math.hypot(x - along * dx, y - along * dy);
}

/** Of the line that is nearest on screen to the mouse, in a chart of this size, the point that is nearest. */
export function spotNear(
  traces: Trace[],
  { range, scale }: Frame,
  mouse: Place,
  size: { width: number; height: number },
): Spot | undefined {
  const at = (offset: number) => timeAt((mouse.left + offset) / size.width, range);
  const [from, t, to] = [at(-REACH_PIXELS), at(0), at(REACH_PIXELS)];
  let [nearest, least]: [Spot | undefined, number] = [undefined, Infinity];
  for (const [number, trace] of traces.entries()) {
    const spotOf = (index: number): Spot => ({
      trace: number,
      index,
      left: timePosition(trace.t[index]!, range) * size.width,
      top: (1 - (trace.scale ?? scale).position(trace.v[index]!)) * size.height,
    });
    let [spot, toSpot, toLine]: [Spot | undefined, number, number] = [undefined, Infinity, Infinity];
    const consider = (one: Spot) => {
      const distance = distanceTo(mouse, one, one);
      if (distance < toSpot) [spot, toSpot] = [one, distance];
    };
    const near = pointNear(trace, t, range);
    if (near !== undefined) consider(spotOf(near));
    // These are the points within reach, and one more on each side.
    const [first, last] = [upTo(trace, from - 1n) - 1, upTo(trace, to)];
    let before: Spot | undefined;
    for (let i = Math.max(0, first); i <= last && i < trace.t.length; i++) {
      const one = spotOf(i);
      if (i > first && i < last) consider(one);
      if (before && !trace.breaks.has(i - 1)) toLine = Math.min(toLine, distanceTo(mouse, before, one));
      before = one;
    }
    const distance = Math.min(toSpot, toLine + POINT_LEAD_PIXELS);
    if (spot && distance < least) [nearest, least] = [spot, distance];
  }
  return nearest;
}

/** A value for a legend, to the digits that the chart can tell apart. "≈" says that it has more. */
export function briefValue(value: number, scale: ValueScale | undefined, mostDigits = Infinity): string {
  const digits = Math.min(scale?.digits ?? UNSCALED_DIGITS, mostDigits);
  const rounded = Number(value.toPrecision(digits));
  // The largest values round up to more than a number can hold.
  if (!Number.isFinite(rounded)) return `≈${value.toExponential(digits - 1).replace("+", "")}`;
  const plain = formatValue(rounded === value ? value : rounded);
  const text = plain.length > mostDigits + 3 ? rounded.toExponential().replace("+", "") : plain;
  return rounded === value ? text : `≈${text}`;
}

/** A time for a legend, without the parts that the whole range shares or that it cannot tell apart. */
export function briefTime(t: bigint, range: Range, zone: string): string {
  const length = range.end - range.start;
  const from = length > 300n * DAY ? 0 : length >= DAY ? 5 : 11;
  const to = length >= 7n * DAY ? 16 : length >= 5n * MINUTE ? 19 : length >= SECOND ? 23 : 29;
  const [clock, fraction = ""] = /^(.{19})(?:\.(\d+))?/.exec(formatTime(t, zone))!.slice(1);
  return `${clock}.${fraction.padEnd(9, "0")}`.slice(from, to);
}
