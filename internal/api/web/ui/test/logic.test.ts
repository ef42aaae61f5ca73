// Tests of the modules that need no browser.
import assert from "node:assert/strict";
import { test } from "node:test";
import { type Answer, parseRefusal, type Question } from "../src/api";
import { toCSV } from "../src/csv";
import { linesToDraw } from "../src/drawing";
import { traceOf } from "../src/gaps";
import { findOutages, longestUsual } from "../src/outages";
import { askTogether } from "../src/refresh";
import { rhythmOf } from "../src/rhythm";
import { type Line, selector, shortNames, splitSelectors } from "../src/series";
import { timeTicks, ValueScale } from "../src/ticks";
import { ALL_TIME, formatTime, formatUTC, HOUR, parseTime, SECOND } from "../src/time";
import { formatView, parseView, pinned, resolve } from "../src/view";
import { readingsOf, scopeOf } from "../src/words";

const utc = (text: string) => parseTime(text, "UTC", 0n);

function line(raw: number[], picks: number[], gapsOver: number, name = "a"): Line {
  const points = (times: number[]) => ({ t: BigInt64Array.from(times, BigInt), v: Float64Array.from(times) });
  const edges = raw.flatMap((t, i) => (i > 0 && t - raw[i - 1]! > gapsOver ? [raw[i - 1]!, t] : []));
  return {
    name,
    labels: new Map(),
    rawPoints: raw.length,
    ...points(picks),
    gaps: points(edges),
    gapLength: BigInt(gapsOver),
  };
}

test("times keep every nanosecond, in every zone", () => {
  assert.equal(utc("2020-02-24 18:15:21.499998208"), 1582568121499998208n);
  assert.equal(formatUTC(-1n), "1969-12-31T23:59:59.999999999Z");
  assert.equal(formatUTC(100_000_000n), "1970-01-01T00:00:00.100Z");
  assert.equal(parseTime("now-1h30m", "UTC", 2n * HOUR), HOUR / 2n);
  assert.equal(parseTime("2024-07-01 12:00", "Asia/Kathmandu", 0n), utc("2024-07-01 06:15"));
  const repeatedHours = ["2024-10-27 00:30", "2024-10-27 01:30", "2024-11-03 05:30", "2024-11-03 06:30"].map(utc);
  for (const t of [ALL_TIME.start, ALL_TIME.end, -1n, 0n, 1582568121499998209n, ...repeatedHours]) {
    for (const zone of ["UTC", "Europe/Oslo", "America/New_York", "Asia/Kathmandu"]) {
      assert.equal(parseTime(formatTime(t, zone), zone, 0n), t, `${t} in ${zone}`);
    }
  }
  for (const bad of ["", "soon", "now-1x", "2023-02-30", "2023-13-01", "3000-01-01", "9223372036854775808"]) {
    assert.throws(() => utc(bad), /is not a|is outside/, bad);
  }
});

test("time ticks are round on the zone's clocks", () => {
  const labels = (from: string, to: string, zone: string, count: number) =>
    timeTicks({ start: utc(from), end: utc(to) }, zone, count).map((tick) => tick.label.split("\n")[0]);
  const cases: [string[], ...Parameters<typeof labels>][] = [
    [["01:00", "02:00", "02:00", "03:00"], "2024-10-26 23:00", "2024-10-27 02:00", "Europe/Oslo", 3],
    [["01:00", "03:00", "04:00"], "2024-03-31 00:00", "2024-03-31 02:00", "Europe/Oslo", 2],
    [["Jan", "Jul", "Jan"], "2010-01-01", "2011-01-01", "UTC", 3],
    [[".50000", ".50005", ".50010"], "2020-01-01 00:00:00.5", "2020-01-01 00:00:00.5001", "UTC", 2],
  ];
  for (const [want, ...given] of cases) assert.deepEqual(labels(...given), want);
  for (let length = 1n; length < 2n ** 64n; length *= 3n) {
    const count = timeTicks({ start: ALL_TIME.start, end: ALL_TIME.start + length }, "Europe/Oslo", 8).length;
    assert.ok(count >= 1 && count <= 18, `${count} ticks over ${length} ns`);
  }
});

test("any finite values fit the value axis", () => {
  assert.deepEqual(
    new ValueScale(0.1, 0.4).ticks(2).map((tick) => tick.label),
    ["0.2", "0.4"],
  );
  const { MAX_VALUE, MIN_VALUE, EPSILON } = Number;
  const values = [-MAX_VALUE, -3e38, -1, 0, MIN_VALUE, 1e-310, 1, 1 + EPSILON, 2 ** 53, 3e38, MAX_VALUE];
  for (const [i, low] of values.entries()) {
    for (const high of values.slice(i)) {
      const scale = new ValueScale(low, high);
      const places = [scale.position(low), scale.position(high), ...scale.ticks(6).map((tick) => tick.at)];
      assert.ok(places.length > 2 && places.every((at) => at >= 0 && at <= 1), `${low} to ${high}: ${places}`);
    }
  }
});

test("a line breaks at an outage, whose edges are drawn though they were not picked", () => {
  const raw = [0, 1, 2, 3, 4, 50, 51, 52, 53];
  const sampled = line(raw, [0, 2, 51, 53], 5);
  const trace = traceOf(sampled, findOutages(sampled, longestUsual(sampled)));
  assert.deepEqual([...trace.v], [0, 2, 4, 50, 51, 53]);
  assert.deepEqual([...trace.breaks], [2]);
});

test("the CSV has the edges of gaps, as the tooltip does", () => {
  const lines = [line([0, 1, 2, 3, 4, 50, 51, 52, 53], [0, 2, 51, 53], 5)];
  const answer = { lines, asked: { start: 0n, end: 54n } } as Answer;
  const drawn = linesToDraw(answer, parseView("gaps=5ns"), { edges: new Map(), lacks: [] });
  assert.deepEqual([...drawn.lines[0]!.v], [0, 2, 4, 50, 51, 53]);
});

test("a slow sensor's usual pace is no outage, unless the user names a length", () => {
  const raw = [0, 10, 20, 31, 40, 50, 200, 210];
  const slow = line(raw, raw, 1);
  assert.deepEqual([...traceOf(slow, findOutages(slow, longestUsual(slow))).breaks], [5]);
  assert.equal(traceOf(slow).breaks.size, 7);
  assert.deepEqual([...traceOf(slow).v], raw);
});

test("a sensor that reports at random times breaks only at its outage", () => {
  let t = 0;
  const raw = Array.from({ length: 1300 }, (_, i) => {
    t += i === 700 ? 5000 : Math.ceil(-100 * Math.log(1 - ((i * 0.618034) % 1))) + 1;
    return t;
  });
  for (const gapsOver of [50, 350, 1000]) {
    const deadband = line(raw, raw, gapsOver);
    assert.deepEqual(
      [...traceOf(deadband, findOutages(deadband, longestUsual(deadband))).breaks],
      [699],
      `gaps over ${gapsOver}`,
    );
  }
});

test("a sensor's clock finds its outage among dropouts, and none where it has no clock", () => {
  const silences = (intervals: number[]) => {
    const raw = [0];
    for (const length of intervals) raw.push(raw.at(-1)! + length);
    return [...rhythmOf(line(raw, raw, 1)).silent].map((start) => intervals[raw.indexOf(Number(start))]);
  };
  const times = (count: number, ...intervals: number[]) => Array.from({ length: count }, () => intervals).flat();
  const random = Array.from({ length: 1000 }, (_, i) => -Math.log(1 - (((i + 1) * 0.618034) % 1)));
  assert.deepEqual(silences([...times(8, 60), 300, ...times(5, 60), 720, ...times(5, 60), 1800]), [720, 1800]);
  for (const [name, intervals] of Object.entries({
    "at random": random.map((length) => Math.ceil(1000 * length)),
    "on change": random.map((length) => 10 * Math.ceil(length)),
    "in threes": times(50, 10, 10, 6000),
    "slowed down": [...times(500, 10), ...random.slice(0, 20).map((length) => Math.ceil(600 + 600 * length))],
  })) {
    assert.deepEqual(silences(intervals), [], name);
  }
});

test("CSV is exact, and holds no formula", () => {
  const hostile = line([1], [1], 1, '=cmd|"x"\n@a');
  hostile.v[0] = -0;
  const want = 'series,time,value\r\n"{""=cmd|\\""x\\""\\n@a""}",1970-01-01T00:00:00.000000001Z,-0.0\r\n';
  assert.equal([...toCSV([hostile])].join(""), want);
  assert.match([...toCSV([line([1], [1], 1, "a;=1")])].join(""), /a\\x3b=1/);
});

test("selectors", () => {
  assert.deepEqual(splitSelectors('a{b="c;\\";"} ; d;;'), ['a{b="c;\\";"}', "d"]);
  assert.equal(selector("wind speed", ['a="b"']), '{"wind speed",a="b"}');
  const at = (turbine: string) => ({ name: "power", labels: new Map(Object.entries({ site: "north", turbine })) });
  assert.deepEqual(shortNames([at("T1"), at("T2")]), ["T1", "T2"]);
});

test("search words may be in the name or in any label", async () => {
  const values: Record<string, string[]> = { __name__: ["power", "north_wind"], site: ["north"], id: ["T1.", "T1.5"] };
  const probe = async (label: string, selector: string) => {
    const pattern = new RegExp(JSON.parse(/=~(.*)}$/.exec(selector)![1]!).replace("(?is)", ""), "is");
    return values[label]!.filter((value) => pattern.test(value));
  };
  const find = async (text: string) => (await readingsOf(text, ["site", "id"], probe)).map((r) => scopeOf(r));
  assert.deepEqual(await find("POW north"), [
    '{__name__="power",__name__="north_wind"}',
    '{__name__="power",site="north"}',
  ]);
  assert.deepEqual(await find("north"), ['{__name__="north_wind"}', '{site="north"}']);
  assert.deepEqual(await find("t1."), ['{id=~"(?is).*t1\\\\..*"}']);
  assert.deepEqual(await find("id=T1."), ['{id="T1."}']);
  assert.deepEqual(await find("south"), []);
});

test("a view survives its URL", () => {
  const range = { start: 1582568121499998209n, end: 1582568121499998210n + SECOND };
  const panels = [
    { text: 'a{b="&#+%3A "}', sort: "-mean" },
    { text: "c; d", only: 'c{e="&"}', colors: "x1.2" },
    { text: "f" },
  ];
  const view = { ...parseView(""), panels, method: "m4", tz: "UTC", ...pinned(range) };
  assert.deepEqual(parseView(formatView(view)), view);
  assert.deepEqual(resolve(view, 0n), range);
  for (const bad of ["tz=Mars", "method=mean", "gaps=big", "from=now&to=now"]) {
    assert.throws(() => resolve(parseView(bad), 0n), Error, bad);
  }
});

test("unreachable ranges are read exactly", () => {
  const series = 'a{b="\\"start\\":1"}';
  const part = `{"series":${JSON.stringify(series)},"start":-9223372036854775807,"end":1582568121499998209}`;
  const refusal = parseRefusal(503, `{"code":"unavailable","message":"m","unreachable":[${part}]}`);
  assert.deepEqual(refusal.unreachable, [{ series, start: -9223372036854775807n, end: 1582568121499998209n }]);
  assert.equal(parseRefusal(502, "Bad Gateway").message, "HTTP 502: Bad Gateway");
});

test("panels share a snapshot, also when the first fails or lags", { timeout: 5000 }, async () => {
  let release = () => {};
  const held = new Promise<void>((resolve) => {
    release = resolve;
  });
  const ask = async ({ series: [name], snapshot }: Question) => {
    if (name === "fails") throw new Error(name);
    if (name === "lags") await held;
    return { snapshot: snapshot ?? `of ${name}`, asked: { start: 0n, end: 1n } } as Answer;
  };
  const questions = ["fails", "lags", "third", "fourth"].map((name) => ({ series: [name] }) as Question);
  const [fails, lags, ...rest] = askTogether(questions, ask);
  await assert.rejects(fails!);
  const answers = await Promise.all(rest);
  release();
  assert.deepEqual(
    [await lags!, ...answers].map((answer) => answer.snapshot),
    ["of third", "of third", "of third"],
  );
});
