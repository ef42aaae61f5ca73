// What a panel asks the cluster, and what it settles for.
import { type Answer, type Question, Refusal } from "./api";
import type { Chart } from "./compact";
import { binsFor, fetchCurves } from "./curve";
import { itemsFor } from "./formulas";
import { gapsFor } from "./gaps";
import { fetchWholeChart } from "./parts";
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

/** The question of one panel. It throws at a mistake in the options. */
export function about(text: string, options: Options, shared: Question): Question {
  return { ...shared, series: itemsFor(text, options), ...binsFor(options) };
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
