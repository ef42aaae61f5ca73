// How long the values that a panel uses hold: as its Hold says, or else as the cluster has stored. Points never tell.
// With neither, a state lasts until the next, and a number counts only at its own time, which is right under any hold.

import { isEpisodes } from "./episodes";
import type { StoredFields } from "./fields";
import { inputsOf, Mistake } from "./formulas";
import { labelText, QUOTED, type Series, splitSelectors } from "./series";
import { formatLength, parseDuration } from "./time";
import { unquoted } from "./titles";
import type { Options } from "./view";

export type Limit = bigint | "forever";

export interface Hold {
  /** As the panel calls it. */
  name: string;
  /** Its stored name, which differs for a name of With. */
  field: string;
  /** Text, or a timeline. */
  isState: boolean;
  /** By the panel's Hold. */
  given?: Limit;
  stored?: Limit;
}

export function parseLimit(text: string): Limit {
  if (text === "forever" || text === "none") return "forever";
  const length = parseDuration(text);
  if (length === 0n) throw new Error("Write a time above 0, or forever.");
  return length;
}

/** Writes a limit exactly. */
export function formatLimit(limit: Limit): string {
  if (limit === "forever") return limit;
  const short = formatLength(limit).replaceAll(" ", "");
  return parseDuration(short) === limit ? short : `${limit}ns`;
}

const PART = new RegExp(`^(?:(${QUOTED}|[^\\s=]+)\\s*=\\s*)?(.*)$`, "s");

/** Reads a Hold such as "5m; setpoint = forever". The limit that has no name is under "". */
export function givenHolds(options: Options): Map<string, Limit> {
  const { hold = "" } = options;
  const inputs = inputsOf(options);
  const mayHaveTimelines = options.states || inputs.size === 0;
  const read = (part: string): [string, Limit] => {
    const [, written = "", limit = ""] = PART.exec(part)!;
    const name = unquoted(written);
    if (name && !inputs.has(name) && !mayHaveTimelines) throw new Error(`${written} is no input of this panel.`);
    return [name, parseLimit(limit)];
  };
  try {
    return new Map(splitSelectors(hold).map(read));
  } catch (error) {
    throw new Mistake("hold", hold, (error as Error).message);
  }
}

/** A panel's Hold with more limits, by name. */
export function withLimits(hold: string, limits: Map<string, Limit>): string {
  const parts = [...limits].map(([name, limit]) => `${labelText(name)} = ${formatLimit(limit)}`);
  return [hold.trim(), ...parts].filter(Boolean).join("; ");
}

/** Those of a formula's or a curve's inputs. bound has the field of each name of With. */
export function inputHolds(options: Options, bound: Map<string, string>, fields: StoredFields): Hold[] {
  const given = givenHolds(options);
  const unnamed = given.get("");
  return [...inputsOf(options)].map(([name, use]) => {
    const field = bound.get(name) ?? name;
    // A time with no name is meant for sensors, and a condition may be about a mode.
    const covered = use === "operand" || unnamed === "forever";
    const limit = given.get(name) ?? (covered ? unnamed : undefined);
    return { name, field, isState: use === "text", given: limit, stored: fields.get(field)?.hold };
  });
}

/** That of a field's timelines. A limit with no name is for them only if the panel has no inputs. */
export function timelineHold(series: Series, options: Options, fields: StoredFields): Hold {
  const hold = lineHold(series, options, fields);
  const unnamed = inputsOf(options).size === 0 ? givenHolds(options).get("") : undefined;
  return { ...hold, isState: true, given: hold.given ?? unnamed };
}

/** That of a stored series' line. Episodes have no limit, even if a field of their name has one. */
export function lineHold(series: Series, options: Options, fields: StoredFields): Hold {
  const { name } = series;
  const given = isEpisodes(series) ? "forever" : givenHolds(options).get(name);
  return { name, field: name, isState: false, given, stored: fields.get(name)?.hold };
}

export const isUnknown = ({ given, stored }: Hold) => given === undefined && stored === undefined;

/** The numbers that count only at their own time. */
export const inDoubt = (holds: Hold[]) => holds.filter((hold) => isUnknown(hold) && !hold.isState);

/** A hold as a request states it. The cluster applies a stored one by itself, and has no limit where there is none. */
export function stated({ given, stored }: Hold): string | undefined {
  return given === undefined || (given === "forever" && stored === undefined) ? undefined : formatLimit(given);
}

/** A request's holds by name, in which some count only at their own time. */
export function requested(holds: Hold[], instants = inDoubt(holds)): Record<string, string | undefined> {
  return Object.fromEntries(holds.map((hold) => [hold.name, instants.includes(hold) ? "1ns" : stated(hold)]));
}

/** Words the limits that are known. */
export function describeHolds(holds: Hold[]): string {
  const limits = holds.flatMap(({ name, given, stored }) => {
    const limit = given ?? stored;
    if (limit === undefined) return [];
    return `${name} ${limit === "forever" ? "without limit" : `for ${formatLength(limit)}`}${given ? " (set in this panel)" : ""}`;
  });
  return limits.length > 0 ? `Last values hold: ${limits.join(", ")}.` : "";
}
