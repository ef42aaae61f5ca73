// What people type is read as they mean it, or refused.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Refusal } from "../src/api";
import { itemsFor, located, type Mistake } from "../src/formulas";
import { formatUTC, parseTyped } from "../src/time";
import { fileNameOf } from "../src/titles";

test("a number is a year or a day, and never a moment in 1970", () => {
  for (const text of ["1200", "0800", "7", "-30", "12000", "1709251200"]) {
    assert.throws(() => parseTyped(text, "UTC", 0n), /Write a time such as/, text);
  }
  const days = ["2010", "20240301", "0", "1709251200000000000"].map((text) =>
    formatUTC(parseTyped(text, "UTC", 0n)).slice(0, 10),
  );
  assert.deepEqual(days, ["2010-01-01", "2024-03-01", "1970-01-01", "2024-03-01"]);
});

test("^ is refused with the name of pow, unless it is in a name, a text or a pattern", () => {
  const refused = { message: /pow\(a, b\)/, from: 5, to: 6 };
  assert.throws(() => itemsFor(["power"], { formula: "power^2" }), { ...refused, option: "formula" });
  assert.throws(() => itemsFor(["power"], { formula: "power", where: "wind ^ 3 > 1" }), {
    ...refused,
    option: "where",
  });
  assert.equal(itemsFor(["power"], { formula: '"m^3"', where: "a = '^' OR b =~ /^R/" }).length, 1);
});

test("the parser's words are made plain", () => {
  const why = (formula: string, message: string) =>
    (located(new Refusal("bad_request", `series[0].expr: ${message}`), { formula }) as Mistake).message;
  assert.match(why("2 * 1e3", 'at character 5, "1e3": invalid duration'), /write 1000 for 1e3/);
  assert.equal(
    why("a -", "at its end: found EOF, expected identifier, string, number, bool"),
    "found the end, expected a name, a number or a function",
  );
});

test("a file's name keeps the letters of any script", () => {
  assert.equal(fileNameOf('{"Größe/温度",park="Ålesund"}'), "Größe-温度-Ålesund");
  assert.equal(fileNameOf("{}"), "chart");
});
