// Which hold a panel's inputs get.
import assert from "node:assert/strict";
import { test } from "node:test";
import type { StoredFields } from "../src/fields";
import { givenHolds, inputHolds, type Limit, requested, withLimits } from "../src/holds";
import { DAY, MINUTE } from "../src/time";

const RISE = { formula: "bearing - air", where: "state = 1 AND mode = 'RUN'" };

function ask(hold: string, stored: Record<string, Limit> = {}) {
  const fields: StoredFields = new Map(Object.entries(stored).map(([name, limit]) => [name, { hold: limit }]));
  return JSON.parse(JSON.stringify(requested(inputHolds({ ...RISE, hold }, new Map([["air", "temp"]]), fields))));
}

test("a number with no hold counts at its own time, and a stored hold is left to the cluster", () => {
  assert.deepEqual(ask(""), { bearing: "1ns", air: "1ns", state: "1ns" });
  assert.deepEqual(ask("", { bearing: MINUTE, temp: MINUTE, state: "forever" }), {});
});

test("a Hold that was typed comes before a stored one", () => {
  assert.deepEqual(ask("10m", { bearing: MINUTE, state: "forever" }), { bearing: "10m", air: "10m" });
  assert.deepEqual(ask("10m; mode = 1d; air = none"), { bearing: "10m", state: "1ns", mode: "1d" });
  assert.deepEqual(ask("none", { temp: MINUTE }), { air: "forever" });
});

test("an answer that is kept in a panel reads back exactly", () => {
  const limits = new Map<string, Limit>([
    ['a = "b"; c', DAY + 1n],
    ["größe", "forever"],
    ["mode", 90n * MINUTE],
  ]);
  assert.deepEqual(givenHolds({ hold: withLimits("5m", limits) }), new Map([["", 5n * MINUTE], ...limits]));
});
