// Where a formula's value stops holding, as its condition turns false or an input is out. Only the node can tell.
import { type Answer, fetchTable } from "./api";
import { formulasWith } from "./coverage";
import { selectorOf, upTo } from "./series";
import { clamp } from "./time";

/** Spans shorter than one part in this many of the range are within a pixel, and may be too many to list. */
const SHORTEST = 4000n;

/** Whether a line's value holds all the way from one of its points to a later one, as far as that is on screen. */
export type HoldsOn = (key: string, from: bigint, to: bigint) => boolean;

export async function fetchHolding(answer: Answer, signal: AbortSignal): Promise<HoldsOn> {
  const { asked, snapshot } = answer;
  // This has the same points and one value, so its states are the spans in which any value holds.
  // A number that counts only at its own time would stop it after each point, so such a line is left to break at its gaps.
  const series = formulasWith(answer, []).map((item) => ({ ...item, expr: `(${item.expr})*0` }));
  const shortest = (asked.end - asked.start) / SHORTEST + 1n;
  const [start, end] = [clamp(asked.start - shortest), clamp(asked.end + shortest)];
  const request = { series, start, end, snapshot, min_length: shortest };
  const { rows } = await fetchTable<{ start: bigint[]; end: bigint[] }>("states", request, signal);
  const spans = new Map(rows.map((row) => [selectorOf(row), { t: BigInt64Array.from(row.start), ends: row.end }]));
  return (key, from, to) => {
    const own = spans.get(key);
    const until = own?.ends[upTo(own, clamp(from, asked)) - 1];
    return until !== undefined && until >= clamp(to, asked);
  };
}
