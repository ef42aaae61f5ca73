// Reads the levels of series and formulas: all of them where they fit an answer, and otherwise to within a pixel.
import { type Answer, fetchTable, type Question, refusedAs } from "./api";
import type { Series } from "./series";
import { presentOf } from "./states";
import { clamp, type Range } from "./time";

/** One part in this many of the range is within a pixel. */
const PARTS = 2000n;

export type Level = Range & { v: number };

export interface Held extends Series {
  levels: Level[];
  /** The levels within a pixel are missing, and the chart's points stand for them. */
  isThinned?: boolean;
}

interface Subject {
  series: Question["series"];
  hold?: string;
}

export const pixelOf = ({ start, end }: Range) => (end - start) / PARTS + 1n;

/** Every level, however short. isCut says that there were too many even to place them by the pixel. */
export async function fetchAllLevels(subject: Subject, answer: Answer, signal: AbortSignal) {
  const unlessTooMany = (error: unknown) => {
    if (!refusedAs(error, "over_budget")) throw error;
  };
  const rows =
    (await fetchSpans(subject, undefined, answer, signal).catch(unlessTooMany)) ??
    (await fetchByPixel(subject, answer, signal).catch(unlessTooMany));
  return rows ? { rows, isCut: false } : { rows: await fetchLongLevels(subject, answer, signal), isCut: true };
}

/** For a sampled line, whose points stand for its short levels. One that has no point is lost. */
export function fetchLongLevels(subject: Subject, answer: Answer, signal: AbortSignal): Promise<Held[]> {
  return fetchSpans(subject, pixelOf(answer.asked), answer, signal);
}

async function fetchSpans(subject: Subject, shortest: bigint | undefined, answer: Answer, signal: AbortSignal) {
  type Row = { start: bigint[]; end: bigint[]; v: number[] };
  const [{ asked, snapshot }, present] = [answer, presentOf(answer)];
  const request = { ...subject, ...asked, snapshot, type: "number", min_length: shortest };
  const { rows } = await fetchTable<Row>("states", request, signal);
  return rows.map(({ name, labels, start, end, v }): Held => {
    const spans = v.map((v, i) => ({ start: start[i]!, end: end[i]!, v }));
    // The last value holds on, but nobody knows that it will.
    const last = spans.at(-1);
    if (last && last.end > present) last.end = present;
    return { name, labels, levels: spans.filter((span) => span.start < span.end), isThinned: shortest !== undefined };
  });
}

/** Each value that holds in a pixel gets a level there, for its time in all. */
async function fetchByPixel(subject: Subject, answer: Answer, signal: AbortSignal) {
  type Row = { t: bigint[]; duration: bigint[]; v: number[] };
  const [{ asked, snapshot }, present] = [answer, presentOf(answer)];
  const request = { ...subject, ...asked, snapshot, type: "number", every: `${pixelOf(asked)}ns` };
  const { rows } = await fetchTable<Row>("states", request, signal);
  return rows.map(({ name, labels, t, duration, v }): Held => {
    let reached = asked.start;
    const levels = v.map((v, i) => {
      const start = clamp(t[i]!, { start: reached, end: asked.end });
      reached = start + duration[i]!;
      return { start, end: clamp(present, { start, end: reached }), v };
    });
    return { name, labels, levels: levels.filter(({ start, end }) => start < end) };
  });
}
