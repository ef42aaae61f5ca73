// What to draw of an answer: the range of the bottom axis, the points within it, and the traces through them.
import type { Answer } from "./api";
import { breaksOf, reachOf } from "./curve";
import { clipped, type Trace, traceOf, withNeighbours, withPoints } from "./gaps";
import { courseOf } from "./levels";
import { outagesOf } from "./pace";
import { type Line, type Points, type Series, selectorOf } from "./series";
import type { Surroundings } from "./surroundings";
import type { View } from "./view";

export function linesToDraw(answer: Answer, view: View, { edges, paces, holdsOn, levels, lineHolds }: Surroundings) {
  const range = answer.asked;
  const charted = new Set(answer.lines.map(selectorOf));
  const others = [...(levels ?? [])].filter(([key]) => !charted.has(key));
  const all = [...answer.lines, ...others.map(([, series]) => withoutPoints(series))];
  const traces = all.map((own): Trace => {
    const [key, line] = [selectorOf(own), withNeighbours(own)];
    const held = levels?.get(key);
    if (held) {
      const trace = traceOf(withPoints(line, edges.get(key)));
      const { t, v, breaks } = clipped(trace, range);
      return { t, v, breaks, held: courseOf(trace, held, range, own.rawPoints > own.t.length) };
    }
    const hold = lineHolds?.get(key);
    const limit = hold?.given ?? hold?.stored;
    const stopsAfter = ({ t }: Points, i: number) =>
      holdsOn ? !holdsOn(key, t[i]!, t[i + 1]!) : typeof limit === "bigint" && t[i + 1]! - t[i]! > limit;
    const outages = view.gaps === "auto" ? outagesOf(line, own, paces?.get(key)) : undefined;
    const breaking = outages?.map((isOut, i) => isOut || stopsAfter(line.gaps, 2 * i));
    const trace = traceOf(withPoints(line, edges.get(key)), breaking);
    // Only auto lists every gap that is wide enough to see.
    if (holdsOn && !outages) {
      for (let i = 0; i + 1 < trace.t.length; i++) if (stopsAfter(trace, i)) trace.breaks.add(i);
    }
    return clipped(trace, range);
  });
  // The CSV has what the tooltip does, which includes the edges of gaps.
  const lines = all.map((line, i) => ({ ...line, t: traces[i]!.t, v: traces[i]!.v }));
  return { range, lines, traces };
}

function withoutPoints({ name, labels }: Series): Line {
  const none = { t: new BigInt64Array(), v: new Float64Array() };
  return { name, labels, ...none, rawPoints: 0, gaps: none, gapLength: 0n };
}

export function curvesToDraw({ lines }: Answer) {
  const traces = lines.map((line) => ({ t: line.t, v: line.v, breaks: breaksOf(line) }));
  return { range: reachOf(lines), lines, traces };
}
