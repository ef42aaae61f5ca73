// Words a panel's selectors as a title.
import { QUOTED, splitSelectors } from "./series";
import type { Options } from "./view";

const PART = new RegExp(`(${QUOTED}|[\\w:]+)(?:\\s*(=~|!~|!=|=)\\s*(${QUOTED}))?`, "gs");
const SIGNS: Record<string, string> = { "=~": "~", "!~": "≁", "!=": "≠" };

const CONTROLS: Record<string, string> = { a: "\x07", b: "\b", f: "\f", n: "\n", r: "\r", t: "\t", v: "\v" };

function unescaped(text: string): string {
  return text.replace(/\\(x\p{AHex}{2}|u\p{AHex}{4}|U00(?:0\p{AHex}|10)\p{AHex}{4}|.)/gsu, (_, code: string) =>
    code.length > 2 ? String.fromCodePoint(Number.parseInt(code.slice(1), 16)) : (CONTROLS[code] ?? code),
  );
}

export const unquoted = (text: string) =>
  text.startsWith("`") ? text.slice(1, -1) : /^["']/.test(text) ? unescaped(text.slice(1, -1)) : text;

function wordsFor(label: string, operator: string, value: string): string {
  const name = label === "__name__" ? "name" : label.replace(/^_/, "");
  if (operator === "=") return /^[\d.]+$/.test(value) ? `${name} ${value}` : value;
  const searched = operator === "=~" && /^\(\?is\)\.\*(.*)\.\*$/s.exec(value);
  if (searched) return `${name} has ${unescaped(searched[1]!)}`;
  return operator === "!=" && value === "" ? `any ${name}` : `${name} ${SIGNS[operator]} ${value}`;
}

/** The name, the labels that people gave, and last those such as _measurement. */
function titleOfOne(selector: string): string {
  const parts = [...selector.matchAll(PART)].map(([, first, operator, value]) => {
    const label = unquoted(first!);
    if (!operator) return { rank: 0, words: label };
    const rank = label === "__name__" ? 0 : label.startsWith("_") ? 2 : 1;
    return { rank, words: wordsFor(label, operator, unquoted(value!)) };
  });
  const words = parts.sort((a, b) => a.rank - b.rank).map((part) => part.words);
  return words.filter(Boolean).join(" · ") || selector;
}

export function titleOf(text: string): string {
  return splitSelectors(text).map(titleOfOne).join(", ");
}

export function titleWith(text: string, { formula, where, against }: Options): string {
  const clauses = `${against ? ` against ${against}` : ""}${where ? ` where ${where}` : ""}`;
  if (!formula) return titleOf(text) + clauses;
  const devices = titleOf(text).split(" · ");
  return [formula + clauses, ...devices.filter((words) => words !== formula && words !== "{}")].join(" · ");
}

/** A name for a file of some selectors' points, in any script. */
export function fileNameOf(text: string): string {
  const words = titleOf(text).match(/[\p{L}\p{M}\p{N}_]+/gu) ?? ["chart"];
  return [...words.join("-")].slice(0, 60).join("");
}
