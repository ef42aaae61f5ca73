// Names the series that a panel has no line for, though they had points before. A stopped turbine must not just vanish.
import type { Answer, Question } from "./api";
import { withNeighbours } from "./gaps";
import { fetchWholeChart } from "./parts";
import { type Line, naturally, type Series, selectorOf, shortNames, upTo } from "./series";
import { floorTo, formatTime, type Range, SECOND } from "./time";

const MOST_NAMED = 5;

/** An answer's series, each with its last point. A curve tells neither, so it takes a chart. */
export async function fetchKnown(answer: Answer, series: Question["series"], signal: AbortSignal): Promise<Line[]> {
  if (!answer.bins) return [...answer.lines, ...(answer.ended ?? [])];
  const { asked, snapshot } = answer;
  const question = { series, ...asked, snapshot, method: "m4", points: 1, neighbours: !answer.doubt };
  return fetchKnown(await fetchWholeChart(question, signal), series, signal);
}

/** Words those of the known series that had begun and are not drawn. The one that stopped last comes first. */
export function describeAbsent(known: Line[], drawn: Series[], range: Range, zone: string): string {
  const keys = new Set(drawn.map(selectorOf));
  const absent = known.flatMap((line, index) => {
    if (keys.has(selectorOf(line))) return [];
    const { t } = withNeighbours(line);
    const last = t[upTo({ t }, range.end - 1n) - 1];
    return last === undefined ? [] : [{ index, last }];
  });
  if (absent.length === 0) return "";
  const names = shortNames(known);
  absent.sort((a, b) => Number(b.last - a.last) || naturally(names[a.index]!, names[b.index]!));
  const named = absent
    .slice(0, MOST_NAMED)
    .map(({ index, last }) => `${names[index]} (last point ${formatTime(floorTo(last, SECOND), zone)})`);
  const more = absent.length > named.length ? ` and ${(absent.length - named.length).toLocaleString("en")} more` : "";
  return `Nothing to draw in this range for ${named.join(", ")}${more}.`;
}
