// Variables in selectors, and in links.
import assert from "node:assert/strict";
import { test } from "node:test";
import { bind, fill, loosen } from "../src/variables";
import { formatView, parseView } from "../src/view";

test("a variable's value matches only itself, and quoted text is no variable", () => {
  const cases: [text: string, value: string, want: string][] = [
    ["a{t=$t}", "T1", 'a{t="T1"}'],
    ["a{t=$t}", '"}; b{c="$t$&\\', 'a{t="\\"}; b{c=\\"$t$&\\\\"}'],
    ["a{t=~$t, u != $t}", "a.b", 'a{t=~"a\\\\.b", u!="a.b"}'],
    ['a{t="$t",u="t=$t",v=`t=$t`}', "T1", 'a{t="$t",u="t=$t",v=`t=$t`}'],
    ['a{t=$t,u="1"}; b{t=$t}', "", 'a{u="1"}; b{}'],
    ['a{"ö"=$"t",u=$tt}', "T1", 'a{"ö"="T1",u=$tt}'],
  ];
  for (const [text, value, want] of cases) assert.equal(fill(text, new Map([["t", value]])), want);
});

test("a new variable spares comparisons, and series without its label", async () => {
  const labelsOf = async (selector: string) => (selector === "mast" ? [] : ["t"]);
  const cases = [
    ["a; mast", "a{t=$t}; mast"],
    ['a{t="1",u="2"}; b{t="1"}', 'a{t=$t,u="2"}; b{t=$t}'],
    ['a{t="1"}; a{t="2"}', 'a{t="1"}; a{t="2"}'],
    ['a{t=~"1|2"}', 'a{t=~"1|2"}'],
    ['{"a b",}', '{"a b",t=$t}'],
    ['a{t="2"}', 'a{t="2"}'],
  ] as const;
  const compared = 'a{s="n",t=~"1|2"}; b{t="3"}';
  const named = parseView("var.s=n&var.t=1").variables;
  assert.equal(await bind(loosen(compared, named), ["s", "t"], async () => ["s", "t"]), compared);
  for (const [text, want] of cases)
    assert.equal(await bind(loosen(text, new Map([["t", "1"]])), ["t"], labelsOf), want);
});

test("titles, units and variables survive a URL", () => {
  const odd = "&=#%3A+ ö";
  const [panels, variables] = [
    [{ text: "a", name: odd, unit: odd }],
    new Map([
      [odd, odd],
      ["__proto__", ""],
    ]),
  ];
  const view = { ...parseView(""), title: odd, board: "b", version: 7, panels, variables };
  assert.deepEqual(parseView(formatView(view)), view);
});
