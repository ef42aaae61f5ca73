// A formula, a curve or a timeline is drawn only where its value holds.
import assert from "node:assert/strict";
import { after, before } from "node:test";
import type { Browser, Page } from "playwright-core";
import { cost, downloadCSV, expectBug, inked, pageTests, repeat, second, shows, visit } from "./driver";
import { type Cluster, startBrowser, startCluster, write } from "./rig";

let browser: Browser;
let cluster: Cluster;
const pageTest = pageTests(() => ({ browser, cluster }));

const at = (id: string, minute: number, fields: string) =>
  `m,turbine=${id} ${fields} ${second(Math.round(60 * minute))}`;
const day = (id: string, every: number) =>
  repeat(1440 / every, (i) => at(id, i * every, `bearing=${50 + (i % 7)},ambient=${10 + (i % 5)}`));
const modes = (id: string, ...minutes: number[]) =>
  minutes.map((m, i) => at(id, m, `mode="${i % 2 ? "STOP" : "RUN"}"`));
const wind = (i: number) => (40 + (i % 80)) / 10;

before(async () => {
  [browser, cluster] = await Promise.all([startBrowser(), startCluster(3)]);
  await write(cluster, [
    ...[day("once", 10), modes("once", 0, 601, 649)].flat(),
    ...[day("tries", 1), modes("tries", 0, 481, 540, 541, 600, 601, 660, 661, 720)].flat(),
    ...[day("turns", 10), modes("turns", ...repeat(8, (i) => [180 * i, 180 * i + 30]).flat())].flat(),
    ...[day("brief", 1), modes("brief", 0, 608, 612)].flat(),
    ...repeat(1440, (i) => at("dead", i, `ambient=${-i},power=${1.6 * wind(i) ** 3}`)),
    ...repeat(480, (i) => at("dead", i, `bearing=50,wind=${wind(i)}`)),
    ...repeat(11, (i) => at("dead", i - 10, `state=${1 - (i % 2)}`)),
    ...modes("dead", 0),
    // A sensor that slows down from a second to a minute, beside one on another clock.
    ...repeat(20_000, (i) => at("slows", i / 60, `bearing=${i % 100}`)),
    ...repeat(100, (i) => [at("slows", 334 + i, `bearing=${i}`), at("slows", 334.9 + i, `ambient=${i}`)]).flat(),
  ]);
});

after(() => Promise.all([browser?.close(), cluster?.stop()]));

const RISE = { formula: "bearing - ambient", where: "mode = 'RUN'" };

function open(page: Page, id: string, from: number, to: number, keys: Record<string, string>): Promise<void> {
  const range = { from: String(second(60 * from)), to: String(second(60 * to)) };
  return visit(page, String(new URLSearchParams({ panel: `{turbine="${id}"}`, ...keys, ...range })));
}

type Minutes = [from: number, to: number];
const STOPS: [id: string, range: Minutes, running: Minutes, stopped: Minutes][] = [
  ["once", [540, 720], [592, 598], [603, 647]],
  ["tries", [360, 840], [400, 410], [545, 595]],
  ["turns", [0, 1440], [184, 186], [215, 355]],
  ["brief", [600, 620], [606.3, 606.7], [608, 611.7]],
];

for (const [id, [from, to], running, stopped] of STOPS) {
  pageTest(`a formula is not drawn while its condition is false: ${id}`, async (page) => {
    const drawn = ([a, b]: Minutes) => inked(page, (a - from) / (to - from), (b - from) / (to - from));
    for (const [method, gaps] of [
      ["lttb-time", "auto"],
      ["m4", "auto"],
      ["lttb", "auto"],
      ["m4", "off"],
      ["m4", "1d"],
    ] as const) {
      await open(page, id, from, to, { ...RISE, method, gaps });
      assert.deepEqual([await drawn(running), await drawn(stopped)], [true, false], `${method}, ${gaps}`);
    }
  });
}

pageTest("a range within a stop has no line", async (page) => {
  await open(page, "once", 610, 640, RISE);
  assert.equal(await inked(page, 0, 1), false);
  await shows(page, ".message", "No points in this range");
});

pageTest("a formula whose stops cannot be read is not joined, and says so", async (page) => {
  await page.route("**/states", (route) => route.fulfill({ status: 422, json: { code: "over_budget" } }));
  await open(page, "once", 540, 720, RISE);
  assert.equal(await inked(page, 0.4, 0.55), false);
  await shows(page, ".warning", "not joined");
});

pageTest("a dead sensor ends a formula, while a mode goes on holding", async (page) => {
  const cases: [Record<string, string>, string][] = [
    [{}, "484"],
    [{ where: "state = 1" }, "484"],
    [{ where: "state = 1", hold: "2m" }, "481"],
    [{ hold: "5m" }, "484"],
    [{ hold: "bearing = 1h" }, "539"],
    [{ hold: "none; mode = 10m" }, "10"],
    [{ hold: "none" }, "1,440"],
    [{ formula: "ambient", where: "bearing > 0" }, "484"],
    [{ formula: "b - ambient", with: 'b = bearing{turbine="dead"}' }, "484"],
  ];
  for (const [keys, points] of cases) {
    await open(page, "dead", 0, 1440, { ...RISE, ...keys });
    assert.match(await cost(page), new RegExp(`· ${points} raw`), JSON.stringify(keys));
  }
  await shows(page, ".holds", "b for 5m, ambient for 5m, mode without limit");
  await open(page, "dead", 1200, 1203, RISE);
  assert.equal(await inked(page, 0, 1), false);
});

pageTest("a formula is drawn while a balancer also has nodes that know no holds", async (page) => {
  const json = { code: "bad_request", message: 'series[0]: unknown field "holds"' };
  let [turn, upgradedOneIn] = [0, 3];
  await page.route("**/api/v1/*", (route) =>
    route.request().postData()?.includes('"holds"') && ++turn % upgradedOneIn !== 0
      ? route.fulfill({ status: 400, json })
      : route.continue(),
  );
  await open(page, "slows", 0, 14_400, { formula: RISE.formula });
  assert.match(await cost(page), /· 199 raw/);
  upgradedOneIn = Infinity;
  await page.reload();
  await page.getByText("runs an earlier release").first().waitFor();
});

pageTest("a sensor that slows down is not taken for dead", async (page) => {
  await open(page, "slows", 0, 14_400, { formula: RISE.formula });
  assert.match(await cost(page), /· 199 raw/);
});

pageTest("a setpoint that was ramped goes on holding", async (page) => {
  await write(cluster, [...day("ramped", 1), ...repeat(10, (i) => at("ramped", i, `cap=${2000 - 10 * i}`))]);
  await open(page, "ramped", 0, 1440, { formula: "bearing / cap", hold: "cap = none" });
  assert.match(await cost(page), /· 1,440 raw/);
  await open(page, "ramped", 0, 1440, { formula: "bearing / cap" });
  expectBug("ramped_setpoint_passes_for_dead", /· 14 raw/.test(await cost(page)));
});

pageTest("a dead anemometer feeds no curve, and the legend is of the points in its bins", async (page) => {
  for (const [hold, points] of [
    ["", 484],
    ["1m", 480],
  ] as const) {
    await open(page, "dead", 0, 1440, { panel: 'power{turbine="dead"}', against: "wind", bin: "0.1", hold });
    const counts = (await downloadCSV(page)).slice(1).map((row) => Number(row.split(",").at(-1)));
    assert.deepEqual([counts.length, counts.reduce((a, b) => a + b)], [80, points]);
    assert.match(await cost(page), new RegExp(`· ${points} raw`));
  }
});

pageTest("a timeline does not state the future", async (page) => {
  await visit(page, `panel=power&states=mode&from=now%2B12h&to=now%2B36h`);
  assert.deepEqual(await page.locator(".states li").allTextContents(), []);
});

pageTest("a state reads with its minutes and its end", async (page) => {
  await write(cluster, modes("long", 1, 1500));
  await open(page, "long", 0, 2000, {});
  await page.locator(".lanes").press("Home");
  assert.match(
    await page.locator(".reading span").innerText(),
    /RUN for 1d 59m from 2010-01-01 00:01:00 to 2010-01-02 01:00:00/,
  );
});
