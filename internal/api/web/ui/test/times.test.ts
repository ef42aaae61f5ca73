// The page reads times and durations as the commands and the API do.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { parseDuration, parseTime } from "../src/time";

type Cases = Record<string, string | null>;

const { now, durations, times }: { now: string; durations: Cases; times: Cases } = JSON.parse(
  readFileSync("../../../model/chart/testdata/times.json", "utf8"),
);

function check(cases: Cases, parse: (text: string) => bigint): void {
  for (const [text, want] of Object.entries(cases)) {
    if (want === null) assert.throws(() => parse(text), /is not a|is outside/, text);
    else assert.equal(parse(text), BigInt(want), text);
  }
}

test("durations", () => check(durations, parseDuration));
test("times", () => check(times, (text) => parseTime(text, "UTC", BigInt(now))));
