// A formula, a curve or a timeline is drawn only where its value holds.
import assert from "node:assert/strict";
import { after, before } from "node:test";
import type { Browser, Page } from "playwright-core";
import { cost, downloadCSV, inked, pageTests, repeat, second, shows, visit } from "./driver";
import { type Cluster, declare, startBrowser, startCluster, write } from "./rig";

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
  const [sensor, onChange] = [{ hold: "5m" }, { hold: "forever" }];
  await declare(cluster, { bearing: sensor, ambient: sensor, wind: sensor, state: onChange });
  await write(cluster, [
    ...[day("once", 10), modes("once", 0, 601, 649)].flat(),
    ...[day("tries", 1), modes("tries", 0, 481, 540, 541, 600, 601, 660, 661, 720)].flat(),
    ...[day("turns", 10), modes("turns", ...repeat(8, (i) => [180 * i, 180 * i + 30]).flat())].flat(),
    ...[day("brief", 1), modes("brief", 0, 608, 612)].flat(),
    ...repeat(1440, (i) => at("dead", i, `ambient=${-i},power=${1.6 * wind(i) ** 3}`)),
    ...repeat(480, (i) => at("dead", i, `bearing=50,wind=${wind(i)}`)),
    ...repeat(11, (i) => at("dead", i - 10, `state=${1 - (i % 2)}`)),
    ...modes("dead", 0),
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
      await open(page, id, from, to, { ...RISE, hold: "1h", method, gaps });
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
  await open(page, "once", 540, 720, { ...RISE, hold: "1h" });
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
  await shows(page, ".holds", "b for 5m, ambient for 5m. No hold is set for mode");
  await open(page, "dead", 1200, 1203, RISE);
  assert.equal(await inked(page, 0, 1), false);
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
  await page.keyboard.press("ArrowRight");
  assert.match(
    await page.locator(".reading span").innerText(),
    /RUN for 1d 59m from 2010-01-01 00:01:00 to 2010-01-02 01:00:00/,
  );
});
