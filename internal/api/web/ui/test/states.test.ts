// How states are laid out in columns of pixels.
import assert from "node:assert/strict";
import { test } from "node:test";
import { StateColors } from "../src/colors";
import { columnsOf, type Span, stateOf, UNKNOWN, withUnknown } from "../src/states";
import { formatLength, HOUR, SECOND } from "../src/time";

test("every span's state has three columns at its place, and no column shows a state from afar", () => {
  let seed = 1;
  const random = (below: number) => {
    seed = (seed * 48_271) % 2_147_483_647;
    return seed % below;
  };
  for (let round = 0; round < 500; round++) {
    const [width, digits, start] = [3 + random(900), 1 + random(15), -(2n ** 62n)];
    let end = start;
    const spans = Array.from({ length: 1 + random(120) }, (): Span => {
      const held = BigInt(1 + random(9)) * 10n ** BigInt(random(digits));
      end += held;
      return { start: end - held, end, held, state: String(random(40)) };
    });
    const columns = columnsOf(spans, { start, end }, width);
    const place = (t: bigint) => (Number(t - start) / Number(end - start)) * width;
    const near = (span: Span, x: number) => x >= place(span.start) - 3 && x < place(span.end) + 3;
    for (const span of spans) {
      const showing = columns.filter((column, x) => near(span, x) && column.some(({ state }) => state === span.state));
      assert.ok(showing.length >= 3, `round ${round}`);
    }
    assert.ok(
      columns.every((column, x) => column.length > 0 && column.every((span) => near(span, x))),
      `round ${round}`,
    );
  }
});

test("the unknown fills what no state does, between spans and within windows", () => {
  const span = (state: string, start: bigint, end: bigint, held = end - start) => ({ start, end, held, state });
  const known = [span("a", 2n, 4n), span("a", 10n, 20n, 3n), span("b", 10n, 20n, 4n), span("c", 50n, 51n)];
  assert.deepEqual(
    withUnknown(known, { start: 0n, end: 30n }).filter(({ state }) => state === UNKNOWN),
    [span(UNKNOWN, 0n, 2n), span(UNKNOWN, 4n, 10n), span(UNKNOWN, 10n, 20n, 3n), span(UNKNOWN, 20n, 30n)],
  );
});

test("no two values read as one state", () => {
  const states = [1, "1", '"1"', 1e21, "1e+21", "", " ", '""', UNKNOWN, "RUN"].map(stateOf);
  assert.equal(new Set([...states, UNKNOWN]).size, states.length + 1);
});

test("no two states of a panel share a colour", () => {
  const colors = new StateColors();
  const states = ["RUN", "run", "", "none", "FAULT", "error", ...Array.from({ length: 100 }, (_, i) => String(i))];
  assert.equal(new Set(states.map((state) => colors.of(state))).size, states.length);
});

test("a state has one colour in all panels, which no other has", () => {
  const states = Array.from({ length: 12 }, (_, i) => `MODE ${i}`);
  const [first, second] = [new StateColors(), new StateColors()];
  const colors = states.map((state) => first.of(state));
  assert.deepEqual(
    states.toReversed().map((state) => second.of(state)),
    colors.toReversed(),
  );
  assert.ok(!colors.includes(new StateColors().of("ANOTHER")));
});

test("a length goes down to its seconds, or has two units", () => {
  const lengths = [1n, 1001n, SECOND, HOUR + SECOND, 49n * HOUR + SECOND];
  assert.deepEqual(lengths.map(formatLength), ["1ns", "1us 1ns", "1s", "1h 1s", "2d 1h 1s"]);
});
