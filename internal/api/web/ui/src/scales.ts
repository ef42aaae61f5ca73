// Gives series of unlike sizes scales of their own, so that each is readable.
import { isBlank, type Trace } from "./gaps";
import { type Series, selectorOf } from "./series";
import { ValueScale } from "./ticks";

/** Names share a scale while each fills at least this share of its height. */
const LEAST_SHARE = 1 / 5;
/** Series of one name are unlike if one is this many times the size of the other. */
const UNLIKE = 10;
/** A smaller part of a name's series is a few odd ones, such as an idle turbine in a fleet, and must look odd. */
const LEAST_PART = 1 / 8;

interface Extent {
  low: number;
  high: number;
  /** Half the span of its flattest name that is not constant. Halves cannot overflow. */
  least: number;
}

const NONE: Extent = { low: Infinity, high: -Infinity, least: Infinity };

function extentOf(traces: Trace[]): Extent {
  let [low, high] = [Infinity, -Infinity];
  for (const trace of traces) {
    // Points beyond the range count only for a line that has none in it.
    const values = trace.v.length > 0 ? trace.v : [trace.enters, trace.leaves].filter((v) => v !== undefined);
    for (const value of values) {
      if (value < low) low = value;
      if (value > high) high = value;
    }
  }
  return { low, high, least: high > low ? high / 2 - low / 2 : Infinity };
}

function union(a: Extent, b: Extent): Extent {
  return { low: Math.min(a.low, b.low), high: Math.max(a.high, b.high), least: Math.min(a.least, b.least) };
}

/** Whether series are one sensor of like devices, such as T1 and T2. The name "value" says nothing of the sensor. */
function areNumbered(all: Series[]): boolean {
  return (
    !/^val(ue)?$/i.test(all[0]!.name) && new Set(all.map((one) => selectorOf(one).replace(/\d+/g, "0"))).size === 1
  );
}

/** Splits the traces of one name where they cannot be of one quantity. Peers stay together, to be compared. */
function quantitiesOf(traces: Trace[]): Trace[][] {
  const sizeOf = ({ low, high }: Extent) => Math.max(0, high, -low);
  const all = traces.map((trace) => ({ trace, ...extentOf([trace]) })).sort((a, b) => sizeOf(a) - sizeOf(b));
  const places = [...all.keys()].filter((i) => i > 0 && Math.min(i, all.length - i) >= LEAST_PART * all.length);
  let cuts = places.filter((i) => sizeOf(all[i]!) >= UNLIKE * sizeOf(all[i - 1]!));
  if (cuts.length === 0 && places.length > 0) {
    // Two narrow bands far apart, such as 50 Hz and 230 V.
    const spanOf = ({ low, high }: Extent) => high / 2 - low / 2;
    const running = (extents: Extent[]) => {
      let sum = NONE;
      return extents.map((extent) => {
        sum = union(sum, extent);
        return spanOf(sum);
      });
    };
    const [upTo, from] = [running(all), running([...all].reverse()).reverse()];
    cuts = places.filter((i) => from[0]! > 2 * UNLIKE * Math.max(upTo[i - 1]!, from[i]!));
  }
  return [0, ...cuts].map((from, k) => all.slice(from, cuts[k]).map(({ trace }) => trace));
}

/** Sets each trace's scale, and returns them all: the left axis', the right axis', and any more. */
export function assignScales(traces: Trace[], series: Series[]): ValueScale[] {
  const names = series.map(({ name }) => name);
  const extents: Extent[] = [];
  const places = new Map<Trace, number>();
  for (const name of new Set(names)) {
    const drawn = traces.filter((trace, i) => names[i] === name && !isBlank(trace));
    if (drawn.length === 0) continue;
    // The largest comes first, and has the left axis.
    for (const peers of areNumbered(series.filter((one) => one.name === name))
      ? [drawn]
      : quantitiesOf(drawn).reverse()) {
      const own = extentOf(peers);
      const fits = ({ low, high, least }: Extent) => least >= LEAST_SHARE * (high / 2 - low / 2);
      const found = extents.findIndex((other) => fits(union(other, own)));
      const place = found < 0 ? extents.length : found;
      extents[place] = union(extents[place] ?? own, own);
      for (const trace of peers) places.set(trace, place);
    }
  }
  const scales = extents.map(({ low, high }) => new ValueScale(low, high));
  for (const trace of traces) trace.scale = scales[places.get(trace) ?? 0];
  return scales;
}
