// The states of series over a range, and which of them each column of pixels shows.
import { type Answer, fetchHeldSeries, fetchTable, refusedAs } from "./api";
import { dateOf, now } from "./clock";
import { formatValue } from "./csv";
import { isEpisodes } from "./episodes";
import { type Series, selectorOf } from "./series";
import { timePosition } from "./ticks";
import { clamp, floorTo, type Range } from "./time";

const MOST_TIMELINES = 256;
const MOST_STATES = 500;
/** Where the spans are too many to list, the range is cut into so many windows. */
const WINDOWS = 1000n;
/** Every span is drawn at least this many pixels wide. */
export const LEAST_WIDTH = 3;
/** The state of the time in which no value holds. */
export const UNKNOWN = "(unknown)";

export interface Span extends Range {
  /** As it is shown. No two values read alike. */
  state: string;
  /** How long the state held. It is less than the span's length only if that is a window. */
  held: bigint;
}

/** A field of a device, with both its numbers and its text. */
export interface Timeline extends Series {
  spans: Span[];
}

/** Text is quoted where it could be taken for a number, for nothing, or for another text. */
export function stateOf(value: string | number): string {
  if (typeof value === "number") return formatValue(value);
  const misleads = !Number.isNaN(Number(value)) || value.startsWith('"') || value === UNKNOWN;
  return misleads ? JSON.stringify(value) : value;
}

/** The values of an alert's episodes are given in words. */
function stateIn(series: Series, value: string | number): string {
  return isEpisodes(series) && (value === 0 || value === 1) ? ["no alert", "alert"][value]! : stateOf(value);
}

/** Reads the states at a chart's snapshot. holdOf gives the hold to ask for. */
export async function fetchTimelines(
  series: string[],
  holdOf: (series: Series) => string | undefined,
  answer: Answer,
  signal: AbortSignal,
): Promise<Timeline[]> {
  // A series in which nothing holds is not among the states, and must not just vanish.
  const listing = await fetchHeldSeries(series, 2 * MOST_TIMELINES, signal);
  const listed = listing.series.map((one): Timeline => ({ ...one, spans: [] }));
  // A request has one hold for all its series.
  const holds = new Set(listed.length > 0 ? listed.map(holdOf) : [undefined]);
  const read = async (hold: string | undefined): Promise<Timeline[]> => {
    const request = { series, hold, type: "all", snapshot: answer.snapshot };
    const rows = await fetchSpans(request, answer, signal).catch((error) => {
      if (refusedAs(error, "over_budget")) return fetchWindows(request, answer, signal);
      throw error;
    });
    for (const row of rows) holds.add(holdOf(row));
    return rows.filter((row) => holdOf(row) === hold);
  };
  const rows: Timeline[] = [];
  for (const hold of holds) rows.push(...(await read(hold)));
  if (rows.length === 0) return [];

  const all = joinKinds([...rows, ...listed]);
  const timelines = all.length > MOST_TIMELINES ? joinKinds(rows) : all;
  if (timelines.length > MOST_TIMELINES) {
    throw new Error(`${timelines.length} series match, and a panel shows ${MOST_TIMELINES}. Choose fewer.`);
  }
  if (totalsOf(timelines).size > MOST_STATES) {
    throw new Error(`There are over ${MOST_STATES} distinct values. Choose a mode, a flag or an alarm.`);
  }
  return timelines
    .map((one) => ({ ...one, spans: withUnknown(one.spans, pastOf(answer)) }))
    .filter(({ spans }) => spans.length > 0);
}

export const presentOf = ({ headers }: Answer) => dateOf(headers) ?? now();
const pastOf = (answer: Answer) => ({ start: answer.asked.start, end: clamp(presentOf(answer), answer.asked) });

async function fetchSpans(request: object, answer: Answer, signal: AbortSignal): Promise<Timeline[]> {
  type Row = { start: bigint[]; end: bigint[]; v: (string | number)[] };
  const [{ asked }, present] = [answer, presentOf(answer)];
  const { rows } = await fetchTable<Row>("states", { ...request, ...asked }, signal);
  return rows.map(({ name, labels, v, ...times }) => {
    const spans = v.flatMap((value, i) => {
      const [start, until] = [times.start[i]!, times.end[i]!];
      // The last state holds to the end of any range, but nobody knows that it will. A point from the future is an instant.
      const known = start >= present && start > asked.start ? start + 1n : present;
      const end = i === v.length - 1 && known < until ? known : until;
      return start < end ? [{ start, end, held: end - start, state: stateIn({ name, labels }, value) }] : [];
    });
    return { name, labels, spans };
  });
}

async function fetchWindows(request: object, answer: Answer, signal: AbortSignal): Promise<Timeline[]> {
  type Row = { t: bigint[]; duration: bigint[]; v: (string | number)[] };
  const [{ asked }, past] = [answer, pastOf(answer)];
  const every = (asked.end - asked.start + WINDOWS - 1n) / WINDOWS;
  if (past.end === past.start) return [];
  const { rows } = await fetchTable<Row>("states", { ...request, ...past, every: `${every}ns` }, signal);
  return rows.map(({ name, labels, t, duration, v }) => {
    const endOf = (start: bigint) => clamp(floorTo(start, every) + every, past);
    const spans = t.map((start, i) => ({
      start,
      end: endOf(start),
      held: duration[i]!,
      state: stateIn({ name, labels }, v[i]!),
    }));
    return { name, labels, spans };
  });
}

/** Makes one timeline of a field's numbers and its text. Each kind ends the other, so their spans only need sorting. */
function joinKinds(rows: Timeline[]): Timeline[] {
  const joined = new Map<string, Timeline>();
  for (const row of rows) {
    const spans = row.spans.concat(joined.get(selectorOf(row))?.spans ?? []);
    joined.set(selectorOf(row), { ...row, spans: spans.sort((a, b) => Number(a.start - b.start)) });
  }
  return [...joined.values()];
}

/** Adds spans for the rest of a range: between the others, and within a window that its states do not fill. */
export function withUnknown(spans: Span[], range: Range): Span[] {
  const all: Span[] = [];
  const addUnknown = (start: bigint, end: bigint, held = end - start) => {
    if (held > 0n) all.push({ start, end, held, state: UNKNOWN });
  };
  let [reached, held] = [range.start, 0n];
  for (const [i, span] of spans.entries()) {
    addUnknown(reached, clamp(span.start, range));
    all.push(span);
    if (span.end > reached) reached = span.end;
    held += span.held;
    if (spans[i + 1]?.start === span.start) continue;
    addUnknown(span.start, span.end, span.end - span.start - held);
    held = 0n;
  }
  addUnknown(reached, range.end);
  return all;
}

/** How long each state held, in all timelines together. */
export function totalsOf(timelines: Timeline[]): Map<string, bigint> {
  const totals = new Map<string, bigint>();
  for (const { spans } of timelines) {
    for (const { state, held } of spans) totals.set(state, (totals.get(state) ?? 0n) + held);
  }
  return totals;
}

/**
 * For each column of pixels, a span of each state that it shows. Short spans are widened, and share the columns where
 * they meet. They cover the ends of long ones, which keep enough in the middle.
 */
export function columnsOf(spans: Span[], range: Range, width: number): Span[][] {
  const short = Array.from({ length: width }, () => new Map<string, Span>());
  const long: Span[][] = short.map(() => []);
  for (const span of spans) {
    const [left, right] = [timePosition(span.start, range) * width, timePosition(span.end, range) * width];
    let [from, to] = [Math.round(left), Math.round(right)];
    if (to - from < LEAST_WIDTH) {
      from = Math.max(0, Math.min(width - LEAST_WIDTH, Math.round((left + right - LEAST_WIDTH) / 2)));
      to = Math.min(width, from + LEAST_WIDTH);
    }
    if (to - from >= 3 * LEAST_WIDTH) long.fill([span], from, to);
    else for (let x = from; x < to; x++) short[x]!.set(span.state, span);
  }
  return short.map((here, x) => (here.size > 0 ? [...here.values()] : long[x]!));
}

/** A column's spans from the top down, or just that of the state which is sought. */
export function stackOf(column: Span[], sought?: string): Span[] {
  const found = column.filter(({ state }) => state === sought);
  return found.length > 0 ? found : column.toSorted((a, b) => (a.state < b.state ? -1 : 1));
}
