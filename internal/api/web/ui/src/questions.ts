// What a panel asks the cluster, and what it settles for.
import { type Answer, type Question, Refusal } from "./api";
import type { Chart } from "./compact";
import { fetchCurves } from "./curve";
import type { StoredFields } from "./fields";
import { gapsFor } from "./gaps";
import { fetchWholeChart } from "./parts";
import { planFor } from "./subject";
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
  };
}

/** The answer for one panel. held is its last one, if this is a refresh. */
export async function fetchAnswer(
  panel: { filled: string; options: Options; held?: Chart },
  shared: Question,
  fields: Promise<StoredFields>,
  range: Range,
  signal: AbortSignal,
): Promise<Answer> {
  const { start, end, snapshot } = shared;
  const { subject, holds, doubt, moment } = await planFor(
    panel.filled,
    panel.options,
    fields,
    { start, end, snapshot },
    signal,
  );
  // Fields that are on different clocks may share no time at all, and the search for one would read their whole history.
  const question = { ...shared, ...moment, ...subject, neighbours: doubt ? undefined : true };
  return { ...(await fetchBest(question, range, signal, panel.held)), holds, doubt };
}

/** Asks again off the grid if the cluster has none yet, and for the bare range if only what lies around it is out of reach. */
async function fetchBest(question: Question, range: Range, signal: AbortSignal, held?: Chart): Promise<Answer> {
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
