// What a panel asks the cluster, and what it settles for.
import { type Answer, type Question, Refusal, refusedAs } from "./api";
import type { Chart } from "./compact";
import { binsFor, fetchCurves } from "./curve";
import { distinctDevices } from "./devices";
import { checkItems, holdOf, itemsFor } from "./formulas";
import { gapsFor } from "./gaps";
import { learnHolds } from "./holds";
import { fetchWholeChart } from "./parts";
import type { Moment } from "./sensors";
import { splitSelectors } from "./series";
import { clamp, parseRelative, type Range } from "./time";
import type { Options, View } from "./view";

const POINTS = 1500;

/** What all panels' questions share. range is the view's, by the page's clock. */
export function questionFor(view: View, range: Range): Question {
  // The node works out relative times, since the browser's clock may be wrong.
  const bound = (text: string, fixed: bigint) => {
    const distance = parseRelative(text);
    if (distance === undefined || clamp(distance) !== distance) return fixed;
    return distance === 0n ? "now" : `now${distance > 0n ? "+" : ""}${distance}ns`;
  };
  return {
    series: [],
    start: bound(view.from, range.start),
    end: bound(view.to, range.end),
    method: view.method,
    points: POINTS,
    grid: view.method !== "lttb" || undefined,
    gaps: gapsFor(view.gaps),
    neighbours: true,
  };
}

/** What to ask for some selectors with a panel's options, and how long its inputs hold. It throws at a mistake in those. */
export async function subjectOf(text: string, options: Options, when: Moment, range: Range, signal: AbortSignal) {
  try {
    const [selectors, { holds, moment }] = await Promise.all([
      options.formula ? distinctDevices(text, signal) : splitSelectors(text),
      learnHolds(text, options, when, range, signal),
    ]);
    return { series: itemsFor(selectors, options, holds), holds, moment };
  } catch (error) {
    // The refusal should be of what the user wrote.
    if (refusedAs(error, "bad_request")) await checkItems(text, options, signal);
    throw error;
  }
}

/** The question of one panel. */
export async function about(text: string, options: Options, shared: Question, range: Range, signal: AbortSignal) {
  const [{ start, end, snapshot }, bins] = [shared, binsFor(options)];
  const { series, holds, moment } = await subjectOf(text, options, { start, end, snapshot }, range, signal);
  return { question: { ...shared, ...moment, series, bins, hold: bins && holdOf(holds, bins.of) }, holds };
}

/** Asks again off the grid if the cluster has none yet, and for the bare range if only what lies around it is out of reach. */
export async function fetchBest(question: Question, range: Range, signal: AbortSignal, held?: Chart): Promise<Answer> {
  if (question.bins) return fetchCurves(question, signal);
  try {
    return await fetchWholeChart(question, signal, question.method === "lttb" ? undefined : held);
  } catch (error) {
    if (!(error instanceof Refusal)) throw error;
    const offGrid = { ...question, grid: undefined };
    if (question.grid && error.message.startsWith("grid:")) return fetchBest(offGrid, range, signal, held);
    const { unreachable } = error;
    if (unreachable.length === 0 || unreachable.some(({ start, end }) => end > range.start && start < range.end)) {
      throw error;
    }
    return fetchWholeChart({ ...offGrid, neighbours: undefined }, signal);
  }
}
