// Finds a sensor's usual interval around a range that holds too few of its points to show it.
import { type Answer, fetchChart } from "./api";
import { gapThreshold } from "./gaps";
import { FEWEST_FOR_PACE, findOutages, longestUsual } from "./outages";
import { type Line, selectorOf } from "./series";
import { clamp, type Range } from "./time";

const ENOUGH_POINTS = 40;
/** Each look adds this many lengths of the last range on either side. */
const WIDENING = 8n;
const LOOKS = 3;

/** The longest usual intervals of a panel's sparse series, by selector. They hold until the view changes. */
export class Paces {
  private readonly lengths = new Map<string, number>();

  outages(line: Line): boolean[] {
    if (line.gaps.t.length === 0) return [];
    return findOutages(line, this.lengths.get(selectorOf(line)) ?? longestUsual(line));
  }

  /** Looks around the answer's range for those of its lines that are sparse, and not yet known. */
  async learn(answer: Answer, signal: AbortSignal): Promise<void> {
    const sparse = (line: Line) => line.rawPoints < FEWEST_FOR_PACE && line.gaps.t.length > 0;
    let lines = answer.lines.filter((line) => sparse(line) && !this.lengths.has(selectorOf(line)));
    let range: Range = answer;
    for (let look = 0; look < LOOKS && lines.length > 0; look++) {
      const more = WIDENING * (range.end - range.start);
      range = { start: clamp(range.start - more), end: clamp(range.end + more) };
      const series = lines.map(({ name, labels }) => ({ name, labels: Object.fromEntries(labels) }));
      const gaps = gapThreshold("auto", range.end - range.start);
      const wider = await fetchChart(
        { series, ...range, method: "m4", points: 1, gaps, snapshot: answer.snapshot },
        signal,
      );
      for (const line of wider.lines) this.lengths.set(selectorOf(line), longestUsual(line));
      lines = wider.lines.filter((line) => line.rawPoints < ENOUGH_POINTS);
    }
  }
}
