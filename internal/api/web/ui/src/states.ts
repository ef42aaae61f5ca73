// The states of series over a range, and which of them each column of pixels shows.
import { type Answer, fetchTable, refusedAs } from "./api";
import { dateOf, now } from "./clock";
import { formatValue } from "./csv";
import type { Series } from "./series";
import { timePosition } from "./ticks";
import { clamp, floorTo, type Range } from "./time";

const MOST_TIMELINES = 256;
const MOST_STATES = 500;
/** Where the spans are too many to list, the range is cut into so many windows. */
const WINDOWS = 1000n;
/** Every span is drawn at least this many pixels wide. */
export const LEAST_WIDTH = 3;

export interface Span extends Range {
  state: string;
  /** How long the state held. It is less than the span's length only if that is a window. */
  held: bigint;
}

export interface Timeline extends Series {
  /** A field's numbers and its text are two series with one selector. */
  isText: boolean;
  spans: Span[];
}

const stateOf = (value: string | number) => (typeof value === "string" ? value : formatValue(value));

/** Reads the states at a chart's snapshot. */
export async function fetchTimelines(series: string[], answer: Answer, signal: AbortSignal): Promise<Timeline[]> {
  const timelines = await fetchSpans(series, answer, signal).catch((error) => {
    if (refusedAs(error, "over_budget")) return fetchWindows(series, answer, signal);
    throw error;
  });
  if (timelines.length > MOST_TIMELINES) {
    throw new Error(`${timelines.length} series match, and a panel shows ${MOST_TIMELINES}. Choose fewer.`);
  }
  if (totalsOf(timelines).size > MOST_STATES) {
    throw new Error(`There are over ${MOST_STATES} distinct values. Choose a mode, a flag or an alarm.`);
  }
  return timelines.filter(({ spans }) => spans.length > 0);
}

async function fetchSpans(series: string[], { asked, snapshot, headers }: Answer, signal: AbortSignal) {
  type Row = { type?: "text"; start: bigint[]; end: bigint[]; v: (string | number)[] };
  const { rows } = await fetchTable<Row>("states", { series, type: "all", ...asked, snapshot }, signal);
  const present = dateOf(headers) ?? now();
  return rows.map(({ name, labels, type, v, ...times }): Timeline => {
    const spans = v.flatMap((value, i) => {
      const [start, until] = [times.start[i]!, times.end[i]!];
      // The last state holds to the end of any range, but nobody knows that it will. A point from the future is an instant.
      const known = start >= present && start > asked.start ? start + 1n : present;
      const end = i === v.length - 1 && known < until ? known : until;
      return start < end ? [{ start, end, held: end - start, state: stateOf(value) }] : [];
    });
    return { name, labels, isText: type === "text", spans };
  });
}

async function fetchWindows(series: string[], { asked, snapshot, headers }: Answer, signal: AbortSignal) {
  type Row = { type?: "text"; t: bigint[]; duration: bigint[]; v: (string | number)[] };
  const every = (asked.end - asked.start + WINDOWS - 1n) / WINDOWS;
  const past = { start: asked.start, end: clamp(dateOf(headers) ?? now(), asked) };
  if (past.end === past.start) return [];
  const request = { series, type: "all", ...past, snapshot, every: `${every}ns` };
  const { rows } = await fetchTable<Row>("states", request, signal);
  return rows.map(({ name, labels, type, t, duration, v }): Timeline => {
    const endOf = (start: bigint) => clamp(floorTo(start, every) + every, past);
    const spans = t.map((start, i) => ({ start, end: endOf(start), held: duration[i]!, state: stateOf(v[i]!) }));
    return { name, labels, isText: type === "text", spans };
  });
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
