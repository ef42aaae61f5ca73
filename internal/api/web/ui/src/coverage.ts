// For how much of the range a formula holds a value. Its points cannot tell, since a level may begin with its condition.
import { type Answer, type Derived, fetchTable } from "./api";
import { type Hold, inDoubt, requested } from "./holds";
import { matcher, type Series, selectorOf } from "./series";
import type { Doubt } from "./subject";
import { allWith } from "./words";

export type Covered = Series & { rawPoints: number; share: number };

/** An answer's formulas, in which just these numbers count only at their own time. */
export function formulasWith({ formulas = [], holds = [] }: Answer, instants: Hold[]): Derived[] {
  const limits = Object.entries(requested(holds, instants));
  return formulas.map((item) => ({
    ...item,
    holds: Object.fromEntries(limits.filter(([name]) => name in item.holds!)),
  }));
}

/** The devices at which the formula holds a value at some time. */
export async function fetchCoverage(answer: Answer, instants: Hold[], signal: AbortSignal): Promise<Covered[]> {
  const [{ asked, snapshot }, series] = [answer, formulasWith(answer, instants)];
  const request = { series, ...asked, snapshot, interpolate: "previous", functions: ["count", "coverage"] };
  const { rows } = await fetchTable<{ count: number[]; coverage: number[] }>("aggregate", request, signal);
  return rows.map(({ name, labels, count, coverage }) => ({ name, labels, rawPoints: count[0]!, share: coverage[0]! }));
}

/** The numbers with no hold that cut these devices' levels short. Their shares are those with no limit on any. */
export async function weighLevels(most: Covered[], answer: Answer, signal: AbortSignal): Promise<Doubt | undefined> {
  if (most.length === 0) return undefined;
  const cuts = async (instants: Hold[]) => {
    const shares = new Map((await fetchCoverage(answer, instants, signal)).map((one) => [selectorOf(one), one.share]));
    return most.some((one) => shares.get(selectorOf(one)) !== one.share);
  };
  const doubted = inDoubt(answer.holds ?? []);
  const each = await Promise.all(doubted.map((hold) => cuts([hold])));
  if (each.includes(true)) return { holds: doubted.filter((_, i) => each[i]) };
  // Either side of an OR may be enough.
  return doubted.length > 1 && (await cuts(doubted)) ? { holds: doubted } : undefined;
}

/** A formula for each of some devices. Its selector rules out the others, which may only have more labels. */
export function formulasFor(some: Series[], all: Series[], { formulas }: Answer): Derived[] {
  const labels = [...new Set(all.flatMap((one) => [...one.labels.keys()]))];
  return some.map((one) => {
    const matchers = labels.map((label) => matcher(label, "=", one.labels.get(label) ?? ""));
    return { ...formulas![0]!, devices: allWith(matchers) };
  });
}
