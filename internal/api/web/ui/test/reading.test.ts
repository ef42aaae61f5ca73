// Reading charts.
import assert from "node:assert/strict";
import { after, before } from "node:test";
import type { Browser, Page } from "playwright-core";
import { downloadCSV, drag, HOUR_2010, hover, inked, pageTests, panel, repeat, second, settled } from "./driver";
import { type Cluster, startBrowser, startCluster, write } from "./rig";

let browser: Browser;
let cluster: Cluster;
const pageTest = pageTests(() => ({ browser, cluster }));

const LONG = "gearbox_high_speed_shaft_bearing_temperature";
const sensor = (id: number, i: number) =>
  `farm,turbine=T${id} rpm=${i === 1001 ? 500 - id : id + (i % 2)} ${second(i)}`;

before(async () => {
  cluster = await startCluster(3);
  browser = await startBrowser();
  await write(cluster, [
    ...repeat(
      3600,
      (i) =>
        `mast,site=North\\ Sea power=${1000 + 900 * Math.sin(i / 200)},speed=${8 + 5 * Math.cos(i / 90)} ${second(i)}`,
    ),
    ...[1, 2, 10].flatMap((id) => repeat(3600, (i) => sensor(id, i))),
    sensor(0, 10),
    ...repeat(100, (i) => `slow level=${i % 5} ${second(600 * i)}`),
    ...repeat(3612, (i) => `slowed flow=${i % 5} ${second(i < 3600 ? i : 600 * (i - 3594))}`),
    `mast,site=Baltic active_power=1,power=2,on=1,${LONG}_drive_end_sensor=1,${LONG}_other_end_sensor=1 ${second(1)}`,
  ]);
  // M4 keeps a third of these points, on steps of 10 s.
  for (let id = 0; id < 200; id += 20) {
    const turbine = (k: number) =>
      repeat(9000, (i) => `many,id=${id + k} load=${[0, 5, 9, 5, 4, 3][i % 6]} ${second(i)}`);
    await write(cluster, repeat(20, turbine).flat());
  }
});

after(() => Promise.all([browser?.close(), cluster?.stop()]));

/** The share of the first chart's height that a colour spans. */
function heightOf(page: Page, red: number): Promise<number> {
  return page.locator(".traces").evaluate((canvas: HTMLCanvasElement, red) => {
    const { data } = canvas.getContext("2d")!.getImageData(0, 0, canvas.width, canvas.height);
    const rows = new Set<number>();
    for (let i = 0; i < data.length; i += 4) {
      if (data[i + 3]! > 200 && Math.abs(data[i]! - red) < 4) rows.add(Math.floor(i / 4 / canvas.width));
    }
    return rows.size / canvas.height;
  }, red);
}

const names = (page: Page) => page.locator(".legend span").allTextContents();

pageTest("series of unlike sizes each fill the panel", async (page) => {
  await page.goto(`/#${panel('power{site="North Sea"}; speed')}&${HOUR_2010}`);
  await settled(page);
  assert.ok((await heightOf(page, 0x3b)) > 0.8 && (await heightOf(page, 0xf9)) > 0.8);
  assert.equal(await page.locator('[data-axis="right axis"]').textContent(), "speed");
  await page.locator(".legend data", { hasText: /\d/ }).first().waitFor();
});

pageTest("lines run to the edges", async (page) => {
  const whole = [0, 0.3, 0.6, 0.99];
  for (const [view, places] of Object.entries({
    "level&from=2010-01-01T05:01&to=2010-01-01T05:09": whole,
    "flow&from=2010-01-01T01:05&to=2010-01-01T01:55": whole,
    // Its first and last points are at 1/6 and 5/6. The line goes on past both, until it leaves the scale.
    "flow&from=2010-01-01T01:05&to=2010-01-01T01:35": [0.145, 0.3, 0.6, 0.845],
  })) {
    await page.goto(`/#panel=${view}`);
    await page.reload();
    await settled(page);
    for (const x of places) assert.ok(await inked(page, x, x + 0.01), `${view} at ${x}`);
    assert.equal(await page.locator(".message").textContent(), "");
  }
});

pageTest("the legend has true figures and sorts, and colours stay", async (page) => {
  await page.goto(`/#panel=rpm&${HOUR_2010}`);
  await settled(page);
  assert.deepEqual(await names(page), ["T0", "T1", "T2", "T10"]);
  const row = page.locator(".legend tr", { hasText: "T10" });
  await row.getByText("490").waitFor();
  const figures = await row.locator("data").evaluateAll((cells: HTMLElement[]) => cells.map((cell) => cell.title));
  assert.deepEqual(figures.map(Number), [11, 10, 490, (10.5 * 3600 + 479) / 3600]);
  await page.getByTitle("Sort by mean").click();
  assert.deepEqual(await names(page), ["T10", "T2", "T1", "T0"]);
  await page.getByTitle("Sort by highest").click();
  assert.deepEqual(await names(page), ["T1", "T2", "T10", "T0"]);
  const color = await row.getAttribute("style");
  await drag(page, 0.5, 0.6);
  await page.getByText("3 series").waitFor();
  assert.equal(await row.getAttribute("style"), color);
});

pageTest("a click singles a line out", async (page) => {
  await page.goto("/#panel=rpm&from=2010-01-01T00:30&to=2010-01-01T00:31");
  await settled(page);
  for (const hidden of [2, 0]) {
    await hover(page, 0.5, 0.1);
    await page.mouse.down();
    await page.mouse.up();
    await settled(page);
    assert.equal(await page.locator(".legend .aside").count(), hidden);
    assert.equal(await page.locator(".legend .aside", { hasText: "T10" }).count(), 0);
    assert.equal((await heightOf(page, 0x3b)) === 0, hidden > 0);
  }
});

pageTest("search ranks, counts, and takes quotes and keywords", async (page) => {
  await page.goto(`/#${HOUR_2010}`);
  const opened = [];
  for (const text of ["power", 'site="North Sea" power', "on"]) {
    await page.getByRole("searchbox").fill(text);
    await page.keyboard.press("Enter");
    await settled(page, opened.length + 1);
    opened.push(await page.getByLabel("Selectors").last().inputValue());
    if (text === "power") await page.locator(".row", { hasText: /^›power2\+$/ }).waitFor();
  }
  assert.deepEqual(opened, ["power", 'power{site="North Sea"}', '{"on"}']);
  await page.getByRole("searchbox").fill("gearbox");
  const long = page.locator(".open", { hasText: "other_end" });
  assert.ok(await long.evaluate((row) => row.scrollWidth <= row.clientWidth && row.scrollHeight <= row.clientHeight));
});

pageTest("a mistyped name says so", async (page) => {
  await page.goto(`/#panel=pwoer&${panel("speed; rmp")}&panel=on&${HOUR_2010}`);
  await settled(page, 3);
  await page.locator(".message").getByText("No series matches pwoer").waitFor();
  await page.locator(".warning").getByText("No series matches rmp").waitFor();
});

pageTest("a CSV of 600,000 rows is made over many turns", async (page) => {
  await page.goto("/#panel=load&from=2010-01-01&to=2010-01-01T02:30&method=m4");
  await settled(page);
  const turns = page.evaluate(async () => {
    let turns = 0;
    while (!document.querySelector('.title [aria-busy="false"]')) {
      await new Promise((resolve) => setTimeout(resolve));
      if (document.querySelector('.title [aria-busy="true"]')) turns++;
    }
    return turns;
  });
  assert.equal((await downloadCSV(page)).length, 600_001);
  assert.ok((await turns) > 5);
});

pageTest("touch zooms by a drag and by a pinch", async (page) => {
  await page.goto(`/#panel=speed&${HOUR_2010}`);
  const session = await page.context().newCDPSession(page);
  await session.send("Emulation.setTouchEmulationEnabled", { enabled: true, maxTouchPoints: 2 });
  const touch = async (from: number[], to: number[], minutes: number) => {
    await settled(page);
    const [box, url] = [(await page.locator(".u-over").boundingBox())!, page.url()];
    for (const [type, places] of [
      ["touchStart", from],
      ["touchMove", to],
      ["touchEnd", []],
    ] as const) {
      const touchPoints = places.map((x, id) => ({ id, x: box.x + x * box.width, y: box.y + 50 }));
      await session.send("Input.dispatchTouchEvent", { type, touchPoints });
    }
    await page.waitForURL((now) => now.href !== url);
    const view = new URLSearchParams(new URL(page.url()).hash);
    assert.equal(Math.round((Date.parse(view.get("to")!) - Date.parse(view.get("from")!)) / 60_000), minutes);
  };
  await touch([0.25], [0.75], 30);
  await touch([0.4, 0.6], [0.2, 0.8], 10);
  await touch([0.3, 0.7], [0.4, 0.6], 20);
});

pageTest("each figure is under its heading, however wide it is and however narrow the panel", async (page) => {
  const meter = (id: number, i: number) => `meter,id=M${id} energy=${1e3 ** id * (719 + i / 7)} ${second(60 * i)}`;
  await write(cluster, repeat(4, (id) => repeat(60, (i) => meter(id, i))).flat());
  for (const cols of [1, 3, 4]) {
    await page.goto(`/#panel=energy&panel=rpm&panel=speed&panel=level&${HOUR_2010}&cols=${cols}`);
    const key = page.locator(".key").first();
    await key.locator("data", { hasText: /\d/ }).nth(15).waitFor();
    const edges = (what: string) =>
      key.locator(what).evaluateAll((all) => all.map((one) => Math.round(one.getBoundingClientRect().right)));
    const headings = (await edges(".headings button")).slice(1);
    assert.deepEqual(await edges("data"), repeat(4, () => headings).flat(), `${cols} wide`);
    if (cols < 4) assert.ok(await key.evaluate((one) => one.scrollWidth <= one.clientWidth), `${cols} wide`);
  }
});

pageTest("an outage is a break, whatever the panel's other lines do", async (page) => {
  const logger = (id: string, hours: number) =>
    repeat(30 * 144, (i) => (i > 2160 && i < 2160 + 6 * hours ? "" : `tank,id=${id} fill=${i % 7} ${second(600 * i)}`));
  await write(cluster, [...logger("a", 2), ...logger("b", 12), ...logger("c", 200)]);
  for (const ids of ["a", "a|b", "a|b|c"]) {
    for (const range of ["15T23:45&to=2010-01-16T02:15", "16T00:30&to=2010-01-16T01:30"]) {
      await page.goto(`/#${panel(`fill{id=~"${ids}"}`)}&from=2010-01-${range}`);
      await page.reload();
      await settled(page);
      assert.equal(await inked(page, 0.3, 0.7), false, `${ids} from ${range}`);
    }
  }
});

pageTest("a live view judges gaps by the pace that a sensor has now", async (page) => {
  const began = Math.floor(Date.now() / 1000) - 3600;
  const at = (s: number) => `young pressure=${s % 5} ${began + s}000000000`;
  await write(cluster, [at(100), at(400), at(700)]);
  await page.goto("/#panel=pressure&from=now-1h&live=1");
  await page.getByText("3 raw points").waitFor();
  await write(
    cluster,
    repeat(2800, (i) => (i > 700 && i < 1600 ? "" : at(701 + i))),
  );
  await page.getByText("1,904 raw points").waitFor();
  await settled(page);
  assert.deepEqual([await inked(page, 0.25, 0.3), await inked(page, 0.45, 0.55)], [true, false]);
});

pageTest("search finds one value or name among 12,000, also beside labels that a path cannot hold", async (page) => {
  await write(cluster, [
    ...repeat(12_000, (i) => `fleet,unit=WT${i} yaw=1 ${second(1)}`),
    ...repeat(120, (i) => `wide ${repeat(100, (k) => `a_zone_${100 * i + k}=1`).join(",")} ${second(1)}`),
    `dots,..=upward,.=here zone=1 ${second(1)}`,
  ]);
  await page.goto(`/#${HOUR_2010}`);
  for (const [text, first] of Object.entries({
    WT9500: 'yaw{unit="WT9500"}',
    "yaw wt9999": 'yaw{unit="WT9999"}',
    zone_9999: "a_zone_9999",
    zone: "zone",
    upward: 'zone{".."="upward"}',
    "zone here": 'zone{"."="here"}',
  })) {
    await page.getByRole("searchbox").fill(text);
    await page.locator("#results > :first-child").getByTitle(`Open ${first}`, { exact: true }).waitFor();
  }
});
