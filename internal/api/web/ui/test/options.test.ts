// Timelines, formulas, curves and bands, in a browser.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import type { Browser, Page } from "playwright-core";
import {
  cost,
  downloadCSV,
  drag,
  HOUR_2010,
  hover,
  inked,
  pageTests,
  repeat,
  second,
  settled,
  shows,
  visit,
} from "./driver";
import { type Cluster, declare, startBrowser, startCluster, write } from "./rig";

const ODD = '<img src=x onerror=alert(1)>","start":[1]';
let browser: Browser;
let cluster: Cluster;
const pageTest = pageTests(() => ({ browser, cluster }));

before(async () => {
  [browser, cluster] = await Promise.all([startBrowser(), startCluster(3)]);
  await declare(cluster, { air: { hold: "forever" } });
  // Turbine n makes n kW for each m/s, and its bearing is n degrees above the air's 10.
  const readings = (n: number) =>
    repeat(3600, (i) => `m,turbine=T${n} wind=${i % 4},power=${n * (i % 4)},bearing=${10 + n} ${second(i)}`);
  await write(cluster, [
    ...repeat(10, (n) => readings(n + 1)).flat(),
    `m,mast=M1 air=10 ${second(-5)}`,
    `m,turbine=T1 mode="RUN" ${second(-100)}`,
    `m,turbine=T1 mode="FAULT" ${second(900) + 1n}`,
    `m,turbine=T1 mode="RUN" ${second(900) + 2n}`,
    `m,turbine=T1 mode="IDLE" ${second(1800)}`,
    `m,turbine=T1 mode="RUN" ${second(2700)}`,
    `m,turbine=T2 mode="${ODD.replaceAll('"', '\\"')}" ${second(0)}`,
  ]);
});

after(() => Promise.all([browser?.close(), cluster?.stop()]));

const link = (...panels: Record<string, string>[]) =>
  [...panels.map((keys) => new URLSearchParams(keys)), HOUR_2010].join("&");
const press = async (page: Page, ...keys: string[]) => {
  for (const key of keys) await page.keyboard.press(key);
};
const T1 = { panel: 'power{turbine="T1"}', states: "mode" };
const FAULT = "T1: FAULT for 1ns from 2010-01-01 00:15:00.000000001";

/** The shares of the first lane's width at which it has the colour of a fault. */
function faults(page: Page): Promise<number[]> {
  return page
    .locator(".lane canvas")
    .first()
    .evaluate((canvas: HTMLCanvasElement) => {
      const pixels = new Uint32Array(
        canvas.getContext("2d")!.getImageData(0, 0, canvas.width, canvas.height).data.buffer,
      );
      const red = [...pixels.keys()].filter((i) => pixels[i] === 0xff2626dc);
      return [...new Set(red.map((i) => (i % canvas.width) / canvas.width))];
    });
}

pageTest("a state of one nanosecond shows under its time, in an hour and in a century", async (page) => {
  await visit(page, link(T1));
  const [lane, chart] = await Promise.all(
    [".lane canvas", ".u-over"].map((part) => page.locator(part).first().boundingBox()),
  );
  assert.deepEqual([lane!.x, lane!.width], [chart!.x, chart!.width]);
  assert.deepEqual(
    (await faults(page)).map((share) => share.toFixed(2)),
    ["0.25", "0.25", "0.25"],
  );
  assert.deepEqual(await page.locator(".states li").allTextContents(), [
    `${ODD} 1h`,
    "FAULT 1ns",
    "IDLE 15m",
    "RUN 44m 59s",
  ]);
  await page.mouse.move(lane!.x + lane!.width / 4, lane!.y + 5);
  await shows(page, ".reading", FAULT);

  await visit(page, `${new URLSearchParams(T1)}&from=1950&to=2050`);
  assert.equal((await faults(page)).length, 3);
});

pageTest("a short state shows among more spans than an answer can list", async (page) => {
  const flapping = repeat(
    540_000,
    (i) => `m flap="${i === 270_000 ? "FAULT" : "ab"[i % 2]}" ${second(0) + BigInt(i) * 5_000_000n}`,
  );
  while (flapping.length > 0) await write(cluster, flapping.splice(0, 60_000));
  await visit(page, link({ panel: "flap" }));
  await shows(page, ".states", "FAULT 5ms");
  const found = await faults(page);
  assert.ok(found.length >= 3 && found.every((share) => Math.abs(share - 0.375) < 0.01), String(found));
});

pageTest("the keyboard goes from state to state, and zooms to one", async (page) => {
  await visit(page, link(T1));
  await page.getByTitle("Close the panel").focus();
  await press(page, "Tab", "ArrowRight");
  await shows(page, ".reading", "T1: RUN for at least 15m from 2010-01-01 00:00:00");
  await press(page, "ArrowDown");
  await shows(page, ".reading", `T2: ${ODD} for at least 1h`);
  await press(page, "ArrowUp", "ArrowRight", "Enter");
  await shows(page, ".states", `${ODD} 3ns`);
  await shows(page, ".reading", FAULT);
  assert.equal(await page.locator(".lanes:focus").count(), 1);
});

test("on a phone, a tap near a short state finds it, and nothing is wider than the screen", async () => {
  const page = await browser.newPage({
    baseURL: cluster.url,
    timezoneId: "UTC",
    viewport: { width: 360, height: 640 },
    hasTouch: true,
  });
  await visit(page, link({ ...T1, band: "power" }));
  const lane = page.locator(".lane canvas").first();
  await lane.tap({ position: { x: (await lane.boundingBox())!.width / 4 + 8, y: 9 } });
  await shows(page, ".reading", FAULT);
  await page.getByRole("button", { name: "Options" }).tap();
  for (const part of ["html", "main", ".sheet"]) {
    assert.ok(await page.locator(part).evaluate((box) => box.scrollWidth <= box.clientWidth), part);
  }
  await page.getByRole("button", { name: "Close", exact: true }).tap();
  await page.getByRole("button", { name: "Zoom", exact: true }).tap();
  await shows(page, ".states", `${ODD} 3ns`);
  await page.close();
});

pageTest("the search finds text, which opens as timelines", async (page) => {
  await page.goto("/#from=2000&to=2001");
  await page.getByTitle("Open mode", { exact: true }).click();
  await page.getByRole("button", { name: "Show all data" }).click();
  await shows(page, ".states", "IDLE 15m");
  assert.deepEqual(await page.locator(".lane > span").allTextContents(), ["T1", "T2"]);
  assert.equal(await page.locator(".message").textContent(), "");
});

pageTest(
  "a formula is typed in, has its mistakes pointed at, and breaks where its condition is false",
  async (page) => {
    await visit(page, link({ panel: 'bearing{turbine="T1"}' }));
    await page.getByRole("button", { name: "Options" }).press("Enter");
    const steps = [
      ["Formula", "bearing - * air", "*", "bearing - air"],
      ["Formula", "bearing - air", "air", "bearing - air"],
      ["With", "air", "air", 'air = air{mast="M1"}'],
      ["Where", "mode != '😀' AND max(wind)", "max", "mode != 'IDLE'"],
      ["Hold", "soon", "soon", ""],
      ["States", "mode{", "mode{", ""],
    ] as const;
    for (const [label, wrong, marked, right] of steps) {
      const box = page.getByRole("dialog").getByLabel(label, { exact: true });
      await box.fill(wrong);
      await press(page, "Enter");
      await shows(page, "form[aria-busy=false] mark", marked);
      const selected = await page
        .locator("input:focus")
        .evaluate((own: HTMLInputElement) => own.value.slice(own.selectionStart!, own.selectionEnd!));
      assert.equal(selected, marked);
      await box.fill(right);
    }
    await press(page, "Enter");
    await shows(page, "h2", "bearing - air where mode != 'IDLE'");
    await settled(page);
    assert.equal(await page.locator("button:focus").textContent(), "Options");
    assert.match(await cost(page), /^1 series · 2,700 raw points/);
    assert.deepEqual([await inked(page, 0.1, 0.4), await inked(page, 0.52, 0.73)], [true, false]);
    assert.deepEqual(new Set((await downloadCSV(page)).map((row) => row.split(",").at(-1))), new Set(["value", "1"]));
  },
);

pageTest("a bad option in a link fails only its panel, and shows as text", async (page) => {
  const bad: Record<string, string>[] = [
    { formula: `1 ${ODD}` },
    { formula: "(power" },
    { formula: "powr" },
    { against: "wind", bin: "0" },
  ];
  await visit(page, link(...bad.map((options) => ({ panel: "power", ...options })), T1), 2);
  await page.locator("mark").nth(3).waitFor();
  assert.deepEqual(await page.locator("mark").allTextContents(), ["src", "\u00a0", "powr", "0"]);
  assert.equal(await page.locator(".mistake").first().textContent(), `1 ${ODD}`);
  await shows(page, ".states", "IDLE 15m");
});

pageTest("a curve has each bin's exact mean, and does not zoom", async (page) => {
  await visit(page, link({ panel: 'power{turbine="T3"}', against: "wind", bin: "2" }));
  const series = '"power{_measurement=""m"",turbine=""T3""}"';
  assert.deepEqual(await downloadCSV(page), [
    "series,from,to,mean,count",
    `${series},0,2,1.5,1800`,
    `${series},2,4,7.5,1800`,
  ]);
  await hover(page, 0.75, 0.05);
  await shows(page, ".tip > div", /7\.5wind 2 to 4Raw points: 1,800/);
  const url = page.url();
  await drag(page, 0.2, 0.6);
  await page.locator(".u-over").dblclick();
  assert.equal(page.url(), url);
});

pageTest("a band has the fleet's median and percentiles, on the line's scale", async (page) => {
  await visit(page, link({ panel: '{turbine="T10"}', formula: "bearing - 10", band: '{turbine!=""}' }));
  await hover(page, 0.5, 0.05);
  await shows(page, ".tip > div", "Fleet: 5.5 (1 to 9)");
  assert.ok(await inked(page, 0.4, 0.6, 100));

  await page.route("**/aggregate", (route) => {
    const fine = route.request().postDataJSON().every === "30000000000ns";
    return fine ? route.fulfill({ status: 422, json: { code: "over_budget" } }) : route.continue();
  });
  await shows(page, ".band", "30s means");
  await page.reload();
  await shows(page, ".band", "2m means");

  await visit(page, link({ panel: 'power{turbine="T1"}', band: "pwr" }));
  await shows(page, ".warning", "No band.");
  assert.ok(await inked(page, 0.4, 0.6));
});

pageTest("all options follow variables, are saved, and are read at one snapshot", async (page) => {
  const panels: Record<string, string>[] = [
    { panel: "power{turbine=$turbine}", against: "wind" },
    {
      panel: "{turbine=$turbine}",
      formula: "bearing - a",
      with: "a = air",
      states: "mode{turbine=$turbine}",
      band: "power",
    },
  ];
  await visit(page, `${link(...panels)}&var.turbine=T1`, 2);
  await page.getByRole("button", { name: "Save" }).click();
  await page.getByRole("dialog").getByLabel("Title").fill("Options");
  await press(page, "Enter");
  await shows(page, "#board-state", "Saved");
  const board = new URLSearchParams(page.url()).get("board");

  await page.goto("about:blank");
  const asked: { path: string; snapshot?: string }[] = [];
  page.on("request", (request) => {
    if (request.method() === "POST") asked.push({ path: request.url().split("/").at(-1)!, ...request.postDataJSON() });
  });
  await visit(page, `board=${board}&var.turbine=T2`, 2);
  await shows(page, ".states", ODD);
  await shows(page, ".band", "percentile");
  await shows(page, ".legend", "bearing - a · T22222");
  await shows(page, ".cost", "means in bins of 0.5");
  // Either panel may race the other for the snapshot.
  const pinned = asked.filter(({ snapshot }) => snapshot);
  assert.ok(asked.length - pinned.length <= 2);
  assert.equal(new Set(pinned.map(({ snapshot }) => snapshot)).size, 1);
  assert.deepEqual(new Set(pinned.map(({ path }) => path)), new Set(["chart", "aggregate", "states"]));

  await visit(page, `board=${board}&var.turbine=`, 2);
  assert.equal(await page.locator(".legend tr").count(), 20);
});
