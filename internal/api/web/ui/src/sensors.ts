// Finds how long a field may be silent before it counts as out, by the rule that would break its own line.
import { type Answer, fetchSeries, type Question, refusedAs } from "./api";
import { FEWEST_FOR_PACE } from "./outages";
import { ENOUGH_POINTS, GAP_SHARE, LINES_IN_LOOK, PICKS, usualIn } from "./pace";
import { fetchAgain, fetchWholeChart } from "./parts";
import { longestOnClock } from "./rhythm";
import { exactly, type Line, selectorOf } from "./series";
import { ALL_TIME, clamp, DAY, MINUTE, type Range } from "./time";

const WIDENING = 16n;
const LOOKS = 4;
/** A field with more distinct values than this is no mode. */
const MOST_MODES = 16;
/** Nor is one that is calculated with, changes on a clock, and has more than this. */
const MOST_FLAGS = 3;

export type Moment = Pick<Question, "start" | "end" | "snapshot">;

const SAMPLE = { method: "lttb", points: PICKS };
const gapsIn = ({ start, end }: Range) => (end - start) / GAP_SHARE + 1n;
const greatest = (all: bigint[]) => all.toSorted((a, b) => Number(b - a))[0]!;
const least = (all: bigint[]) => all.toSorted((a, b) => Number(a - b))[0]!;

/** A sample of a field's series, or of the first of them if they are too many. range is about that of the moment. */
export async function fetchSample(series: string[], moment: Moment, range: Range, signal: AbortSignal) {
  const question = { ...moment, ...SAMPLE, gaps: gapsIn(range), neighbours: true };
  try {
    return await fetchWholeChart({ ...question, series }, signal);
  } catch (error) {
    if (!refusedAs(error, "over_budget")) throw error;
    const some = await fetchSeries(series, LINES_IN_LOOK, signal);
    return fetchWholeChart({ ...question, series: some.series.map(exactly) }, signal);
  }
}

/**
 * The longest usual silence of a sample's slowest series. It is undefined for a field that is sent only on change, or
 * has too few points to tell. isOperand says that the field is more than a condition.
 */
export async function longestSilence(sample: Answer, isOperand: boolean, signal: AbortSignal) {
  const lines = (await widened(sample, signal)).filter(({ rawPoints }) => rawPoints >= FEWEST_FOR_PACE);
  const [busiest] = lines.sort((a, b) => b.rawPoints - a.rawPoints);
  if (!busiest) return undefined;
  if (!lines.some(measures) && !keepsClock(await rawEnd(sample, busiest, signal), isOperand)) return undefined;
  // A time of slower reporting may hide among the intervals that were too short to be listed.
  for (let silence = usualOf(lines); ; silence *= WIDENING) {
    if (silence >= gapsIn(sample)) return silence;
    try {
      const question = { ...sample.asked, ...SAMPLE, gaps: silence };
      return greatest([silence, usualOf(await fetchAgain(sample, lines.slice(0, LINES_IN_LOOK), question, signal))]);
    } catch (error) {
      if (!refusedAs(error, "over_budget")) throw error;
    }
  }
}

function usualOf(lines: Line[]): bigint {
  const telling = lines.filter(({ rawPoints }) => rawPoints >= FEWEST_FOR_PACE);
  return greatest([1n, ...telling.map((line) => BigInt(Math.ceil(usualIn(line, ALL_TIME))))]);
}

const measures = ({ rawPoints, v }: Line) => rawPoints >= ENOUGH_POINTS && new Set(v).size > MOST_MODES;

/** A mode may change at even times too, but is never sent twice in a row. */
function keepsClock(line: Line, isOperand: boolean): boolean {
  const { v } = line;
  const repeats = v.some((value, i) => value === v[i - 1]);
  return longestOnClock(line) < Infinity && (repeats || new Set(v).size > (isOperand ? MOST_FLAGS : MOST_MODES));
}

/** A line's last raw points. Classic LTTB has equally many between its picks. */
async function rawEnd(sample: Answer, line: Line, signal: AbortSignal): Promise<Line> {
  const { t, rawPoints } = line;
  if (rawPoints === t.length) return line;
  const picks = 2 + Math.ceil((t.length * PICKS) / (2 * rawPoints));
  const [end] = await fetchAgain(sample, [line], { start: t.at(-picks)!, end: t.at(-1)! + 1n, ...SAMPLE }, signal);
  return rawEnd(sample, end!, signal);
}

/** The sample's lines, with more of those that have few points. It spares the series that ended long before the others. */
async function widened(sample: Answer, signal: AbortSignal): Promise<Line[]> {
  const lines = new Map(sample.lines.map((line) => [selectorOf(line), line]));
  const lastOf = ({ t, before }: Line) => t.at(-1) ?? before?.t;
  const begun = sample.lines.filter((line) => lastOf(line) !== undefined);
  if (begun.length === 0) return [];
  const length = sample.end - sample.start;
  const lately = greatest(begun.map((line) => lastOf(line)!)) - greatest([DAY, length]);
  const isSparse = ({ rawPoints }: Line) => rawPoints < ENOUGH_POINTS;
  let sparse = begun.filter((line) => isSparse(line) && lastOf(line)! >= lately).slice(0, LINES_IN_LOOK);
  const lasts = sparse.map((line) => lastOf(line)!);
  for (let look = 1; look <= LOOKS && sparse.length > 0; look++) {
    const reach = greatest([MINUTE, length]) * WIDENING ** BigInt(look);
    const range = { start: clamp(least(lasts) - reach), end: clamp(greatest(lasts) + reach) };
    const wider = await fetchAgain(sample, sparse, { ...range, ...SAMPLE, gaps: gapsIn(range) }, signal);
    for (const line of wider) lines.set(selectorOf(line), line);
    sparse = wider.filter(isSparse);
  }
  return [...lines.values()];
}
