// What a sensor's clock says of its gaps. The rule of outages.ts goes by mean and spread, which a few dropouts inflate
// and a burst deflates. Gaps are named by the time at which they begin, which is the same in any chart.
import { FEWEST_FOR_PACE, gapLengths, mostOutages, OUTAGE_INTERVALS, stepsOf } from "./outages";
import type { Line } from "./series";

/** Intervals are alike if none is this many times as long as another. */
const ALIKE = 1.25;
/** -ln of the chance that a sensor which skips readings at random is given an outage for it. */
const SURPRISE = 4;

export interface Rhythm {
  /** The gaps of a time when the sensor reported slowly. */
  slow: Set<bigint>;
  /** The gaps in which a sensor with a fixed period missed too many readings. */
  silent: Set<bigint>;
}

const followsOn = ({ gaps: { t } }: Line, i: number) => i > 0 && t[2 * i] === t[2 * i - 1];

export function rhythmOf(line: Line): Rhythm {
  const starts = (chosen: boolean[]) => new Set(line.gaps.t.filter((_, i) => i % 2 === 0 && chosen[i / 2]!));
  return { slow: starts(slow(line)), silent: starts(silent(line)) };
}

/** For each gap, whether it is one of three alike in a row, which shows a sensor that has slowed down. */
export function steady(line: Line): boolean[] {
  const lengths = gapLengths(line);
  const found = Array.from(lengths, () => false);
  for (let i = 0; i + 2 < lengths.length; i++) {
    if (!followsOn(line, i + 1) || !followsOn(line, i + 2)) continue;
    const three = lengths.subarray(i, i + 3);
    if (Math.max(...three) < ALIKE * Math.min(...three)) found.fill(true, i, i + 3);
  }
  return found;
}

/** The steady gaps, and those next to them that are no longer, as when a burst cuts one short. */
function slow(line: Line): boolean[] {
  const [lengths, found] = [gapLengths(line), steady(line)];
  const fits = (i: number, next: number) =>
    found[next] === true && followsOn(line, Math.max(i, next)) && lengths[i]! < ALIKE * lengths[next]!;
  return found.map((isSteady, i) => isSteady || fits(i, i - 1) || fits(i, i + 1));
}

/** The gaps that are too long for a fixed period, unless they are too many to be exceptions. */
function silent(line: Line): boolean[] {
  const limit = longestOnClock(line);
  const found = Array.from(gapLengths(line), (length) => length > limit);
  if (found.filter(Boolean).length > mostOutages(line.rawPoints - 1)) return [];
  for (let from = 0, to = 1; from < found.length; from = to++) {
    while (found[from] && found[to] && followsOn(line, to)) to++;
    if (to - from >= FEWEST_FOR_PACE) found.fill(false, from, to);
  }
  return found;
}

/** The longest interval to expect of a sensor that mostly keeps one period. It depends on how often it misses, not how long. */
function longestOnClock(line: Line): number {
  const total = line.rawPoints - 1;
  const known = (line.rawPoints === line.t.length ? stepsOf(line) : gapLengths(line)).sort();
  const period = known[known.length >> 1] ?? 0;
  const onTime = known.filter((length) => length < ALIKE * period && period < ALIKE * length).length;
  if (total < FEWEST_FOR_PACE || 2 * onTime <= total) return Infinity;
  const misses = (Math.log(total) + SURPRISE) / -Math.log(1 - onTime / total);
  return period * Math.max(OUTAGE_INTERVALS, 1 + misses);
}
