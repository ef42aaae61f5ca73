// Finds a sensor's usual interval around a range that holds too few of its points to show it.
import { type Answer, fetchChart } from "./api";
import { gapThreshold, withNeighbours } from "./gaps";
import { FEWEST_FOR_PACE, findOutages, longestUsual } from "./outages";
import { type Line, selectorOf } from "./series";
import { clamp, type Range } from "./time";

const ENOUGH_POINTS = 40;
/** Each look adds this many lengths of the last range on either side. */
const WIDENING = 8n;
const LOOKS = 3;
/** Intervals are alike if none is this many times as long as another. */
const ALIKE = 1.25;

/** For each gap, whether it is one of three alike in a row, which shows a sensor that has slowed down. */
function steady({ gaps: { t } }: Line): boolean[] {
  const found = Array.from({ length: t.length / 2 }, () => false);
  for (let i = 0; i + 5 < t.length; i += 2) {
    if (t[i + 1] !== t[i + 2] || t[i + 3] !== t[i + 4]) continue;
    const lengths = [i, i + 2, i + 4].map((k) => Number(t[k + 1]! - t[k]!));
    if (Math.max(...lengths) < ALIKE * Math.min(...lengths)) found.fill(true, i / 2, i / 2 + 3);
  }
  return found;
}

/** The longest usual interval of a line in a part of its range. */
function usualIn(line: Line, range: Range): number {
  const { t } = line.gaps;
  return steady(line).reduce((usual, isSteady, i) => {
    const [from, to] = [t[2 * i]!, t[2 * i + 1]!];
    return isSteady && to >= range.start && from < range.end ? Math.max(usual, 2 * Number(to - from)) : usual;
  }, longestUsual(line));
}

/** The longest usual intervals of a panel's sparse series, by selector. They hold until the view changes. */
export class Paces {
  private readonly lengths = new Map<string, number>();

  /** Judges the gaps of a line that has its neighbours as points. own is the line without them. */
  outages(line: Line, own: Line): boolean[] {
    if (line.gaps.t.length === 0) return [];
    const usual = this.lengths.get(selectorOf(line)) ?? longestUsual(own);
    const slowed = steady(line);
    return findOutages(line, usual).map((outage, i) => outage && !slowed[i]);
  }

  /** Looks around the answer's range for those of its lines that are sparse, and not yet known. */
  async learn(answer: Answer, signal: AbortSignal): Promise<void> {
    const threshold = gapThreshold("auto", answer.end - answer.start);
    let lines = answer.lines
      .filter((line) => line.rawPoints < FEWEST_FOR_PACE && !this.lengths.has(selectorOf(line)))
      .map((line) => withNeighbours(line, threshold))
      .filter((line) => line.gaps.t.length > 0);
    const ends = BigInt64Array.of(answer.start, answer.end, ...lines.flatMap(({ t }) => [t[0]!, t.at(-1)!])).sort();
    let range: Range = { start: ends[0]!, end: ends.at(-1)! };
    for (let look = 0; look < LOOKS && lines.length > 0; look++) {
      const more = WIDENING * (range.end - range.start);
      range = { start: clamp(range.start - more), end: clamp(range.end + more) };
      const series = lines.map(({ name, labels }) => ({ name, labels: Object.fromEntries(labels) }));
      const gaps = gapThreshold("auto", range.end - range.start);
      const wider = await fetchChart(
        { series, ...range, method: "m4", points: 1, gaps, snapshot: answer.snapshot },
        signal,
      );
      for (const line of wider.lines) this.lengths.set(selectorOf(line), usualIn(line, answer));
      lines = wider.lines.filter((line) => line.rawPoints < ENOUGH_POINTS);
    }
  }
}
