// Everyday use: scales, links, small screens, the keyboard, and signing in.
import assert from "node:assert/strict";
import { after, before } from "node:test";
import type { Browser, Page } from "playwright-core";
import { cost, downloadCSV, drag, HOUR_2010, hover, pageTests, panel, repeat, second, settled } from "./driver";
import { type Cluster, startBrowser, startCluster, write } from "./rig";

let browser: Browser;
let cluster: Cluster;
const pageTest = pageTests(() => ({ browser, cluster }));

before(async () => {
  cluster = await startCluster(1);
  browser = await startBrowser();
  const sensor = (head: string, level: number, swing: number) =>
    repeat(60, (i) => `${head}=${level + swing * Math.sin(i / 5)} ${second(60 * i)}`);
  await write(cluster, [
    ...sensor("home,sensor=watts value", 2000, 900),
    ...sensor("home,sensor=degrees value", 20, 3),
    ...sensor("mains,sensor=volts value", 230, 2),
    ...sensor("mains,sensor=hertz value", 50, 0.05),
    ...repeat(40, (id) =>
      sensor(`farm,turbine=T${id} power`, id === 0 ? 1 : 1000 + 100 * id, id === 0 ? 1 : 10),
    ).flat(),
    `farm,turbine=A0 power=1500 ${second(1)}`,
    ...repeat(100, (id) => `wide sensor_${id}=1 ${second(1)}`),
  ]);
});

after(() => Promise.all([browser?.close(), cluster?.stop()]));

const legend = (page: Page) =>
  page
    .locator(".legend tr")
    .evaluateAll((rows) =>
      rows.map((row) => `${row.querySelector("span")!.textContent} ${row.className} ${row.getAttribute("style")}`),
    );

const inView = (page: Page, name: string) =>
  page.locator(".legend tr", { hasText: name }).evaluate((row) => {
    const [own, key] = [row.getBoundingClientRect(), row.closest(".key")!.getBoundingClientRect()];
    return own.top >= key.top + 15 && own.bottom <= key.bottom + 1;
  });

pageTest("unlike series of one name get a second scale, and a fleet keeps one", async (page) => {
  await page.goto(
    `/#${panel('value{_measurement="home"}')}&${panel('value{_measurement="mains"}')}&panel=power&${HOUR_2010}`,
  );
  await settled(page, 3);
  await page.goto(`${page.url()}&${panel('power{turbine=~"T0|T1"}')}`);
  await settled(page, 4);
  assert.deepEqual(await page.locator('[data-axis]:not([data-axis=""])').allTextContents(), ["degrees", "hertz"]);
});

pageTest("a singled-out series is named, in view and in the CSV, and the link keeps it all", async (page) => {
  await page.goto(`/#panel=power&${HOUR_2010}`);
  await settled(page);
  await drag(page, 0.3, 0.7); // A0 leaves the range, and the others keep their colours.
  await page.getByText("40 series").waitFor();
  await page.getByTitle("Sort by lowest").click();
  await hover(page, 0.5, 0.04);
  await page.mouse.down();
  await page.mouse.up();
  const fresh = await browser.newPage({ timezoneId: "UTC" });
  await fresh.goto(page.url());
  for (const one of [page, fresh]) {
    await one.getByRole("button", { name: "Only T39" }).waitFor();
    await cost(one);
    assert.ok(await inView(one, "T39"));
    const rows = (await downloadCSV(one)).slice(1);
    assert.ok(rows.length > 20 && rows.every((row) => row.includes("T39")));
  }
  assert.deepEqual(await legend(fresh), await legend(page));
  assert.equal(await fresh.getByTitle("Sort by lowest").getAttribute("data-order"), "↑");
  await fresh.close();
  await page.getByTitle("Show all series").click();
  assert.equal(await page.locator(".legend .aside").count(), 0);
  assert.doesNotMatch(page.url(), /only=/);
});

pageTest("no button moves when it is pressed", async (page) => {
  const places = () =>
    page
      .locator("header button:visible")
      .evaluateAll((all) => all.map((one) => JSON.stringify(one.getBoundingClientRect())));
  for (const width of [390, 820, 1024, 1180, 1280]) {
    await page.setViewportSize({ width, height: 800 });
    await page.goto("/#panel=power&from=now-1h");
    await settled(page);
    const first = await places();
    for (const name of ["Zoom out", "Earlier", "Later"]) {
      await page.getByLabel(name).click();
      assert.deepEqual(await places(), first, `${name} at ${width} px`);
    }
    assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth), `${width} px`);
  }
});

pageTest("a phone shows the + that adds to a panel", async (page) => {
  await page.setViewportSize({ width: 390, height: 800 });
  await page.goto(`/#panel=value&${HOUR_2010}`);
  const add = page.getByTitle("Add to the last panel").first();
  assert.ok(await add.evaluate((one) => one.checkVisibility({ opacityProperty: true })));
  await add.click();
  await page.getByRole("heading", { name: "value, power" }).waitFor();
  await settled(page);
});

pageTest("any button takes along a range that was typed", async (page) => {
  const presses: [() => Promise<unknown>, string][] = [
    [() => page.getByRole("button", { name: "M4" }).click(), "00:30:00Z&to=2010-01-01T01:00"],
    [() => page.getByLabel("Time zone").selectOption("Asia/Tokyo"), "00:30:00Z&to=2010-01-01T01:00"],
    [() => page.getByTitle("Open value", { exact: true }).click(), "00:30:00Z&to=2010-01-01T01:00"],
    [() => page.getByLabel("Earlier").click(), "00:15:00Z&to=2010-01-01T00:45"],
    [() => page.getByLabel("Zoom out").click(), "00:15:00Z&to=2010-01-01T01:15"],
  ];
  for (const [press, range] of presses) {
    await page.goto(`/#panel=power&${HOUR_2010}`);
    await settled(page);
    await page.getByLabel("From").fill("2010-01-01 00:30");
    await press();
    assert.ok(page.url().includes(`from=2010-01-01T${range}`), page.url());
  }
});

pageTest("titles and messages are for people", async (page) => {
  const panels = [
    'power{_measurement="farm",turbine="T1",probe=""}; power{turbine="T99"}',
    "power{",
    'power{turbine=~"(?is).*t3.*"}',
  ];
  await page.goto(`/#${panels.map(panel).join("&")}&${HOUR_2010}`);
  await page.locator(".warning").getByText('No series matches power{turbine="T99"}. Check').waitFor();
  await page.getByText('"power{" cannot be read. Write a name such as power').waitFor();
  await settled(page, 2);
  const titles = ["power · T1 · farm, power · T99", "power", "power · turbine has t3"];
  assert.deepEqual(await page.locator(".panel h2").allInnerTexts(), titles);
  assert.doesNotMatch(await page.locator("main").innerText(), /series\[|parse error/);
  await page.getByLabel("Selectors").nth(1).fill("value");
  await page.keyboard.press("Enter");
  await settled(page, 3);
});

pageTest("signing in can be cancelled and undone", async (page) => {
  const [read, admin] = ["r".repeat(32), "w".repeat(32)];
  const guarded = await startCluster(1, { SHARDLINE_READ_TOKEN: read, SHARDLINE_WRITE_TOKEN: admin });
  try {
    await write(guarded, [`site heat=1 ${second(1)}`], { Authorization: `Bearer ${admin}` });
    await page.goto(`${guarded.url}/#panel=heat&${HOUR_2010}`);
    await page.getByRole("button", { name: "Cancel" }).click();
    await page.locator(".message").getByText("Sign in to see this.").waitFor();
    await page.getByRole("button", { name: "Sign in" }).click();
    await page.getByLabel("Token").fill(read);
    await page.keyboard.press("Enter");
    await settled(page);
    await page.reload();
    await settled(page);
    await page.getByRole("button", { name: "Sign out" }).click();
    await settled(page, 1, "failed");
    await page.locator("#results").getByText("Sign in to see this.").waitFor();
    assert.equal(await page.evaluate(() => sessionStorage.length), 0);
    assert.ok(await page.getByRole("button", { name: "Sign in" }).isVisible());
  } finally {
    await guarded.stop();
  }
});

const focused = (page: Page) =>
  page.evaluate(() => document.activeElement!.ariaLabel ?? (document.activeElement as HTMLElement).title);

pageTest("a live legend keeps its focus and scroll while rows come and move", async (page) => {
  const report = (count: number, value: (id: number) => number) =>
    write(
      cluster,
      repeat(count, (id) => `now,id=L${id} flow=${value(id)} ${Date.now()}000000`),
    );
  await report(30, (id) => id);
  await page.goto("/#panel=flow&sort=-last&from=now-5m&live=1");
  await page.getByText("30 raw points").waitFor();
  await page.locator(".legend").getByTitle('"L12"').focus();
  const scroll = () => page.locator(".key").evaluate((key) => key.scrollTop);
  const scrolled = await scroll();
  assert.ok(scrolled > 100);
  await report(31, (id) => -id);
  await page.getByText("61 raw points").waitFor();
  assert.equal(await page.locator(".legend span").first().innerText(), "L0");
  assert.match(await focused(page), /"L12"/);
  assert.equal(await scroll(), scrolled);
});

pageTest("the keyboard reaches a panel in a few presses, however long the lists", async (page) => {
  await page.goto(`/#panel=power&panel=value&${HOUR_2010}`);
  await settled(page, 2);
  await page.getByTitle("Open sensor_99").waitFor();
  const press = async (...keys: string[]) => {
    for (const key of keys) await page.keyboard.press(key);
    return focused(page);
  };
  assert.equal(await press("Tab", "Enter"), "Selectors");
  assert.match(await press("Tab", "Tab", "Tab", "Tab", "ArrowDown", "ArrowDown"), /"T0"/);
  assert.equal(await press("Tab"), "Selectors");
  await page.getByRole("searchbox").focus();
  assert.equal(await press("Tab", "End"), "Open value");
  assert.equal(await press("Tab", "Tab", "Tab", "Tab"), "Selectors");
});

pageTest("the last date on the axis is whole", async (page) => {
  await page.goto("/#panel=power&from=2010-01-01&to=2010-01-02");
  await settled(page);
  const inkedAt = (back: number) =>
    page
      .locator(".uplot canvas")
      .first()
      .evaluate((canvas: HTMLCanvasElement, back) => {
        const { data } = canvas.getContext("2d")!.getImageData(canvas.width - back, canvas.height - 16, 2, 16);
        return data.some(Boolean);
      }, back);
  assert.deepEqual([await inkedAt(20), await inkedAt(2)], [true, false]);
});
