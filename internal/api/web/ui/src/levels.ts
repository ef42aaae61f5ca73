// Draws a value as a level for as long as it holds. A slope to the next point would show values that it never had.
import { type Answer, fetchHeldSeries, fetchTable, type Question } from "./api";
import { isEpisodes } from "./episodes";
import type { StoredFields } from "./fields";
import { inputsOf } from "./formulas";
import type { Course, Trace } from "./gaps";
import { type Hold, lineHold, stated } from "./holds";
import { exactly, type Line, type Point, type Series, selectorOf, splitSelectors, upTo } from "./series";
import { presentOf } from "./states";
import type { Range } from "./time";
import type { Options } from "./view";

/** A level shorter than one part in this many of the range is within a pixel, and is left to the chart's points. */
const SHORTEST = 2000n;
/** A field with a limited hold and more points than this in the range is drawn as a line, which costs no second request. */
const MOST_SENSOR_POINTS = 200;
const MOST_SERIES = 10_000;

export type Level = Range & { v: number };

/** By selector. Such a series may have no point at all, and so be missing from the chart. */
export type Levels = Map<string, Held>;
type Held = Series & { levels: Level[] };

/** A series that is not among the rows has no level. */
function bySelector(series: Series[], rows: Held[] = []): Levels {
  const bare = series.map(({ name, labels }) => ({ name, labels, levels: [] }));
  return new Map([...bare, ...rows].map((one) => [selectorOf(one), one]));
}

const shortestIn = ({ start, end }: Range) => (end - start) / SHORTEST + 1n;
const limitOf = ({ given, stored, isState }: Hold) => given ?? stored ?? (isState ? "forever" : 0n);

function hasLevels(hold: Hold, rawPoints: number, range: Range): boolean {
  const limit = limitOf(hold);
  return limit === "forever" || (limit >= shortestIn(range) && rawPoints <= MOST_SENSOR_POINTS);
}

/** The levels of those of a panel's series that hold, and the holds of their fields. */
export async function fetchLevels(
  answer: Answer,
  text: string,
  options: Options,
  fields: Promise<StoredFields>,
  signal: AbortSignal,
): Promise<{ levels: Levels; levelHolds?: Hold[] }> {
  if (options.formula) {
    const operands = inputsOf({ formula: options.formula });
    const own = (answer.holds ?? []).filter(({ name }) => operands.has(name));
    const most = Math.max(0, ...answer.lines.map(({ rawPoints }) => rawPoints));
    const isStepped = own.every((hold) => hasLevels(hold, most, answer.asked));
    if (!isStepped || answer.doubt) return { levels: new Map() };
    return { levels: bySelector(answer.lines, await readLevels(answer.formulas!, undefined, answer, signal)) };
  }
  const stored = await fields;
  const holdOf = (series: Series) => lineHold(series, options, stored);
  const isForever = (series: Series) => limitOf(holdOf(series)) === "forever";
  const holds = (line: Line) => hasLevels(holdOf(line), line.rawPoints, answer.asked);
  // A chart lacks the series whose value has outlasted its point.
  const lasting = [...stored].flatMap(([name, { hold }]) => (hold === "forever" ? [name] : []));
  const selectors = splitSelectors(text).filter((one) => {
    const name = /^[\w:]+(?=\s*({|$))/.exec(one)?.[0];
    return name ? lasting.includes(name) : lasting.length > 0;
  });
  const listed = selectors.length > 0 ? (await fetchHeldSeries(selectors, MOST_SERIES, signal, "number")).series : [];
  const all = [...bySelector([...listed.filter(isForever), ...answer.lines.filter(holds)]).values()];
  // A request has one hold for all its series.
  const requests = [...new Set(all.map((one) => stated(holdOf(one))))].map((hold) => {
    const series = all.filter((one) => stated(holdOf(one)) === hold);
    return readLevels(series.map(exactly), hold, answer, signal);
  });
  const levels = bySelector(all, (await Promise.all(requests)).flat());
  return { levels, levelHolds: all.filter((one) => !isEpisodes(one)).map(holdOf) };
}

async function readLevels(series: Question["series"], hold: string | undefined, answer: Answer, signal: AbortSignal) {
  type Row = { start: bigint[]; end: bigint[]; v: number[] };
  const [{ asked, snapshot }, present] = [answer, presentOf(answer)];
  const request = { series, ...asked, snapshot, hold, type: "number", min_length: shortestIn(asked) };
  const { rows } = await fetchTable<Row>("states", request, signal);
  return rows.map(({ name, labels, start, end, v }) => {
    const spans = v.map((v, i) => ({ start: start[i]!, end: end[i]!, v }));
    // The last value holds on, but nobody knows that it will.
    const last = spans.at(-1);
    if (last && last.end > present) last.end = present;
    return { name, labels, levels: spans.filter((span) => span.start < span.end) };
  });
}

/**
 * The course of a line that holds: its levels, and its points where those are too short to list. The trace breaks at
 * every gap. If it is sampled, it alone tells whether there are points between two picks.
 */
export function courseOf(trace: Trace, levels: Level[], range: Range, isSampled: boolean): Course {
  const corners: Point[] = [];
  const breaks = new Set<number>();
  const add = (point: Point) => {
    const last = corners.at(-1);
    if (last && point.t - last.t > shortestIn(range)) {
      const i = upTo(trace, last.t) - 1;
      if (!isSampled || i < 0 || i + 1 === trace.t.length || trace.breaks.has(i)) breaks.add(corners.length - 1);
    }
    corners.push(point);
  };
  let next = upTo(trace, range.start - 1n);
  const addPointsBefore = (end: bigint) => {
    for (; next < trace.t.length && trace.t[next]! < end; next++) add({ t: trace.t[next]!, v: trace.v[next]! });
  };
  for (const { start, end, v } of levels) {
    addPointsBefore(start);
    add({ t: start, v });
    corners.push({ t: end, v });
    next = upTo(trace, end - 1n);
  }
  addPointsBefore(range.end);
  return { t: BigInt64Array.from(corners, ({ t }) => t), v: Float64Array.from(corners, ({ v }) => v), breaks };
}
