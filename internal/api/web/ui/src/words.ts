// Turns search words into selectors. A series matches if each word is in its name or in one of its label values.
import { matcher, naturally, selector } from "./series";

const MAX_READINGS = 32;

/** One way to place every word. */
export interface Reading {
  inName: string[];
  matchers: string[];
}

const contains = (text: string, word: string) => text.toLowerCase().includes(word.toLowerCase());

/** The readings that can match, given the values of each label, __name__ included. A word may be label=value, and have spaces in quotes. */
export function readingsOf(text: string, values: Map<string, string[]>): Reading[] {
  let readings: Reading[] = [{ inName: [], matchers: [] }];
  for (const word of text.match(/(?:"(?:\\.|[^"\\])*"?|\S)+/g) ?? []) {
    const places = placesOf(word, values);
    readings = readings.flatMap(({ inName, matchers }) =>
      places.map((place) => ({ inName: [...inName, ...place.inName], matchers: [...matchers, ...place.matchers] })),
    );
    if (readings.length > MAX_READINGS) throw new Error("These words fit too many labels. Type more, or label=value.");
  }
  return readings;
}

const unquoted = (text: string) => /^"(.+?)"?$/s.exec(text)?.[1]?.replace(/\\(["\\])/g, "$1") ?? text;

function placesOf(typed: string, values: Map<string, string[]>): Reading[] {
  const [word, named = "", value = ""] = (/^([^=]+)=(.+)$/s.exec(typed) ?? [typed]).map(unquoted) as [
    string,
    ...string[],
  ];
  if (values.has(named)) return [{ inName: [], matchers: [matcher(named, "=", value)] }];
  return [...values].flatMap(([label, all]): Reading[] => {
    const found = all.filter((value) => contains(value, word));
    if (found.length === 0) return [];
    if (label === "__name__") return [{ inName: [word], matchers: [] }];
    const pattern = `(?is).*${word.replace(/[\\.+*?()|[\]{}^$]/g, "\\$&")}.*`;
    return [
      { inName: [], matchers: [found.length > 1 ? matcher(label, "=~", pattern) : matcher(label, "=", found[0]!)] },
    ];
  });
}

/** The selector with which a reading picks series of this name, if it can. */
export function selectorFor(name: string, reading: Reading): string | undefined {
  return reading.inName.every((word) => contains(name, word)) ? selector(name, reading.matchers) : undefined;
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
