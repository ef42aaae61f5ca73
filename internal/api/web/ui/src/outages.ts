// Tells outages from a sensor's own pace, by the rule of the API's "gaps": "auto". The page applies it itself, because
// the rule looks at a whole line, and a refresh brings only what changed. A test holds the two to the same results.
import type { Line } from "./series";

/** Even the steadiest sensor may be silent for this many mean intervals. */
export const OUTAGE_INTERVALS = 5;
/** -ln of the chance that a sensor with exponential intervals is given an outage that it never had. */
const SURPRISE = 10;
/** It takes this many intervals to show a pace. */
export const FEWEST_FOR_PACE = 8;

/** The intervals that are taken to be usual. */
interface Pace {
  count: number;
  sum: number;
  squares: number;
}

const NO_PACE: Pace = { count: 0, sum: 0, squares: 0 };

export function gapLengths({ gaps: { t } }: Line): Float64Array {
  return Float64Array.from({ length: t.length / 2 }, (_, i) => Number(t[2 * i + 1]! - t[2 * i]!));
}

/** The intervals between a line's points. */
export function stepsOf({ t }: Line): Float64Array {
  return Float64Array.from({ length: Math.max(0, t.length - 1) }, (_, i) => Number(t[i + 1]! - t[i]!));
}

/** What happens more often than this among so many intervals is no exception, however long it is. */
export const mostOutages = (total: number) => Math.floor(Math.max(total / 5, Math.min(total / 2, FEWEST_FOR_PACE)));

/** For each gap, whether it is an outage of a sensor whose intervals are otherwise at most usual. */
export function findOutages(line: Line, usual: number): boolean[] {
  const lengths = gapLengths(line);
  const outages: boolean[] = [];
  for (let from = 0, to = 1; from < lengths.length; from = to++) {
    while (to < lengths.length && line.gaps.t[2 * to] === line.gaps.t[2 * to - 1]) to++;
    // Where there is nothing but gaps, the sensor has slowed down.
    const limit = to - from < FEWEST_FOR_PACE ? usual : Math.max(usual, longest(NO_PACE, lengths.slice(from, to)));
    for (let i = from; i < to; i++) outages.push(lengths[i]! > limit);
  }
  return outages;
}

/** The longest interval that fits the whole line's pace. */
export function longestUsual(line: Line): number {
  const { t } = line;
  if (t.length < 2) return 0;
  const steps = stepsOf(line);
  if (line.rawPoints === t.length) return longest(NO_PACE, steps);
  // Of the intervals that are not gaps, a sample tells only the number and the sum.
  const gaps = gapLengths(line);
  const count = line.rawPoints - 1 - gaps.length;
  const sum = gaps.reduce((left, length) => left - length, Number(t.at(-1)! - t[0]!));
  if (count === 0) return longest(NO_PACE, gaps);
  const mean = sum / count;
  const spread = onGrid(steps, mean) ? 0 : spreadBelow(Number(line.gapLength), mean, count, gaps.length);
  return longest({ count, sum, squares: sum * mean + count * spread * spread }, gaps);
}

/**
 * Estimates the standard deviation of count intervals of which only the mean is known, and that so many more are longer
 * than listed. It takes them for exponential, unless that would have made more of them so long.
 */
function spreadBelow(listed: number, mean: number, count: number, longer: number): number {
  const excess = Math.max(0, listed - mean);
  const rarity = Math.log((count + longer) / (longer + 1));
  return Math.min(mean, Math.sqrt(mean * excess), rarity > 2 ? excess / (rarity - 1) : Infinity);
}

/** Whether most steps are whole multiples of one period, which is close to mean. */
function onGrid(steps: Float64Array, mean: number): boolean {
  if (steps.length < 4 * FEWEST_FOR_PACE) return false;
  const period = steps.map((step) => step / Math.max(1, Math.round(step / mean))).sort()[steps.length >> 1]!;
  const near = steps.filter((step) => step > period / 2 && Math.abs(step / period - Math.round(step / period)) <= 0.15);
  return 3 * near.length >= 2 * steps.length;
}

/** Adds intervals to a pace, shortest first, while they fit, and returns the longest that would. It sorts them. */
function longest({ count, sum, squares }: Pace, intervals: Float64Array): number {
  const total = count + intervals.length;
  const spreads = Math.log(total) + SURPRISE;
  const limit = () => {
    const mean = sum / count;
    return Math.max(OUTAGE_INTERVALS * mean, mean + spreads * Math.sqrt(Math.max(0, squares / count - mean * mean)));
  };
  for (const [i, length] of intervals.sort().entries()) {
    if (intervals.length - i <= mostOutages(total) && length > limit()) break;
    [count, sum, squares] = [count + 1, sum + length, squares + length * length];
  }
  return limit();
}
