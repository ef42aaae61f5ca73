// A panel's formula as the items of a request, and where a mistake in it lies.
import { type Derived, fetchChart, fetchHeldNames, type Kind, Refusal } from "./api";
import { QUOTED, splitSelectors } from "./series";
import { unquoted } from "./titles";
import { matchersOnLabels } from "./variables";
import type { Options } from "./view";
import { allWith } from "./words";

const MOST_FIELDS = 10_000;

/** What is wrong with one of a panel's options. from and to are indexes in its text. */
export class Mistake extends Error {
  constructor(
    readonly option: keyof Options,
    readonly text: string,
    why: string,
    readonly from = 0,
    readonly to = text.length,
  ) {
    super(why);
  }
}

export function bindingsOf({ with: text = "" }: Options): Map<string, string> {
  const pairs = splitSelectors(text).map((part): [string, string] => {
    const [, name, selector] = /^(\w+)\s*=\s*(\S.*)$/s.exec(part) ?? [];
    if (!selector) throw new Mistake("with", text, 'Write a name and its series, such as air = air_temp{mast="M1"}.');
    return [name!, splitSelectors(selector)[0]!];
  });
  return new Map(pairs);
}

/** Says which series the names of With stand for, as they follow no variable unless they name it. */
export function describeBindings({ formula, with: text = "" }: Options): string {
  return formula && text ? `With ${text}` : "";
}

/** What to ask for: the selectors, or the formula for the devices of each. */
export function itemsFor(selectors: string[], options: Options, limits: Derived["holds"] = {}): (string | Derived)[] {
  const { formula: expr, where } = options;
  if (!expr) {
    if (where) throw new Mistake("where", where, "A condition needs a formula, which may be just a field's name.");
    return selectors;
  }
  refuseCarets(options);
  const inputs = [...inputsOf({ formula: expr, where }).keys()];
  const holds = Object.fromEntries(inputs.map((input) => [input, limits[input]]));
  const shared = { expr, where: where || undefined, with: Object.fromEntries(bindingsOf(options)), holds };
  const name = [...expr].slice(0, 200).join("");
  return selectors.map((devices) => ({ name, devices: orAll(devices), ...shared }));
}

/** To the node ^ is an exclusive or, which gives a plausible line to someone who means a power. */
function refuseCarets(options: Options): void {
  for (const option of ["formula", "where"] as const) {
    const text = options[option] ?? "";
    const at = text.replace(TERM, (term) => " ".repeat(term.length)).indexOf("^");
    if (at < 0) continue;
    const why = "For a power, write pow(a, b). For an exclusive or, write (a | b) - (a & b).";
    throw new Mistake(option, text, why, at, at + 1);
  }
}

/** Variables that are set to any may leave a selector empty. */
export const orAll = (devices: string) => (/^{\s*}$/.test(devices) ? allWith([]) : devices);

const POINTED = /^series\[\d+\]\.(expr|where): (?:at character (\d+), "(?:\\.|[^"\\])*": |(at its end): )?(.*)$/s;

/** The parser's own words, and plainer ones. */
const REWORDED: [RegExp, string][] = [
  [
    /^(invalid duration|overflowed duration).*/s,
    "A number has only digits and a point: write 1000 for 1e3, and 2 * x for 2x.",
  ],
  [/^unable to parse (integer|number).*/s, "This number is too large."],
  [/^found EOF/, "found the end"],
  [/expected identifier, string, number, bool$/, "expected a name, a number or a function"],
];

/** Turns the node's refusal of a formula into a Mistake. Other errors stay. */
export function located(error: unknown, options: Options): unknown {
  const [, member, character, atEnd, reason] = (error instanceof Refusal && POINTED.exec(error.message)) || [];
  if (!reason) return error;
  const why = REWORDED.reduce((text, [parsers, plainer]) => text.replace(parsers, plainer), reason);
  const option = member === "expr" ? "formula" : "where";
  const text = options[option] ?? "";
  if (!character) return new Mistake(option, text, why, atEnd ? text.length : 0);
  // The node counts code points, from 1.
  const from = [...text].slice(0, Number(character) - 1).join("").length;
  const token = new RegExp(`^(?:${QUOTED}|[\\w.]+|.?)`, "su").exec(text.slice(from))![0];
  return new Mistake(option, text, why, from, from + token.length);
}

/** The names of the fields of the devices that some selectors pick. */
export function fetchFields(text: string, kind: Kind, signal: AbortSignal) {
  const devices = splitSelectors(text).map((selector) => allWith(matchersOnLabels(selector)));
  return fetchHeldNames(devices, MOST_FIELDS, signal, kind);
}

/** Texts, patterns, numbers, functions and keywords, which are passed over, and then names. */
const TERM =
  /'(?:\\.|[^'\\])*'|~\s*\/(?:\\.|[^/\\])*\/|\d[\w.]*|\w+\s*\(|::\w+|(?:and|or|true|false)\b|("(?:\\.|[^"\\])*"|\w+)/gi;

/** How a panel uses an input: it is compared with text, is a number that only the condition has, or gives values. */
type Use = "text" | "condition" | "operand";

export function inputsOf({ formula = "", where = "", against }: Options): Map<string, Use> {
  const inputs = new Map<string, Use>();
  const add = (text: string, use: Use) => {
    for (const { 1: written, index } of text.matchAll(TERM)) {
      if (!written) continue;
      const [name, before, after] = [unquoted(written), text.slice(0, index), text.slice(index + written.length)];
      const isText = /^(::\w+)?\s*(!?=\s*'|[=!]~)/.test(after) || /'\s*!?=\s*$/.test(before);
      if ((inputs.get(name) ?? "text") === "text") inputs.set(name, isText ? "text" : use);
    }
  };
  add(formula, "operand");
  add(where, "condition");
  return against ? inputs.set(against, "operand") : inputs;
}

/** Has the node read a panel's formula, and no points. */
export async function checkItems(text: string, options: Options, signal: AbortSignal): Promise<void> {
  const series = itemsFor(splitSelectors(text), options).map((item, i) =>
    typeof item === "string" ? item : { ...item, name: String(i) },
  );
  await fetchChart({ series, start: 0n, end: 1n, method: "m4", points: 1 }, signal);
}

/** AND and OR go by one side, so they may give lines though a name is wrong. */
export const mayHideField = ({ formula, where }: Options) => /\b(and|or)\b/i.test(`${formula} ${where}`);

/** To the node, a field that no device has is no error: it just gives no points. */
export async function misspelt(text: string, options: Options, signal: AbortSignal): Promise<Mistake | undefined> {
  if (!options.formula && !options.against) return undefined;
  const { values, truncated } = await fetchFields(text, "all", signal);
  if (truncated || values.length === 0) return undefined;
  const advice = (name: string) =>
    name.startsWith('"') ? `Text goes in single quotes: '${unquoted(name)}'.` : "Check the spelling.";
  const why = (name: string) => `None of these devices has a field ${name}. ${advice(name)}`;
  const known = new Set([...values, ...bindingsOf(options).keys()]);
  for (const option of ["formula", "where"] as const) {
    for (const { 1: name, index, input } of options[option]?.matchAll(TERM) ?? []) {
      if (name && !known.has(unquoted(name))) return new Mistake(option, input, why(name), index, index + name.length);
    }
  }
  const { against } = options;
  return against && !values.includes(against) ? new Mistake("against", against, why(against)) : undefined;
}
