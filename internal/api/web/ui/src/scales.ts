// Gives unlike quantities scales of their own, so that each is readable. Series of one quantity share one, to be compared.
import { isBlank, type Trace } from "./gaps";
import type { Series } from "./series";
import { ValueScale } from "./ticks";

/** Quantities share a scale while each fills at least this share of its height. */
const LEAST_SHARE = 1 / 5;
/** These names say nothing of what is measured. One of the labels below then does. */
const VAGUE_NAME = /^val(ue)?$/i;
const QUANTITY_LABEL = /^(_measurement|sensor|field|metric|signal|channel|quantity|unit|entity_id|topic)$/i;

interface Extent {
  low: number;
  high: number;
  /** Half the span of its flattest quantity that is not constant. Halves cannot overflow. */
  least: number;
}

function extentOf(traces: Trace[]): Extent {
  let [low, high] = [Infinity, -Infinity];
  for (const trace of traces) {
    // Points beyond the range count only for a line that has none in it.
    const { v } = trace.held ?? trace;
    const values = v.length > 0 ? v : [trace.enters, trace.leaves].filter((end) => end !== undefined);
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

/**
 * What a series measures, as far as its name tells. Its values never count: a failing turbine has an unlike size too.
 * Nor do digits, which number like things, as in T1_power and T2_power.
 */
function quantityOf({ name, labels }: Series): string {
  const telling = VAGUE_NAME.test(name) ? [...labels].filter(([label]) => QUANTITY_LABEL.test(label)).sort() : [];
  return JSON.stringify([name, telling]).replace(/\d+/g, "0");
}

/** Sets each trace's scale, and returns them all: the left axis', the right axis', and any more. */
export function assignScales(traces: Trace[], series: Series[]): ValueScale[] {
  const byQuantity = new Map<string, { name: string; peers: Trace[] }>();
  for (const [i, trace] of traces.entries()) {
    if (isBlank(trace)) continue;
    const key = quantityOf(series[i]!);
    if (!byQuantity.has(key)) byQuantity.set(key, { name: series[i]!.name, peers: [] });
    byQuantity.get(key)!.peers.push(trace);
  }
  const quantities = [...byQuantity.values()].map(({ name, peers }) => ({ name, peers, own: extentOf(peers) }));
  // Of one name, the largest comes first, and has the left axis.
  const sizeOf = ({ low, high }: Extent) => Math.max(high, -low);
  const names = [...new Set(series.map(({ name }) => name))];
  quantities.sort((a, b) => names.indexOf(a.name) - names.indexOf(b.name) || sizeOf(b.own) - sizeOf(a.own));
  const extents: Extent[] = [];
  const places = new Map<Trace, number>();
  for (const { peers, own } of quantities) {
    const fits = ({ low, high, least }: Extent) => least >= LEAST_SHARE * (high / 2 - low / 2);
    const found = extents.findIndex((other) => fits(union(other, own)));
    const place = found < 0 ? extents.length : found;
    extents[place] = union(extents[place] ?? own, own);
    for (const trace of peers) places.set(trace, place);
  }
  const scales = extents.map(({ low, high }) => new ValueScale(low, high));
  for (const trace of traces) trace.scale = scales[places.get(trace) ?? 0];
  return scales;
}
