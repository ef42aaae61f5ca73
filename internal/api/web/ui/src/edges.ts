// The ends of a range on the grid. A chart's picks there are of steps that reach beyond the range, so they may all lie
// outside it. The parts of those steps that are inside get a chart of their own, on the same snapshot.
import type { Answer } from "./api";
import { fetchAgain } from "./parts";
import { type Point, selectorOf } from "./series";
import { clamp, floorTo, type Range } from "./time";

/** By selector: the first, last, lowest and highest point of each end, and the raw points just outside the range. */
export type Edges = Map<string, Point[]>;

/** The parts of a range before its first whole step and after its last. One that would be empty is 1 ns long. */
function endsOf({ start, end }: Range, step: bigint): Range[] {
  return [
    { start, end: clamp(floorTo(start + step - 1n, step), { start: start + 1n, end }) },
    { start: clamp(floorTo(end, step), { start, end: end - 1n }), end },
  ];
}

export async function fetchEdges(answer: Answer, signal: AbortSignal): Promise<Edges> {
  const edges: Edges = new Map();
  const { step, asked } = answer;
  const sampled = answer.lines.filter((line) => line.rawPoints > line.t.length);
  if (!step || sampled.length === 0) return edges;
  // If an end is empty, its inner neighbour is the range's first or last point.
  const question = { method: "m4", points: 1, neighbours: true };
  const charts = await Promise.all(
    endsOf(asked, step).map((end) => fetchAgain(answer, sampled, { ...question, ...end }, signal)),
  );
  for (const [side, lines] of charts.entries()) {
    for (const line of lines) {
      const [outer, inner] = side === 0 ? [line.before, line.after] : [line.after, line.before];
      const own = line.t.length > 0 ? Array.from(line.t, (t, i) => ({ t, v: line.v[i]! })) : [inner];
      const key = selectorOf(line);
      edges.set(key, [...(edges.get(key) ?? []), ...[outer, ...own].filter((point) => point !== undefined)]);
    }
  }
  return edges;
}
