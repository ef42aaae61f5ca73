// The page says what is so: of outages, of the series that is singled out, and of requests that fail or lag.
import assert from "node:assert/strict";
import { after, before } from "node:test";
import type { Browser, Page, Route } from "playwright-core";
import { formatUTC } from "../src/time";
import { cost, downloadCSV, HOUR_2010, hover, inked, pageTests, panel, repeat, second, settled, visit } from "./driver";
import { type Cluster, startBrowser, startCluster, write } from "./rig";

let browser: Browser;
let cluster: Cluster;
const pageTest = pageTests(() => ({ browser, cluster }));

const minutes = (from: number, to: number) => `from=${formatUTC(second(60 * from))}&to=${formatUTC(second(60 * to))}`;
const readings = (name: string, seconds: number[]) => seconds.map((s, i) => `site ${name}=${i % 5} ${second(s)}`);
/** Readings a period apart for three days, but for silences. All are in minutes. */
const clocked = (period: number, silences: [from: number, to: number][]) =>
  repeat(4320 / period, (i) => i * period)
    .filter((m) => !silences.some(([from, to]) => m > from && m < to))
    .map((m) => 60 * m);
const hourly = (burst: number) => [...clocked(60, []), ...repeat(burst, (i) => 60 * 2183 + i)];

before(async () => {
  cluster = await startCluster(1);
  browser = await startBrowser();
  await write(cluster, [
    ...readings(
      "lidar",
      clocked(10, [
        [2490, 2520],
        [2520, 2620],
        [2620, 2650],
        [2670, 2710],
        [2720, 2750],
        [2790, 2810],
        [2810, 2850],
      ]),
    ),
    ...readings(
      "minutely",
      clocked(1, [
        [2000, 2005],
        [2010, 2022],
        [2027, 2057],
      ]),
    ),
    ...readings("logger", clocked(10, [[2000, 2120]])),
    ...readings("burst", hourly(20)),
    ...readings("flood", hourly(300)),
    ...repeat(3600, (i) => `pair,id=low level=${i % 2} ${second(i)}`),
    ...repeat(3600, (i) => (i > 1200 && i < 2400 ? "" : `pair,id=high level=${8 + (i % 2)} ${second(i)}`)),
    ...repeat(60, (id) => repeat(60, (i) => `farm,turbine=T${id} power=${id} ${second(60 * i)}`)).flat(),
    `odd,left=x twin=1 ${second(1)}`,
    `odd,right=x twin=2 ${second(1)}`,
    `odd huge=${Number.MAX_VALUE} ${second(1)}`,
    `odd huge=0 ${second(2)}`,
    `odd,room=k\ufffdk bad\ufffdname=1 ${second(1)}`,
  ]);
});

after(() => Promise.all([browser?.close(), cluster?.stop()]));

/** Whether a line is drawn around a minute of the range. */
const joinedAt = (page: Page, minute: number, from: number, to: number) =>
  inked(page, (minute - from) / (to - from), (minute - from) / (to - from) + 0.004);

const refuse = (route: Route) => route.fulfill({ status: 503, json: { code: "overloaded", message: "busy" } });

pageTest("an outage among shorter dropouts is a break at every zoom", async (page) => {
  const cases: [name: string, out: number[], on: number, ranges: number[][]][] = [
    [
      "lidar",
      [2570],
      2655,
      [
        [1440, 2880],
        [2160, 2880],
        [2400, 2760],
        [2460, 2760],
        [2485, 2760],
      ],
    ],
    [
      "minutely",
      [2016, 2042],
      2024,
      [
        [1800, 2200],
        [1995, 2062],
        [1999, 2059],
        [2008, 2060],
      ],
    ],
  ];
  for (const [name, out, on, ranges] of cases) {
    for (const [i, [from, to]] of ranges.entries()) {
      await visit(page, `panel=${name}&${minutes(from!, to!)}&method=${["m4", "lttb-time", "lttb"][i % 3]}`);
      for (const minute of [...out, on]) {
        assert.equal(await joinedAt(page, minute, from!, to!), minute === on, `${name} from ${from}, at ${minute}`);
      }
    }
  }
});

pageTest("a slow sensor is joined beside its own burst", async (page) => {
  for (const name of ["burst", "flood"]) {
    for (const [from, to] of [
      [2160, 2220],
      [2110, 2290],
      [1950, 2250],
      [1560, 2280],
      [1800, 2520],
    ]) {
      await visit(page, `panel=${name}&${minutes(from!, to!)}`);
      for (const minute of [2170, 2205]) assert.ok(await joinedAt(page, minute, from!, to!), `${name} from ${from}`);
    }
  }
});

pageTest("a pace that cannot be read is told, and joins no outage", async (page) => {
  await page.route("**/chart", (route) =>
    route.request().postDataJSON().method === "lttb" ? refuse(route) : route.continue(),
  );
  await visit(page, `panel=logger&${minutes(1995, 2125)}&panel=burst`, 2);
  await cost(page);
  assert.equal(await page.getByText(/^Lines may break where there is no outage.*The cluster is busy/).count(), 2);
  assert.equal(await inked(page, 0.3, 0.7), false);
  await page.unrouteAll();
  await page.waitForFunction(() => !document.querySelector(".warning:not(:empty)"));
});

async function click(page: Page, x: number, y: number): Promise<void> {
  await hover(page, x, y);
  await page.mouse.down();
  await page.mouse.up();
}

pageTest("a singled-out series with no points in the range stays singled out", async (page) => {
  await visit(page, `panel=level&${HOUR_2010}`);
  await click(page, 0.1, 0.08);
  await page.getByRole("button", { name: "Only high" }).waitFor();
  await page.getByLabel("From").fill("2010-01-01 00:25");
  await page.getByLabel("To", { exact: true }).fill("2010-01-01 00:35");
  await page.keyboard.press("Enter");
  await settled(page);
  assert.match(await page.locator(".message").innerText(), /^No points in this range/);
  assert.equal(await inked(page, 0, 1), false);
  assert.ok(await page.getByRole("button", { name: "CSV" }).isDisabled());
  await page.getByRole("button", { name: /^Only .*high/ }).click();
  assert.equal(await page.locator(".message").textContent(), "");
  assert.match((await downloadCSV(page))[1]!, /low/);
});

pageTest("a double-click zooms out, and leaves the singled-out series alone", async (page) => {
  await visit(page, `panel=level&${HOUR_2010}`);
  await click(page, 0.1, 0.08);
  await page.waitForURL(/only=.*high/);
  const link = page.url();
  const area = page.locator(".u-over");
  await area.dblclick({ position: { x: 100, y: (await area.boundingBox())!.height - 15 }, delay: 150 });
  await page.waitForURL(/from=2009/);
  assert.match(page.url(), /only=.*high/);
  await page.goBack();
  assert.equal(page.url(), link);
});

pageTest("singling out scrolls the legend to that series", async (page) => {
  await visit(page, `panel=power&only=${encodeURIComponent('power{_measurement="farm",turbine="T20"}')}&${HOUR_2010}`);
  await cost(page);
  const row = (await page.locator(".legend tr:not(.aside)").boundingBox())!;
  const key = (await page.locator(".key").boundingBox())!;
  assert.ok(row.y >= key.y + 15 && row.y + row.height <= key.y + key.height, `${row.y} in ${key.y}`);
});

pageTest("a live chart's old figures fade until its own arrive", async (page) => {
  const report = (value: number, age: number) => write(cluster, [`now pulse=${value} ${Date.now() - age}000000`]);
  const faded = (want: boolean) =>
    page.waitForFunction(
      (want) =>
        document.querySelector(".panel[data-state=ready]") &&
        [".legend data", ".cost"].every(
          (part) => Number(getComputedStyle(document.querySelector(part)!).opacity) < 0.5 === want,
        ),
      want,
    );
  await report(1, 5000);
  await visit(page, "panel=pulse&from=now-1h&live=1");
  await cost(page);
  let release = () => {};
  const released = new Promise<void>((resolve) => {
    release = resolve;
  });
  await page.route("**/aggregate", (route) => released.then(() => route.continue()));
  await report(999, 1000);
  await faded(true);
  release();
  await page.locator(".legend data", { hasText: "999" }).first().waitFor();
  await faded(false);
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

pageTest("each edit box holds its own panel's selector", async (page) => {
  await visit(page, `panel=power&panel=power&${HOUR_2010}`, 2);
  await page.getByLabel("Selectors").first().fill("level");
  await page.keyboard.press("Enter");
  await page.getByRole("heading", { name: "level" }).waitFor();
  const boxes = await page.getByLabel("Selectors").all();
  assert.deepEqual(await Promise.all(boxes.map((box) => box.inputValue())), ["level", "power"]);
});

pageTest("a name with U+FFFD can be opened and typed", async (page) => {
  await page.goto(`/#${panel('{room="k\ufffdk"}')}&${HOUR_2010}`);
  await page.getByRole("searchbox").fill("bad");
  await page.keyboard.press("Enter");
  await settled(page, 2);
  assert.deepEqual(await page.locator(".panel h2").allInnerTexts(), ["k\ufffdk", "bad\ufffdname"]);
  await page.locator(".legend data", { hasText: "1" }).nth(7).waitFor();
});

pageTest("the status holds still while every panel keeps failing", async (page) => {
  await page.route("**/chart", refuse);
  await page.goto(`/#panel=power&panel=level&panel=twin&${HOUR_2010}&live=1`);
  await page.getByText("No chart could be read").waitFor();
  const texts = await page.locator("#status").evaluate(
    (status) =>
      new Promise<string[]>((resolve) => {
        const texts: string[] = [];
        new MutationObserver((changes) => {
          texts.push(...changes.map((change) => change.addedNodes[0]!.textContent!));
          if (texts.length >= 6) resolve(texts);
        }).observe(status, { childList: true });
      }),
  );
  for (const text of texts) assert.match(text, /^No chart could be read/);
});

pageTest("changing the zone keeps a range that the link gave in the old one", async (page, charts) => {
  await visit(page, "panel=power&from=2024-10-27 01:00&to=2024-10-27 05:00&tz=Europe/Oslo");
  await page.getByLabel("Time zone").selectOption("UTC");
  await settled(page);
  assert.equal(await page.getByLabel("From").inputValue(), "2024-10-26 23:00:00");
  assert.equal(charts.at(-1)!.postData(), charts[0]!.postData());
});

pageTest("series that differ only in a label's name read differently", async (page) => {
  await visit(page, `panel=twin&${HOUR_2010}`);
  assert.deepEqual(await page.locator(".legend span").allTextContents(), ['left="x"', 'right="x"']);
});

pageTest("the largest value is not infinite", async (page) => {
  await visit(page, `panel=huge&${HOUR_2010}`);
  await cost(page);
  assert.match((await page.locator(".legend data").allInnerTexts())[2]!, /^≈1\.\d+e308$/);
});

pageTest("a title has a name's tabs and line breaks, and not their escapes", async (page) => {
  await visit(page, `${panel('{"a\\tb\\nc\\\\n",at="\\u00e5\\x41"}')}&${HOUR_2010}`);
  assert.equal(await page.locator(".panel h2").textContent(), "a\tb\nc\\n · åA");
});

pageTest("an unfinished restore is named as the reason, over the range on screen", async (page) => {
  const message = "the cluster has only part of backup b1: let that restore end";
  const all = '{"series":"power","start":-9223372036854775808,"end":9223372036854775807}';
  const body = `{"code":"unavailable","message":"${message}","unreachable":[${all}]}`;
  await page.route("**/chart", (route) => route.fulfill({ status: 503, body }));
  await page.goto(`/#panel=power&${HOUR_2010}`);
  await settled(page, 1, "failed");
  assert.deepEqual((await page.locator(".message").innerText()).split(/\n+/).slice(1, 3), [
    "2010-01-01 00:00:00 to 2010-01-01 01:00:00 power",
    "A restore from a backup is unfinished, so the cluster has only part of its data.",
  ]);
});

pageTest("a panel names the text that it leaves out beside numbers", async (page) => {
  await write(cluster, [`plant,pump=A duty=1 ${second(1)}`, `plant,pump=B duty="TRIP" ${second(1)}`]);
  await visit(page, `panel=duty&${HOUR_2010}`);
  await cost(page);
  const warnings = async () => (await page.locator(".panel .warning").allInnerTexts()).join("");
  assert.match(await warnings(), /text of duty.*pump="B".* is not shown/);
  await visit(page, `panel=duty&states=${encodeURIComponent('duty{pump="B"}')}&${HOUR_2010}`);
  await page.reload();
  await cost(page);
  assert.equal(await warnings(), "");
});

pageTest("a field with numbers and text has one timeline", async (page) => {
  const sent = (value: string, at: number) => `plant,pump=C phase=${value} ${second(at)}`;
  await write(cluster, [sent("3", -300 * 86_400), sent('"RUN"', 300), sent('"FAULT"', 1200), sent('"RUN"', 1800)]);
  const check = async () => {
    await cost(page);
    assert.deepEqual(await page.locator(".lane > span").allInnerTexts(), ["phase"]);
    assert.deepEqual(await page.locator(".states li").allTextContents(), ["3 5m", "FAULT 10m", "RUN 45m"]);
    assert.equal((await page.locator(".panel .warning").allInnerTexts()).join(""), "");
  };
  await visit(page, `panel=phase&states=phase&${HOUR_2010}`);
  await check();
  const tooMany = { status: 422, body: '{"code":"over_budget","message":"too many spans"}' };
  await page.route("**/states", (route) =>
    route.request().postData()!.includes('"every"') ? route.continue() : route.fulfill(tooMany),
  );
  await page.reload();
  await check();
});

/** Writes a field that is the text "1" for the hour's first five minutes, and later the number 1 for ten. */
async function writeBothKinds(field: string, devices: number) {
  const lines = (value: string, at: number) => repeat(devices, (d) => `fleet,id=T${d} ${field}=${value} ${second(at)}`);
  await write(cluster, [lines('"1"', -300 * 86_400), lines("0", 300), lines("1", 600), lines("0", 1200)].flat());
}

pageTest("a fleet that once sent a state as text keeps its timelines", async (page) => {
  await writeBothKinds("gear", 150);
  await visit(page, `panel=${encodeURIComponent('gear{id="T1"}')}&states=gear&${HOUR_2010}`);
  await cost(page);
  assert.equal(await page.locator(".lane").count(), 150);
});

pageTest("the key keeps a number apart from the same text", async (page) => {
  await writeBothKinds("stage", 1);
  // The number holds where both have one time.
  await write(cluster, [`fleet,id=T0 stage="OFF" ${second(600)}`, `fleet,id=T0 stage="1" ${second(3300)}`]);
  await visit(page, `panel=stage&states=stage&${HOUR_2010}`);
  await cost(page);
  const key = await page.locator(".states li").allTextContents();
  assert.deepEqual(key, ['"1" 10m', "0 40m", "1 10m"]);
});
