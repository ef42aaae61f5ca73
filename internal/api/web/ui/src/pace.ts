// Finds a sensor's usual interval around a range that holds too few of its points to show it.
// The result depends only on the range and on that sensor's points at the snapshot: not on other lines, nor on earlier answers.
import { type Answer, fetchChart } from "./api";
import { withNeighbours } from "./gaps";
import { FEWEST_FOR_PACE, findOutages, longestUsual } from "./outages";
import { type Line, selectorOf } from "./series";
import { clamp, type Range } from "./time";

const ENOUGH_POINTS = 40;
/** Enough to tell a steady sensor from one that reports at random. */
const PICKS = 256;
/** Each look reaches this many times as far from the range as what is known of the line. */
const WIDENING = 8n;
const LOOKS = 3;
/** A look lists the gaps that are longer than one part in this many of its range. */
const GAP_SHARE = 1000n;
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

/** The longest usual intervals of an answer's sparse lines, by selector. */
export type Paces = Map<string, number>;

/** Judges the gaps of a line that has its neighbours as points. own is the line without them. */
export function outagesOf(line: Line, own: Line, paces: Paces): boolean[] {
  if (line.gaps.t.length === 0) return [];
  const usual = paces.get(selectorOf(line)) ?? longestUsual(own);
  const slowed = steady(line);
  return findOutages(line, usual).map((outage, i) => outage && !slowed[i]);
}

/** Looks around the answer's range for those of its lines that are sparse. */
export async function learnPaces(answer: Answer, signal: AbortSignal): Promise<Paces> {
  const paces: Paces = new Map();
  const look = async (lines: Line[], reach: bigint, looks: number): Promise<void> => {
    const range = { start: clamp(answer.start - reach), end: clamp(answer.end + reach) };
    const series = lines.map(({ name, labels }) => ({ name, labels: Object.fromEntries(labels) }));
    const gaps = (range.end - range.start) / GAP_SHARE + 1n;
    const question = { series, ...range, method: "lttb", points: PICKS, gaps, snapshot: answer.snapshot };
    const wider = (await fetchChart(question, signal)).lines;
    for (const line of wider) paces.set(selectorOf(line), usualIn(line, answer));
    const sparse = wider.filter((line) => line.rawPoints < ENOUGH_POINTS);
    if (sparse.length > 0 && looks > 1) await look(sparse, 2n * WIDENING * reach, looks - 1);
  };
  const byReach = new Map<bigint, Line[]>();
  for (const own of answer.lines.filter((line) => line.rawPoints < FEWEST_FOR_PACE)) {
    if (withNeighbours(own, answer.gapLength).gaps.t.length === 0) continue;
    const span = (own.after?.t ?? answer.end) - (own.before?.t ?? answer.start);
    // A power of two, so that similar lines share a request.
    const reach = 1n << BigInt(((WIDENING * span) / 2n).toString(2).length);
    byReach.set(reach, [...(byReach.get(reach) ?? []), own]);
  }
  await Promise.all([...byReach].map(([reach, lines]) => look(lines, reach, LOOKS)));
  return paces;
}
