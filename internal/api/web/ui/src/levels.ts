// Draws a value as a level wherever it holds, however briefly, and nowhere else. A slope to the next point would show
// values that it never had.
import { type Answer, fetchHeldSeries } from "./api";
import { fetchCoverage, formulasFor, weighLevels } from "./coverage";
import { isEpisodes } from "./episodes";
import type { StoredFields } from "./fields";
import { inputsOf } from "./formulas";
import type { Course, Trace } from "./gaps";
import { type Hold, inDoubt, lineHold, stated } from "./holds";
import { exactly, type Line, type Point, type Series, selectorOf, splitSelectors, upTo } from "./series";
import { fetchAllLevels, fetchLongLevels, type Held, pixelOf } from "./spans";
import type { Doubt } from "./subject";
import type { Range } from "./time";
import type { Options } from "./view";

/** A field with a limited hold and more points than this in the range is drawn as a line, which costs no second request. */
const MOST_SENSOR_POINTS = 200;
const MOST_SERIES = 10_000;
/** In one request. */
const MOST_FORMULAS = 256;

export interface Levels {
  /** By selector. Such a series may have no point at all, and so be missing from the chart. */
  levels: Map<string, Held>;
  /** Those of the levels' fields. */
  levelHolds?: Hold[];
  /** By selector, those of all stored series in the chart. */
  lineHolds?: Map<string, Hold>;
  levelDoubt?: Doubt;
  /** Beside those that are drawn, the devices at which a formula may have a value. It is unset if any may. */
  valued?: Series[];
  /** Some short levels are missing, and may have no point to stand for them. */
  isCut?: boolean;
}

/** A series that is not among the rows has no level, or only ones that were thinned out. */
function bySelector(series: Series[], rows: Held[] = [], isThinned = false): Map<string, Held> {
  const bare = series.map(({ name, labels }) => ({ name, labels, levels: [], isThinned }));
  return new Map([...bare, ...rows].map((one) => [selectorOf(one), one]));
}

const limitOf = ({ given, stored, isState }: Hold) => given ?? stored ?? (isState ? "forever" : 0n);
/** Such a line has too many levels to read each. */
const isDense = ({ rawPoints, t }: Line) => rawPoints > Math.max(t.length, MOST_SENSOR_POINTS);

function hasLevels(hold: Hold, rawPoints: number): boolean {
  const limit = limitOf(hold);
  return limit === "forever" || (limit > 0n && rawPoints <= MOST_SENSOR_POINTS);
}

/** The levels of those of a panel's series that hold, and the holds of their fields. */
export async function fetchLevels(
  answer: Answer,
  text: string,
  options: Options,
  fields: Promise<StoredFields>,
  signal: AbortSignal,
): Promise<Levels> {
  if (options.formula) return fetchFormulaLevels(answer, options, signal);
  const stored = await fields;
  const holdOf = (series: Series) => lineHold(series, options, stored);
  const isForever = (series: Series) => limitOf(holdOf(series)) === "forever";
  const holds = (line: Line) => hasLevels(holdOf(line), line.rawPoints);
  // A chart lacks the series whose value has outlasted its point.
  const lasting = [...stored].flatMap(([name, { hold }]) => (hold === "forever" ? [name] : []));
  const selectors = splitSelectors(text).filter((one) => {
    const name = /^[\w:]+(?=\s*({|$))/.exec(one)?.[0];
    return name ? lasting.includes(name) : lasting.length > 0;
  });
  const listed = selectors.length > 0 ? (await fetchHeldSeries(selectors, MOST_SERIES, signal, "number")).series : [];
  const all = [...bySelector([...listed.filter(isForever), ...answer.lines.filter(holds)]).values()];
  const dense = new Set(answer.lines.filter(isDense).map(selectorOf));
  const read = async (some: Series[], hold: string | undefined, thin: boolean) => {
    if (some.length === 0) return [];
    const subject = { series: some.map(exactly), hold };
    const { rows, isCut } = thin
      ? { rows: await fetchLongLevels(subject, answer, signal), isCut: true }
      : await fetchAllLevels(subject, answer, signal);
    return [...bySelector(some, rows, isCut)];
  };
  // A request has one hold and one shortest level for all its series.
  const requests = [...new Set(all.map((one) => stated(holdOf(one))))].flatMap((hold) =>
    [false, true].map((thin) => {
      const some = all.filter((one) => stated(holdOf(one)) === hold && dense.has(selectorOf(one)) === thin);
      return read(some, hold, thin);
    }),
  );
  return {
    levels: new Map((await Promise.all(requests)).flat()),
    levelHolds: all.filter((one) => !isEpisodes(one)).map(holdOf),
    lineHolds: new Map(answer.lines.map((line) => [selectorOf(line), holdOf(line)])),
  };
}

async function fetchFormulaLevels(answer: Answer, options: Options, signal: AbortSignal): Promise<Levels> {
  const { lines, holds = [], formulas = [], doubt } = answer;
  const operands = inputsOf({ formula: options.formula });
  const isStepped = ({ rawPoints }: { rawPoints: number }) =>
    holds.every((hold) => !operands.has(hold.name) || hasLevels(hold, rawPoints));
  const lasts = isStepped({ rawPoints: 0 });
  const allStepped = lasts && lines.every(isStepped);
  // Only a condition starts a level where there is no point, or cuts it short for want of a hold.
  const isConditional = lasts && Boolean(options.where);
  const isDoubted = isConditional && inDoubt(holds).length > 0;
  const dense = bySelector(lines.filter(isDense));
  const isSplit = isConditional && (!allStepped || dense.size > 0);
  const valued = doubt || isDoubted || isSplit ? await fetchCoverage(answer, [], signal) : [];
  const stepped = valued.filter(isStepped);

  const readSparse = async () => {
    const sparse = isConditional ? stepped.filter((one) => !dense.has(selectorOf(one))) : [];
    const series = formulasFor(sparse, valued, answer);
    if (series.length === 0 || series.length > MOST_FORMULAS) return { rows: [], isCut: series.length > 0 };
    const { rows, isCut } = await fetchAllLevels({ series }, answer, signal);
    const wanted = bySelector(sparse);
    return { rows: rows.filter((row) => wanted.has(selectorOf(row))), isCut };
  };
  const read = async () => {
    if (!allStepped) return readSparse();
    if (dense.size === 0) return fetchAllLevels({ series: formulas }, answer, signal);
    const [long, sparse] = await Promise.all([fetchLongLevels({ series: formulas }, answer, signal), readSparse()]);
    // A device's last row counts.
    return { rows: [...long, ...sparse.rows], isCut: sparse.isCut };
  };
  const [{ rows, isCut }, levelDoubt] = await Promise.all([
    read(),
    isDoubted && !doubt ? weighLevels(stepped, answer, signal) : undefined,
  ]);
  const levels = bySelector(allStepped ? lines : [], rows, isCut || dense.size > 0);
  return isCut && isConditional ? { levels, levelDoubt, isCut } : { levels, levelDoubt, valued };
}

/**
 * The course of a line that holds: its levels, and its points where those are too short to list. The trace breaks at
 * every gap. If it is sampled and the levels are thinned, it alone tells whether a value holds between two picks.
 */
export function courseOf(trace: Trace, { levels, isThinned }: Held, range: Range, isSampled: boolean): Course {
  const corners: Point[] = [];
  const breaks = new Set<number>();
  const add = (point: Point) => {
    const last = corners.at(-1);
    if (last && point.t - last.t > pixelOf(range)) {
      const i = upTo(trace, last.t) - 1;
      if (!isSampled || !isThinned || i < 0 || i + 1 === trace.t.length || trace.breaks.has(i))
        breaks.add(corners.length - 1);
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
