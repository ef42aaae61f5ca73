// What a panel asks the cluster, and what it settles for.
import { type Answer, fetchChart, type Question, Refusal } from "./api";
import type { Chart } from "./compact";
import { gapsFor } from "./gaps";
import { splitSelectors } from "./series";
import { clamp, parseRelative, type Range } from "./time";
import type { View } from "./view";

export const POINTS = 1500;
/** A chart that is over budget is asked for with half the points, down to this many. */
const FEWEST_POINTS = POINTS / 4;

/** range is the view's, by the page's clock. */
export function questionFor(text: string, view: View, range: Range): Question {
  // The node works out relative times, since the browser's clock may be wrong.
  const bound = (text: string, fixed: bigint) => {
    const distance = parseRelative(text);
    if (distance === undefined || clamp(distance) !== distance) return fixed;
    return distance === 0n ? "now" : `now${distance > 0n ? "+" : ""}${distance}ns`;
  };
  return {
    series: splitSelectors(text),
    start: bound(view.from, range.start),
    end: bound(view.to, range.end),
    method: view.method,
    points: POINTS,
    grid: view.method !== "lttb" || undefined,
    gaps: gapsFor(view.gaps),
    neighbours: true,
  };
}

/**
 * Asks again off the grid if the cluster has none yet, in wider steps if it is over budget, and for the bare range if
 * only what lies around it is out of reach.
 */
export async function fetchBest(question: Question, range: Range, signal: AbortSignal, held?: Chart): Promise<Answer> {
  try {
    return await fetchChart(question, signal, question.method === "lttb" ? undefined : held);
  } catch (error) {
    if (!(error instanceof Refusal)) throw error;
    const offGrid = { ...question, grid: undefined };
    if (question.grid && error.message.startsWith("grid:")) return fetchBest(offGrid, range, signal, held);
    if (error.code === "over_budget" && !error.message.startsWith("gaps:") && question.points > FEWEST_POINTS) {
      return fetchBest({ ...question, points: question.points / 2 }, range, signal, held);
    }
    const { unreachable } = error;
    const inside = unreachable.some(({ start, end }) => end > range.start && start < range.end);
    if (unreachable.length === 0 || inside || !question.neighbours) throw error;
    return fetchBest({ ...offGrid, neighbours: undefined }, range, signal);
  }
}
