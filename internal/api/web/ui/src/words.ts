// Turns search words into selectors. A series matches if each word is in its name or in one of its label values.
// The cluster does all matching, since a label may have more values than any list holds.
import { matcher, naturally, selector } from "./series";

const MAX_READINGS = 32;
export const NAME = "__name__";

/** One way to place every word, as matchers. */
export interface Reading {
  onName: string[];
  onLabels: string[];
}

/** Lists up to two values of a label, among the series that a selector matches. */
export type Probe = (label: string, selector: string) => Promise<string[]>;

const wordsOf = (text: string) => text.match(/(?:"(?:\\.|[^"\\])*"?|\S)+/g) ?? [];
const unquoted = (text: string) => /^"(.+?)"?$/s.exec(text)?.[1]?.replace(/\\(["\\])/g, "$1") ?? text;
export const literal = (word: string) => word.replace(/[\\.+*?()|[\]{}^$]/g, "\\$&");

/** A matcher of the values that hold some text, in any case. */
export const containing = (label: string, text: string) => matcher(label, "=~", `(?is).*${literal(text)}.*`);

/** The selector of all series that pass some matchers. */
export const allWith = (matchers: string[]) => `{${matchers.join(",") || `${NAME}!=""`}}`;

/** The readings that can match. A word may be label=value, and have spaces in quotes. */
export async function readingsOf(text: string, labels: string[], probe: Probe): Promise<Reading[]> {
  let readings: Reading[] = [{ onName: [], onLabels: [] }];
  for (const places of await Promise.all(wordsOf(text).map((word) => placesOf(word, [NAME, ...labels], probe)))) {
    readings = readings.flatMap(({ onName, onLabels }) =>
      places.map((place) => ({ onName: [...onName, ...place.onName], onLabels: [...onLabels, ...place.onLabels] })),
    );
    if (readings.length > MAX_READINGS) throw new Error("These words fit too many labels. Type more, or label=value.");
  }
  return readings;
}

async function placesOf(typed: string, labels: string[], probe: Probe): Promise<Reading[]> {
  const [word, named = "", value = ""] = (/^([^=]+)=(.+)$/s.exec(typed) ?? [typed]).map(unquoted) as [
    string,
    ...string[],
  ];
  const on = (label: string, test: string): Reading =>
    label === NAME ? { onName: [test], onLabels: [] } : { onName: [], onLabels: [test] };
  if (labels.includes(named)) return [on(named, matcher(named, "=", value))];
  const places = labels.map(async (label) => {
    const contains = containing(label, word);
    const found = await probe(label, `{${contains}}`);
    return found.length === 0 ? [] : [on(label, found.length > 1 ? contains : matcher(label, "=", found[0]!))];
  });
  return (await Promise.all(places)).flat();
}

/** The selector of all that a reading picks, or of that which passes more matchers too. */
export function scopeOf({ onName, onLabels }: Reading, ...more: string[]): string {
  return allWith([...onName, ...onLabels, ...more]);
}

/** The selector with which a reading picks series of one of its names. */
export function selectorFor(name: string, reading: Reading): string {
  return selector(name, reading.onLabels);
}

/** A matcher of the names that were typed in full. */
export function typedNames(text: string): string {
  return matcher(NAME, "=~", `(?i)${[text, ...wordsOf(text).map(unquoted)].map(literal).join("|")}`);
}

/** Names that were typed in full come first, and then those that begin with a typed word. */
export function ranked(names: Iterable<string>, text: string): string[] {
  const words = [text, ...(text.match(/[^\s"]+/g) ?? [])];
  const tests = [
    (name: string, word: string) => name === word,
    (name: string, word: string) => name.toLowerCase() === word.toLowerCase(),
    (name: string, word: string) => name.toLowerCase().startsWith(word.toLowerCase()),
    () => true,
  ];
  const rank = (name: string) => tests.findIndex((test) => words.some((word) => test(name, word)));
  return [...names].sort((a, b) => rank(a) - rank(b) || naturally(a, b));
}

/** Whether a search is a selector, or the start of one. Other braces are part of a name, as in Power {avg}. */
export const isSelector = (text: string) => /{\s*($|[}"'`]|\w+\s*[=!])/.test(text);
