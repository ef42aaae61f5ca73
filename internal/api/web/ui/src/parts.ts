// A panel's series over a long history may be more than one request can hold. They are then read in parts, on one snapshot.
import { type Answer, fetchChart, fetchFigures, formulasOf, type Question, Refusal, rangeAsked } from "./api";
import type { Chart } from "./compact";
import { exactly, type Line, selectorOf } from "./series";
import { ALL_TIME } from "./time";

/** More series than this are too many to draw, so the cluster's refusal stands. */
const MOST_SERIES = 256;

/** bare says that all the series have ended before the range. */
type Ask<T> = (series: Question["series"], listing?: Answer, bare?: boolean) => Promise<T>;
type Scope = Pick<Question, "series" | "snapshot" | "start" | "end">;

/** Too many gaps in a series are no matter of how many series are asked for at once. */
const isTooMuch = (error: unknown) =>
  error instanceof Refusal && error.code === "over_budget" && !error.message.startsWith("gaps:");

/** Takes a line of a listing. */
const endedBefore = ({ t, before, after }: Line, start: bigint) =>
  t.length === 0 && !after && (!before || before.t < start);

/** Lists series by a chart, since a look-up would not be of the snapshot. */
async function listSeries({ series, snapshot, start, end }: Scope, signal: AbortSignal): Promise<Answer> {
  const least = { series, snapshot, method: "m4", points: 1 };
  const until = typeof end === "bigint" ? end : ALL_TIME.end;
  try {
    // With neighbours, a chart of an instant has every series that began by then.
    return await fetchChart({ ...least, start: until - 1n, end: until, neighbours: true }, signal);
  } catch (error) {
    if (!isTooMuch(error)) throw error;
    return fetchChart({ ...least, start, end }, signal); // only those with a point in the range
  }
}

/** Asks for all series at once, or else for halves of them, and halves of those. */
async function inParts<T>(scope: Scope, signal: AbortSignal, ask: Ask<T>): Promise<T[]> {
  const { series } = scope;
  let listing: Answer | undefined;
  const askFor = async (some: Question["series"]): Promise<T[]> => {
    try {
      return [await ask(some, listing)];
    } catch (error) {
      if (!isTooMuch(error) || formulasOf(series).length > 0) throw error;
      let all = some;
      if (!listing) {
        listing = await listSeries(scope, signal);
        const { start } = rangeAsked(scope, listing.headers);
        all = listing.lines.filter((line) => !endedBefore(line, start)).map(exactly);
        if (all.length === 0) return [await ask(series, listing, true)];
        if (all.length === 1) return askFor(all);
      }
      if (all.length < 2 || all.length > MOST_SERIES) throw error;
      const half = all.length >> 1;
      return [...(await askFor(all.slice(0, half))), ...(await askFor(all.slice(half)))];
    }
  };
  return askFor(series);
}

export async function fetchWholeChart(question: Question, signal: AbortSignal, held?: Chart): Promise<Answer> {
  let listed: Line[] = [];
  const parts = await inParts(question, signal, (series, listing, bare) => {
    if (!listing) return fetchChart(question, signal, held);
    const { snapshot, headers } = listing;
    listed = listing.lines;
    const part = { ...question, series, snapshot, ...rangeAsked(question, headers) };
    return fetchChart(bare ? { ...part, neighbours: undefined } : part, signal);
  });
  return {
    ...parts[0]!,
    lines: parts.flatMap((part) => part.lines),
    ended: listed.filter((line) => endedBefore(line, parts[0]!.asked.start)),
    keys: parts.flatMap((part) => part.keys),
    millis: parts.reduce((sum, part) => sum + part.millis, 0),
  };
}

/** Another chart of some of an answer's lines, at its snapshot. */
export async function fetchAgain(
  { formulas, snapshot }: Answer,
  lines: Line[],
  question: Omit<Question, "series">,
  signal: AbortSignal,
): Promise<Line[]> {
  // By name, since the selectors may match any number of series that have ended.
  const series = formulas?.length ? formulas : lines.map(exactly);
  const wanted = new Set(lines.map(selectorOf));
  const answer = await fetchWholeChart({ ...question, series, snapshot }, signal);
  return answer.lines.filter((line) => wanted.has(selectorOf(line)));
}

export async function fetchAllFigures(series: Question["series"], answer: Answer, signal: AbortSignal) {
  const scope = { series, snapshot: answer.snapshot, ...answer.asked };
  const parts = await inParts(scope, signal, (some) => fetchFigures(some, answer, signal));
  return new Map(parts.flatMap((part) => [...part]));
}
