// Gives series of unlike sizes scales of their own, so that each is readable.
import type { Trace } from "./gaps";
import { ValueScale } from "./ticks";

/** Names share a scale while each fills at least this share of its height. */
const LEAST_SHARE = 1 / 5;

interface Extent {
  low: number;
  high: number;
  /** Half the span of its flattest name that is not constant. Halves cannot overflow. */
  least: number;
}

function extentOf(traces: Trace[]): Extent {
  let [low, high] = [Infinity, -Infinity];
  for (const trace of traces) {
    for (const values of [trace.v, [trace.enters, trace.leaves].filter((v) => v !== undefined)]) {
      for (const value of values) {
        if (value < low) low = value;
        if (value > high) high = value;
      }
    }
  }
  return { low, high, least: high > low ? high / 2 - low / 2 : Infinity };
}

function union(a: Extent, b: Extent): Extent {
  return { low: Math.min(a.low, b.low), high: Math.max(a.high, b.high), least: Math.min(a.least, b.least) };
}

/** Sets each trace's scale, and returns them all: the left axis', the right axis', and any more. */
export function assignScales(traces: Trace[], names: string[]): ValueScale[] {
  const extents: Extent[] = [];
  const places = new Map<string, number>();
  for (const name of new Set(names)) {
    const own = extentOf(traces.filter((_, i) => names[i] === name));
    const fits = ({ low, high, least }: Extent) => least >= LEAST_SHARE * (high / 2 - low / 2);
    const found = extents.findIndex((other) => fits(union(other, own)));
    const place = found < 0 ? extents.length : found;
    extents[place] = union(extents[place] ?? own, own);
    places.set(name, place);
  }
  const scales = extents.map(({ low, high }) => new ValueScale(low, high));
  for (const [i, trace] of traces.entries()) trace.scale = scales[places.get(names[i]!)!];
  return scales;
}
