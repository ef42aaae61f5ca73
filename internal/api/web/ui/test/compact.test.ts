// The reader of compact answers, on damaged input.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Reader } from "../src/bytes";
import { type Chart, readChart } from "../src/compact";

// The bytes that the Go package pins: a basis, a whole line with a gap, and a patch of the second held line.
const BASIS = "534843010173096c7474622d74696d65e303c307202b";
const WHOLE = "0007016101016b017609030b4b1322b009ec15a814020b4b21789402";
const PATCH = "103c01032018c302019b0100c0d18591aafbc3a4800400";
const answer = (...lines: string[]) => new Uint8Array(Buffer.from(`${BASIS}0${lines.length}${lines.join("")}`, "hex"));

test("a damaged answer is an error or a well-formed chart, and spares the held one", () => {
  const held = readChart(answer(WHOLE, WHOLE));
  const before = structuredClone(held);
  const intact = answer(WHOLE, PATCH);
  assert.deepEqual([...readChart(intact, held).lines[1]!.v], [3, 1.5, -2, 1.25, Math.PI]);

  let seed = 1;
  const below = (n: number) => {
    seed = (seed * 48271) % 0x7fffffff;
    return seed % n;
  };
  let accepted = 0;
  for (let round = 0; round < 5000; round++) {
    const damaged = intact.slice(0, below(8) === 0 ? below(intact.length) : intact.length);
    for (let left = 1 + below(3); left > 0; left--) damaged[below(intact.length)] = below(256);
    let chart: Chart;
    try {
      chart = readChart(damaged, held);
    } catch (error) {
      assert.ok(error instanceof Error);
      continue;
    }
    accepted++;
    assert.equal(chart.keys.length, chart.lines.length);
    for (const line of chart.lines) assert.equal(line.t.length, line.v.length);
  }
  assert.ok(accepted > 250);
  assert.deepEqual(held, before);
});

test("the parts of a line are joined, and must add up", () => {
  const pinned = "85808080000203a3bc072008080183c007201801a3a4a70220200183a8a7022028";
  const read = (hex: string) => new Reader(new Uint8Array(Buffer.from(hex, "hex"))).points(0n);
  const { t, v } = read(pinned);
  assert.deepEqual(
    [...t],
    [0n, 255n, 256n, 10079n, 10080n].map((minutes) => minutes * 60_000_000_000n),
  );
  assert.deepEqual([...v], [1, 2, 3, 4, 5]);
  assert.throws(() => read(`81${pinned.slice(2)}`), RangeError);
  assert.throws(() => read(`86${pinned.slice(2)}00`), RangeError);
});
