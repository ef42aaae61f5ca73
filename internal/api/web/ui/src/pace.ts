// Judges gaps, and looks around a range whose own points do not show a sensor's pace.
// The result depends only on the range and on that sensor's points at the snapshot: not on other lines, nor on earlier answers.
import type { Answer } from "./api";
import { withNeighbours } from "./gaps";
import { FEWEST_FOR_PACE, findOutages, gapLengths, longestUsual, OUTAGE_INTERVALS, stepsOf } from "./outages";
import { fetchAgain } from "./parts";
import { type Rhythm, rhythmOf, steady } from "./rhythm";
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
/** So many lines may each have that many gaps in one answer. */
const LINES_IN_LOOK = 200;

interface Pace extends Rhythm {
  /** The longest usual interval. */
  usual: number;
}

/** What was found around an answer's range, by selector. */
export type Paces = Map<string, Pace>;

/** The longest usual interval of a line in a part of its range. */
function usualIn(line: Line, range: Range): number {
  const { t } = line.gaps;
  return steady(line).reduce((usual, isSteady, i) => {
    const [from, to] = [t[2 * i]!, t[2 * i + 1]!];
    return isSteady && to >= range.start && from < range.end ? Math.max(usual, 2 * Number(to - from)) : usual;
  }, longestUsual(line));
}

/** Judges the gaps of a line that has its neighbours as points. own is the line without them. With no pace to go by, none is joined. */
export function outagesOf(line: Line, own: Line, around?: Pace): boolean[] {
  if (line.gaps.t.length === 0) return [];
  const usual = own.rawPoints < FEWEST_FOR_PACE ? (around?.usual ?? 0) : longestUsual(own);
  const rhythm = rhythmOf(line);
  return findOutages(line, usual).map((outage, i) => {
    const is = (kind: keyof Rhythm) => [rhythm, around].some((known) => known?.[kind].has(line.gaps.t[2 * i]!));
    return (outage || is("silent")) && !is("slow");
  });
}

/** Whether a line has gaps that its own points are too few to judge, or may all be of a burst. */
function inDoubt(line: Line, own: Line): boolean {
  if (line.gaps.t.length === 0) return false;
  if (own.rawPoints < FEWEST_FOR_PACE) return true;
  const lengths = gapLengths(line);
  if (own.rawPoints < ENOUGH_POINTS) return Math.max(...lengths) > OUTAGE_INTERVALS * Math.min(...stepsOf(line));
  const usual = longestUsual(own);
  const quiet = lengths.reduce((sum, length) => sum + (length > usual ? length : 0), 0);
  if (2 * quiet <= Number(line.t.at(-1)! - line.t[0]!)) return false;
  const outages = outagesOf(line, own).filter(Boolean).length;
  return outages > 0 && outages < 2 * FEWEST_FOR_PACE;
}

/** The gaps in a row at one end of a line. They may be the last of a longer row, whose pace the range hides. */
function gapsAtEnd({ t, gaps }: Line, atStart: boolean): number[] {
  const row: number[] = [];
  const [count, step] = [gaps.t.length / 2, atStart ? 1 : -1];
  for (let i = atStart ? 0 : count - 1, end = t.at(atStart ? 0 : -1); i >= 0 && i < count; i += step) {
    if (gaps.t[2 * i + (atStart ? 0 : 1)] !== end) break;
    row.push(i);
    end = gaps.t[2 * i + (atStart ? 1 : 0)];
  }
  return row;
}

/** The least power of two above a length, so that similar lines share a request. */
const roundUp = (length: bigint) => 1n << BigInt(length.toString(2).length);

/** Asks for each group of lines, so many at a time. */
async function forGroups(groups: Map<bigint, Line[]>, ask: (lines: Line[], size: bigint) => Promise<void>) {
  const askAll = async ([size, lines]: [bigint, Line[]]) => {
    while (lines.length > 0) await ask(lines.splice(0, LINES_IN_LOOK), size);
  };
  await Promise.all([...groups].map(askAll));
}

/** Looks past one edge for the lines that would break there, and notes the gaps that turn out to be a slow pace. */
async function lookPastEdge(answer: Answer, atStart: boolean, paces: Paces, signal: AbortSignal): Promise<void> {
  const byLength = new Map<bigint, Line[]>();
  for (const own of answer.lines.filter(({ rawPoints }) => rawPoints >= FEWEST_FOR_PACE)) {
    const line = withNeighbours(own);
    const row = gapsAtEnd(line, atStart);
    if (row.length === 0 || row.length >= FEWEST_FOR_PACE) continue;
    const outages = outagesOf(line, own, paces.get(selectorOf(own)));
    const outermost = row.find((i) => outages[i]);
    if (outermost === undefined) continue;
    const length = roundUp(line.gaps.t[2 * outermost + 1]! - line.gaps.t[2 * outermost]!);
    byLength.set(length, [...(byLength.get(length) ?? []), own]);
  }
  await forGroups(byLength, async (lines, length) => {
    const [edge, reach] = [atStart ? answer.start : answer.end, 2n * BigInt(FEWEST_FOR_PACE) * length];
    const range = { start: clamp(edge - reach), end: clamp(edge + reach) };
    const question = { ...range, method: "lttb", points: PICKS, gaps: length / 8n + 1n };
    for (const line of await fetchAgain(answer, lines, question, signal)) {
      const pace = paces.get(selectorOf(line)) ?? { usual: 0, slow: new Set(), silent: new Set() };
      const [{ slow, silent }, outages] = [rhythmOf(line), findOutages(line, 0)];
      for (const [i, outage] of outages.entries()) {
        const start = line.gaps.t[2 * i]!;
        if (slow.has(start) || !(outage || silent.has(start))) pace.slow.add(start);
      }
      paces.set(selectorOf(line), pace);
    }
  });
}

/** Looks around the answer's range for those of its lines that are in doubt. */
export async function learnPaces(answer: Answer, signal: AbortSignal): Promise<Paces> {
  const paces: Paces = new Map();
  const look = async (lines: Line[], reach: bigint, looks: number): Promise<void> => {
    const range = { start: clamp(answer.start - reach), end: clamp(answer.end + reach) };
    const gaps = (range.end - range.start) / GAP_SHARE + 1n;
    const question = { ...range, method: "lttb", points: PICKS, gaps };
    const wider = await fetchAgain(answer, lines, question, signal);
    for (const line of wider) {
      // A wider look may list fewer of the gaps.
      const [key, { slow, silent }] = [selectorOf(line), rhythmOf(line)];
      for (const start of paces.get(key)?.slow ?? []) slow.add(start);
      paces.set(key, { usual: usualIn(line, answer), slow, silent });
    }
    const sparse = wider.filter((line) => line.rawPoints < ENOUGH_POINTS);
    if (sparse.length > 0 && looks > 1) await look(sparse, 2n * WIDENING * reach, looks - 1);
  };
  const byReach = new Map<bigint, Line[]>();
  for (const own of answer.lines) {
    if (!inDoubt(withNeighbours(own), own)) continue;
    const span = (own.after?.t ?? answer.end) - (own.before?.t ?? answer.start);
    const reach = roundUp((WIDENING * span) / 2n);
    byReach.set(reach, [...(byReach.get(reach) ?? []), own]);
  }
  await forGroups(byReach, (lines, reach) => look(lines, reach, LOOKS));
  await Promise.all([true, false].map((atStart) => lookPastEdge(answer, atStart, paces, signal)));
  return paces;
}
