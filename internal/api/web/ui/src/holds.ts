// How long each input of a formula or a curve counts: as the panel's Hold says, or else by its own pace.
import type { Answer } from "./api";
import { bindingsOf, type Holds, inputsOf, Mistake } from "./formulas";
import { fetchSample, longestSilence, type Moment } from "./sensors";
import { QUOTED, selector, splitSelectors } from "./series";
import { roundStep } from "./ticks";
import { clamp, floorTo, formatLength, parseDuration, type Range } from "./time";
import { unquoted } from "./titles";
import { matchersOnLabels } from "./variables";
import type { Options } from "./view";

const NO_LIMIT = 0n;
const PART = new RegExp(`^(?:(${QUOTED}|[^\\s=]+)\\s*=\\s*)?(.*)$`, "s");

/** Reads a Hold such as "5m; setpoint = none". The limit that has no name is under "". */
export function givenHolds(options: Options): Holds {
  const { hold = "" } = options;
  const inputs = inputsOf(options);
  const read = (part: string): [string, bigint] => {
    const [, written = "", length = ""] = PART.exec(part)!;
    const name = unquoted(written);
    if (name && !inputs.has(name)) throw new Error(`${written} is no input of this panel.`);
    if (length === "none") return [name, NO_LIMIT];
    if (parseDuration(length) === 0n) throw new Error("Write a time above 0, or none for no limit.");
    return [name, parseDuration(length)];
  };
  try {
    return new Map(splitSelectors(hold).map(read));
  } catch (error) {
    throw new Mistake("hold", hold, (error as Error).message);
  }
}

/** The limits for the devices of some selectors. They belong to the snapshot and the range of the moment that it returns. */
export async function learnHolds(text: string, options: Options, when: Moment, range: Range, signal: AbortSignal) {
  const [given, bound] = [givenHolds(options), bindingsOf(options)];
  let first: Promise<Answer> | undefined;
  const pinned = async (): Promise<Moment> => {
    const answer = await first;
    return answer ? { ...answer.asked, snapshot: answer.snapshot } : when;
  };
  const silenceOf = async (name: string, isOperand: boolean) => {
    const own = splitSelectors(text).map((devices) => selector(name, matchersOnLabels(devices)));
    const sample = pinned().then((at) => fetchSample(bound.has(name) ? [bound.get(name)!] : own, at, range, signal));
    first ??= sample;
    return longestSilence(await sample, isOperand, signal);
  };
  const limits = [...inputsOf(options)].map(async ([name, use]): Promise<[string, bigint]> => {
    const stated = given.get(name) ?? { text: NO_LIMIT, operand: given.get(""), condition: undefined }[use];
    if (stated !== undefined) return [name, stated];
    const silence = await silenceOf(name, use === "operand");
    return [name, silence ? (given.get("") ?? rounded(silence)) : NO_LIMIT];
  });
  return { holds: new Map(await Promise.all(limits)), moment: await pinned() };
}

function rounded(length: bigint): bigint {
  const step = roundStep(length / 10n);
  return clamp(floorTo(length + step - 1n, step));
}

export function describeHolds(holds: Holds): string {
  const limits = [...holds].map(([name, hold]) => `${name} ${hold ? `for ${formatLength(hold)}` : "without limit"}`);
  return `Last values hold: ${limits.join(", ")}`;
}
