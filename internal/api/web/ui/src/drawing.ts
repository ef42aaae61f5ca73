// What to draw of an answer: the range of the bottom axis, the points within it, and the traces through them.
import type { Answer } from "./api";
import { breaksOf, reachOf } from "./curve";
import { clipped, traceOf, within, withNeighbours, withPoints } from "./gaps";
import { outagesOf } from "./pace";
import { selectorOf } from "./series";
import type { Surroundings } from "./surroundings";
import type { View } from "./view";

export function linesToDraw(answer: Answer, view: View, { edges, paces }: Surroundings) {
  const range = answer.asked;
  const traces = answer.lines.map((own) => {
    const [key, line] = [selectorOf(own), withNeighbours(own)];
    const outages = view.gaps === "auto" ? outagesOf(line, own, paces?.get(key)) : undefined;
    return clipped(traceOf(withPoints(line, edges.get(key)), outages), range);
  });
  const lines = answer.lines.map((line) => ({
    ...line,
    ...within(withPoints(line, edges.get(selectorOf(line))), range),
  }));
  return { range, lines, traces };
}

export function curvesToDraw({ lines }: Answer) {
  const traces = lines.map((line) => ({ t: line.t, v: line.v, breaks: breaksOf(line) }));
  return { range: reachOf(lines), lines, traces };
}
