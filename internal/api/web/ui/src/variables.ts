// A variable has a label's name and one of its values. A selector uses it unquoted, as in power{turbine=$turbine},
// so text between quotes is never taken for one.
import { labelText, matcher, QUOTED, splitSelectors } from "./series";
import { unquoted } from "./titles";
import { OPTIONS, type Options } from "./view";
import { literal, NAME } from "./words";

/** Values by label, from the widest to the narrowest. An empty value stands for all. */
export type Variables = Map<string, string>;

const LABEL = `${QUOTED}|\\w+`;
/** A matcher with the comma after it, or else a word or quoted text to pass over. */
const MATCHER = new RegExp(`(${LABEL})(?:\\s*(=~|!~|!=|=)\\s*(?:(${QUOTED})|\\$(${LABEL}))(\\s*,)?)?`, "gs");

interface Matcher {
  label: string;
  operator: string;
  /** It has one of these. */
  value?: string;
  variable?: string;
}

/** Replaces each matcher by what change returns: other text, "" to drop it, or undefined to keep it. */
function rewrite(text: string, change: (found: Matcher) => string | undefined): string {
  return text.replace(MATCHER, (whole, label, operator, value, variable, comma = "") => {
    if (!operator) return whole;
    const changed = change({
      label: unquoted(label),
      operator,
      value: value && unquoted(value),
      variable: variable && unquoted(variable),
    });
    return changed === undefined ? whole : changed && changed + comma;
  });
}

function matchersOf(text: string, label: string): Matcher[] {
  const all: Matcher[] = [];
  rewrite(text, (found) => void all.push(found));
  return all.filter((found) => found.label === label);
}

/** A panel's text with the variables' values, each of which matches only itself. */
export function fill(text: string, variables: Variables): string {
  return rewrite(text, ({ label, operator, variable }) => {
    const value = variable === undefined ? undefined : variables.get(variable);
    return value && matcher(label, operator, operator.endsWith("~") ? literal(value) : value);
  });
}

/** Changes those of a panel's options that hold selectors. */
export function withSelectors<T extends Options>(options: T, change: (text: string) => string): T {
  const keys = (["states", "band", "with"] as const).filter((key) => options[key]);
  return { ...options, ...Object.fromEntries(keys.map((key) => [key, change(options[key]!)])) };
}

/** Just a panel's options, with the variables' values. */
export function filledOptions(panel: Options, variables: Variables): Options {
  const given = OPTIONS.map((key) => [key, panel[key]?.trim()]).filter(([, text]) => text);
  return withSelectors(Object.fromEntries(given), (text) => fill(text, variables));
}

/** A selector's matchers as they are written, but for those of its name. */
export function matchersOnLabels(selector: string): string[] {
  return [...selector.matchAll(MATCHER)]
    .filter(([, label, operator]) => operator && unquoted(label!) !== NAME)
    .map(([whole]) => whole.replace(/\s*,$/, ""));
}

/** The one value of a label that a panel names, if it does not compare several. */
export function namedValue(text: string, label: string): string | undefined {
  const values = new Set(matchersOf(text, label).map(({ operator, value }) => (operator === "=" ? value : undefined)));
  return (values.size === 1 && [...values][0]) || undefined;
}

/** Puts variables in place of their values, unless the panel says anything else of their labels. */
export function loosen(text: string, variables: Variables): string {
  const differs = ([label, value]: [string, string]) =>
    matchersOf(text, label).length > 0 && namedValue(text, label) !== value;
  if ([...variables].some(differs)) return text;
  return rewrite(text, ({ label }) => (variables.has(label) ? placeholder(label) : undefined));
}

const placeholder = (label: string) => `${labelText(label)}=$${labelText(label)}`;

const names = (text: string, label: string) => matchersOf(text, label).length > 0;

/**
 * Whether a selector stands for a whole, such as a farm, that one of its parts is compared with. That part is named by a
 * narrower label: in the same panel, or else on the same board if the selector names its whole.
 */
function isWhole(selector: string, label: string, labels: string[], panel: string, board: string): boolean {
  const narrowest = labels.map((one) => names(selector, one)).lastIndexOf(true);
  return narrowest < labels.indexOf(label) && (names(panel, label) || (narrowest >= 0 && names(board, label)));
}

/** Adds variables to the selectors that fix none of their labels, as far as their series have those. board is all panels' text. */
export async function bind(
  text: string,
  labels: string[],
  labelsOf: (selector: string) => Promise<string[]>,
  board = "",
) {
  if (labels.length === 0) return text;
  const bound = splitSelectors(text).map(async (selector) => {
    const unnamed = labels.filter((label) => !names(selector, label) && !isWhole(selector, label, labels, text, board));
    const fixed = labels.some((label) => matchersOf(selector, label).some(({ variable }) => !variable));
    if (fixed || unnamed.length === 0) return selector;
    const present = await labelsOf(rewrite(selector, ({ variable }) => (variable ? "" : undefined)));
    const added = unnamed.filter((label) => present.includes(label)).map(placeholder);
    if (added.length === 0) return selector;
    const open = selector.endsWith("}") ? selector.slice(0, -1).trimEnd() : `${selector}{`;
    return `${open}${/[{,]$/.test(open) ? "" : ","}${added.join(",")}}`;
  });
  return (await Promise.all(bound)).join("; ");
}

/** The matchers of the variables that have a value. */
export function chosen(variables: Iterable<[string, string]>): string[] {
  return [...variables].filter(([, value]) => value).map(([label, value]) => matcher(label, "=", value));
}
