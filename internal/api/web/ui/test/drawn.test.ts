// The line that is drawn shows what is in the range: no spike, outage or scale that the points do not have.
import assert from "node:assert/strict";
import { after, before } from "node:test";
import type { Browser, Page } from "playwright-core";
import { formatUTC } from "../src/time";
import { cost, drag, HOUR_2010, hover, inked, pageTests, panel, repeat, second, settled, visit } from "./driver";
import { type Cluster, startBrowser, startCluster, write } from "./rig";

let browser: Browser;
let cluster: Cluster;
const pageTest = pageTests(() => ({ browser, cluster }));

const METHODS = ["m4", "lttb-time", "lttb"];
const [HOUR, DAY] = [60, 1440];
const minutes = (from: number, to: number) => `from=${formatUTC(second(60 * from))}&to=${formatUTC(second(60 * to))}`;
const at = (minute: number) => second(Math.round(60 * minute));

let seed = 1;
function random(): number {
  seed = (seed * 48_271) % 2_147_483_647;
  return seed / 2_147_483_647;
}

/** Times in minutes that are 0.8 to 1.2 periods apart. */
function unsteady(period: number, end: number): number[] {
  const times = [0];
  while (times.at(-1)! < end) times.push(times.at(-1)! + period * (0.8 + 0.4 * random()));
  return times;
}

/** Readings of a slow sensor, which reports every second for some time. */
function withBurst(name: string, slow: number[], from: number, to: number): string[] {
  const times = [...slow.filter((m) => m < from || m > to), ...repeat(60 * (to - from) + 1, (s) => from + s / 60)];
  return times.map((m) => `site ${name}=${m > from && m < to ? Math.sin(m / 5) : 0} ${at(m)}`);
}

const OUTAGE = { from: 120 * DAY, to: 120 * DAY + 13 * HOUR };
const tenMinutely = repeat(6 * 24 * 10, (i) => 10 * i);
const TURBINES = ["north,turbine=T1", "north,turbine=T2", "south,turbine=T3", "south,turbine=T4"];

before(async () => {
  cluster = await startCluster(1);
  browser = await startBrowser();
  const output = (id: number, m: number) => (id === 3 ? 60 : 1500) * (1 + Math.sin(m / 9 + id) / 10);
  await write(cluster, [
    ...tenMinutely.map((m) => `site spiked=${m === 5 * DAY ? 900 : 50 + 5 * Math.sin(m / 300)} ${at(m)}`),
    ...withBurst("hour", tenMinutely, 36 * HOUR, 37 * HOUR),
    ...withBurst("shift", tenMinutely, 36 * HOUR, 46 * HOUR),
    ...withBurst("loose", unsteady(10, 4 * DAY), 36 * HOUR, 37 * HOUR),
    ...withBurst("woken", [...repeat(6000, (s) => 34 * HOUR + s / 60), 39 * HOUR], 36 * HOUR, 37 * HOUR),
    ...unsteady(HOUR, 240 * DAY)
      .filter((m) => m <= OUTAGE.from || m >= OUTAGE.to)
      .map((m) => `site hourly=${10 + Math.sin(m / 5000) + random() / 5} ${at(m)}`),
    ...TURBINES.flatMap((labels, id) =>
      repeat(60, (m) => [
        `wide,site=${labels} power=${output(id, m)} ${at(m)}`,
        `narrow,sensor=power,site=${labels} value=${output(id, m)} ${at(m)}`,
        `named,turbine=${["Anna", "Berta", "Clara", "Dora"][id]} yield=${output(id, m)} ${at(m)}`,
        `columns T${id + 1}_kW=${output(id, m)} ${at(m)}`,
      ]).flat(),
    ),
    ...repeat(200, (id) =>
      repeat(360, (i) => `farm,turbine=T${id} oil=${id === 58 && i === 180 ? 100 : 60 + 3 * random()} ${at(i / 6)}`),
    ).flat(),
    ...repeat(3, (id) => `long gearbox_high_speed_shaft_bearing_temperature_${id}=${1234.5678 + id} ${at(1)}`),
  ]);
});

after(() => Promise.all([browser?.close(), cluster?.stop()]));

/** For each column of pixels, its highest and lowest ink as shares of the height from the top, or nothing. */
function columns(page: Page): Promise<({ top: number; bottom: number } | null)[]> {
  return page.locator(".traces").evaluate((canvas: HTMLCanvasElement) => {
    const { width, height } = canvas;
    const { data } = canvas.getContext("2d")!.getImageData(0, 0, width, height);
    return Array.from({ length: width }, (_, x) => {
      const rows = Array.from({ length: height }, (_, y) => y).filter((y) => data[4 * (y * width + x) + 3]! > 0);
      return rows.length > 0 ? { top: rows[0]! / height, bottom: rows.at(-1)! / height } : null;
    });
  });
}

pageTest("a spike beyond an edge is not drawn, however far the last point is from that edge", async (page) => {
  for (const [i, length] of [5 * HOUR, DAY, 3 * DAY, 4 * DAY, 2 * DAY, 12 * HOUR].entries()) {
    for (const from of [5 * DAY + 1, 5 * DAY - length]) {
      await visit(page, `panel=spiked&${minutes(from, from + length)}&method=${METHODS[i % 3]}`);
      const drawn = await columns(page);
      const tallest = Math.max(...drawn.map((ink) => (ink ? ink.bottom - ink.top : 0)));
      assert.ok(tallest < 0.06, `over ${length} minutes from ${from}, a stroke has ${tallest} of the height`);
      assert.ok(drawn.slice(0, 6).some(Boolean) && drawn.slice(-6).some(Boolean), "it ends short of an edge");
    }
  }
});

pageTest("a slow sensor is one line wherever the range ends around its burst", async (page) => {
  for (const [name, end] of Object.entries({ hour: 37 * HOUR, shift: 46 * HOUR, loose: 37 * HOUR })) {
    for (const [i, margin] of [30, 5, 25, 45, 15].entries()) {
      await visit(page, `panel=${name}&${minutes(36 * HOUR - margin, end + margin)}&method=${METHODS[i % 3]}`);
      const blank = (await columns(page)).map((ink) => (ink ? "-" : " ")).join("");
      assert.doesNotMatch(blank, / {5}/, `${name} with ${margin} minutes on each side`);
    }
  }
});

pageTest("an outage at an edge stays one", async (page) => {
  await visit(page, `panel=woken&${minutes(36 * HOUR - 15, 37 * HOUR + 15)}`);
  assert.deepEqual([await inked(page, 0, 0.15), await inked(page, 0.85, 1)], [false, false]);
});

pageTest("an unsteady sensor's outage is a break over months", async (page) => {
  for (let i = 0; i < 24; i++) {
    const length = [108 * DAY, 100 * DAY, 150 * DAY, 60 * DAY][i % 4]!;
    const from = OUTAGE.from - Math.floor(length * (0.25 + i / 48));
    await visit(page, `panel=hourly&${minutes(from, from + length)}&method=${i < 20 ? "lttb-time" : "m4"}`);
    const drawn = await columns(page);
    // A wedge on the axis marks a narrow break.
    const broken = [...drawn.keys()].filter((x) => !drawn[x] || drawn[x].top > 0.97);
    const middle = (drawn.length * ((OUTAGE.from + OUTAGE.to) / 2 - from)) / length;
    assert.ok(broken.length > 0, `it is joined over ${length / DAY} days from ${from}`);
    assert.ok(
      broken.every((x) => Math.abs(x - middle) < 8 || x < 3 || x > drawn.length - 4),
      `it breaks at ${broken}`,
    );
  }
});

pageTest("a failing turbine lies far below the others, however they are named", async (page) => {
  for (const text of ['{_measurement="columns"}', "yield", "value", "power"]) {
    await visit(page, `${panel(text)}&${HOUR_2010}`);
    assert.equal(await page.locator('[data-axis]:not([data-axis=""])').count(), 0, text);
    const middle = await page.locator(".traces").evaluate((canvas: HTMLCanvasElement) => {
      const { width, height } = canvas;
      const { data } = canvas.getContext("2d")!.getImageData(0, 0.4 * height, width, 0.4 * height);
      return data.some(Boolean);
    });
    assert.ok(!middle && (await inked(page, 0, 1, 60)), text);
  }
});

async function click(page: Page, x: number, y: number): Promise<void> {
  await hover(page, x, y);
  await page.mouse.down();
  await page.mouse.up();
}

pageTest("a click anywhere on a spike's line singles that series out", async (page) => {
  for (const y of [0.2, 0.5, 0.75]) {
    await visit(page, `panel=oil&${HOUR_2010}&method=m4`);
    await click(page, 0.5, y);
    assert.equal(await page.locator(".only").innerText(), "Only T58 ×", `at ${y}`);
  }
});

pageTest("a series is drawn beside any number of its name that have ended", async (page) => {
  page.setDefaultTimeout(100_000);
  const live = repeat(8640, (i) => `pods,pod=live cpu=${i % 97} ${at(31 * DAY + i / 6)}`);
  await write(cluster, live);
  for (let first = 0; first < 80_000; first += 10_000) {
    await write(
      cluster,
      repeat(10_000, (i) => `pods,pod=p${first + i} cpu=1 ${at(1)}`),
    );
    for (const method of first >= 30_000 ? METHODS.slice(0, 2) : []) {
      await page.goto("about:blank");
      await page.goto(`/#panel=cpu&${minutes(31 * DAY + 7, 32 * DAY - 0.3)}&method=${method}`);
      await page.locator(".cost:not(:empty), .message p").first().waitFor();
      assert.equal(await page.locator(".message").textContent(), "", `beside ${first + 10_000} by ${method}`);
      await settled(page);
      assert.ok(await inked(page, 0.4, 0.6));
    }
  }
});

pageTest("columns give way on a phone, and a narrow legend keeps its names readable", async (page) => {
  const view = `${repeat(3, () => panel('{_measurement="long"}')).join("&")}&${HOUR_2010}&cols=3`;
  for (const [width, across] of [
    [390, 1],
    [1280, 3],
  ] as const) {
    await page.setViewportSize({ width, height: 800 });
    await visit(page, view, 3);
    await cost(page);
    const lefts = await page.locator(".panel").evaluateAll((all) => all.map((one) => one.getBoundingClientRect().left));
    assert.equal(new Set(lefts).size, across);
    const { height } = (await page.locator(".legend span").first().boundingBox())!;
    assert.ok(height < 40, `a name is ${height} px high at ${width} px`);
    assert.ok(await page.locator(".key").evaluateAll((all) => all.every((key) => key.scrollWidth <= key.clientWidth)));
  }
});

pageTest("Back undoes one thing at a time", async (page) => {
  await visit(page, `panel=power&${HOUR_2010}`);
  const links = [page.url()];
  const note = async () => {
    await settled(page);
    links.push(page.url());
  };
  await drag(page, 0.2, 0.8).then(note);
  await click(page, 0.5, 0.95).then(note);
  await page.mouse.move(0, 0);
  await page.getByTitle("Sort by lowest").click().then(note);
  await page.locator(".u-over").dblclick();
  await page.waitForURL((url) => url.href !== links.at(-1));
  assert.equal(new Set(links).size, 4);
  for (const link of links.reverse()) {
    await page.goBack();
    assert.equal(page.url(), link);
  }
  await settled(page);
  assert.equal(await page.locator(".legend .aside").count(), 0);
});

pageTest(
  "digits that are a year or a date are read as one, and seconds are not taken for nanoseconds",
  async (page) => {
    await visit(page, `panel=power&${HOUR_2010}`);
    for (const [typed, shown] of [
      ["2010", "2010-01-01 00:00:00"],
      ["20091231", "2009-12-31 00:00:00"],
      [String(at(30)), "2010-01-01 00:30:00"],
    ]) {
      await page.getByLabel("From").fill(typed!);
      await page.keyboard.press("Enter");
      await settled(page);
      assert.equal(await page.getByLabel("From").inputValue(), shown);
    }
    for (const typed of ["1262304000", "1262304000000", "20091331"]) {
      await page.getByLabel("From").fill(typed);
      await page.keyboard.press("Enter");
      await page.locator("#notice").getByText(`"${typed}"`).waitFor();
    }
  },
);

pageTest("a click does its work once, and also while a title is being edited", async (page) => {
  const titles = () => page.locator(".panel h2").allInnerTexts();
  await visit(page, `panel=yield&panel=power&panel=hour&${HOUR_2010}&cols=1`, 3);
  await page.getByLabel("Selectors").first().fill("oil");
  await page.getByTitle("Close the panel").first().click({ delay: 50 });
  assert.deepEqual(await titles(), ["power", "hour"]);
  await page.getByTitle("Close the panel").first().dblclick({ delay: 50 });
  assert.deepEqual(await titles(), ["hour"]);
  await page.getByTitle("Open yield", { exact: true }).dblclick({ delay: 50 });
  assert.deepEqual(await titles(), ["hour", "yield"]);
  await settled(page, 2);
  await page.locator(".legend button", { hasText: "Anna" }).dblclick({ delay: 150 });
  await settled(page, 3);
  assert.equal((await titles()).length, 3);
  assert.match(page.url(), /from=2010-01-01T00:00:00Z/);
});

pageTest("a chart that passes under a pressed, still mouse does not zoom", async (page) => {
  await visit(page, `panel=power&${HOUR_2010}`);
  const area = page.locator(".u-over");
  const { x, y } = (await area.boundingBox())!;
  for (const type of ["mousedown", "mouseleave", "mouseup"]) {
    await area.dispatchEvent(type, { clientX: x + 200, clientY: y + 40 });
  }
  assert.ok(page.url().endsWith(HOUR_2010), page.url());
});
