// A tour of the page in Firefox. Playwright needs a newer one than Debian has, so Puppeteer drives it.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, before, test } from "node:test";
import { type Browser, launch } from "puppeteer-core";
import { HOUR_2010, panel, repeat, second } from "./driver";
import { type Cluster, startCluster, write } from "./rig";

let browser: Browser;
let cluster: Cluster;

before(async () => {
  const executablePath = execFileSync("which", [process.env.FIREFOX ?? "firefox-esr"], { encoding: "utf8" }).trim();
  [browser, cluster] = await Promise.all([launch({ browser: "firefox", executablePath }), startCluster(1)]);
  const reading = (id: number, i: number) =>
    `farm,turbine=T${id} power=${100 * id + (i % 600)},wind=${i % 7} ${second(i)}`;
  await write(cluster, [
    ...[2, 10].flatMap((id) => repeat(3600, (i) => reading(id, i))),
    ...repeat(100, (i) => `slow level=${i % 5} ${second(600 * i)}`),
    `live pulse=1 ${Date.now()}000000`,
  ]);
});

after(() => Promise.all([browser?.close(), cluster?.stop()]));

test("Firefox charts, sorts, zooms, singles out, searches, exports and follows", { timeout: 180_000 }, async () => {
  const page = await browser.newPage();
  const problems: unknown[] = [];
  page.on("pageerror", (error) => problems.push(error));
  await page.setViewport({ width: 1400, height: 800 });
  const texts = (selector: string) => page.$$eval(selector, (all) => all.map((one) => one.textContent));
  const until = (selector: string, text: string) =>
    page.waitForFunction(
      (selector, text) =>
        [...document.querySelectorAll(selector)].some((one) => one.textContent!.includes(text)) &&
        !document.querySelector("[data-state=loading], [aria-busy=true]"),
      {},
      selector,
      text,
    );
  const go = (view: string) =>
    page.evaluate((view) => {
      location.hash = view;
    }, `${view}&tz=UTC`);

  await page.goto(`${cluster.url}/#${panel('power; wind{turbine="T2"}')}&${HOUR_2010}`);
  await until(".legend data", "1299.5");
  assert.deepEqual(await texts(".legend span"), ["power · T2", "power · T10", "wind · T2"]);
  assert.deepEqual(await texts('[data-axis="right axis"]'), ["wind · T2"]);
  await page.click('[title="Sort by mean"]');
  assert.equal((await texts(".legend span"))[0], "power · T10");

  const box = (await (await page.$(".u-over"))!.boundingBox())!;
  await page.mouse.move(box.x + 0.5 * box.width, box.y + 40);
  await page.mouse.down();
  await page.mouse.move(box.x + 0.55 * box.width, box.y + 40, { steps: 3 });
  await page.mouse.up();
  await until(".cost", "all shown");
  const { SCREENSHOTS } = process.env;
  if (SCREENSHOTS) await page.screenshot({ path: `${SCREENSHOTS}/firefox.png` });
  assert.deepEqual(await texts(".legend .aside"), []);
  await page.mouse.move(box.x + 0.3 * box.width, box.y + 60, { steps: 2 });
  await until(".tip", "2010-01-01");
  await page.mouse.down();
  await page.mouse.up();
  assert.equal((await texts(".legend .aside")).length, 2);

  await go("from=2010-01-01T05:01&to=2010-01-01T05:09");
  await page.type("#search", "level\n");
  await until(".cost", "1 series · 0 raw points");
  const edges = await page.$eval("canvas.traces", (canvas) =>
    [0, canvas.width - 1].map((x) => canvas.getContext("2d")!.getImageData(x, 0, 1, canvas.height).data.some(Boolean)),
  );
  assert.deepEqual(edges, [true, true]);

  await go(`panel=power&formula=power / 2&band=power&states=level&panel=power&against=wind&${HOUR_2010}`);
  await until(".states li", "0 20m");
  await until(".band", "Median");
  await until(".cost", "means in bins of 0.5");

  await go("panel=pulse&from=now-5m&live=1");
  await until(".cost", "1 raw points");
  await write(cluster, [`live pulse=777 ${Date.now()}000000`]);
  await until(".legend data", "777");
  const file = page.evaluate(
    () =>
      new Promise<string>((resolve) => {
        URL.createObjectURL = (blob) => {
          resolve((blob as Blob).text());
          return location.href;
        };
        HTMLAnchorElement.prototype.click = () => {};
        document.querySelector<HTMLElement>('[title="Download the points shown"]')!.click();
      }),
  );
  assert.match(await file, /^series,time,value\r\n.*,1\r\n.*,777\r\n$/);
  assert.deepEqual(problems, []);
});

test("Firefox draws a formula neither in a stop nor after a sensor has died", { timeout: 180_000 }, async () => {
  await write(cluster, [
    ...repeat(60, (i) => `pump,id=P1 air=${i}${i < 40 ? ",heat=90" : ""} ${second(60 * i)}`),
    ...[0, 10, 14].map((minute, i) => `pump,id=P1 mode="${i === 1 ? "STOP" : "RUN"}" ${second(60 * minute)}`),
  ]);
  const page = await browser.newPage();
  const view = new URLSearchParams({ panel: "heat; air", formula: "heat - air", hold: "5m", where: "mode = 'RUN'" });
  await page.goto(`${cluster.url}/#${view}&${HOUR_2010}`);
  await page.waitForSelector(".panel[data-state=ready] .plot[aria-busy=false]");
  const drawn = await page.$eval("canvas.traces", (canvas) =>
    [5.5, 12, 30.5, 50].map((minute) =>
      canvas
        .getContext("2d")!
        .getImageData((minute / 60) * canvas.width, 0, 1, canvas.height)
        .data.some(Boolean),
    ),
  );
  assert.deepEqual(drawn, [true, false, true, false]);
});

test("Firefox brings back nothing that was typed or read before a sign-out", { timeout: 180_000 }, async () => {
  const token = "w".repeat(32);
  const guarded = await startCluster(1, { SHARDLINE_WRITE_TOKEN: token });
  try {
    await write(guarded, [`farm,turbine=Only7 power=1 ${second(1)}`], { Authorization: `Bearer ${token}` });
    const page = await browser.newPage();
    await page.goto(`${guarded.url}/#${HOUR_2010}`);
    await page.waitForSelector("#sign-in[open]");
    await page.type("#token", `${token}\n`);
    await page.waitForSelector("#sign-out:not([hidden])");
    await page.type("#search", "Only7\n");
    await page.waitForSelector(".legend tr");
    const loaded = new Promise((resolve) => page.once("load", resolve));
    await page.$eval("#sign-out", (button) => void setTimeout(() => (button as HTMLElement).click()));
    await loaded;
    await page.waitForFunction(() => document.querySelector("#results")?.textContent === "Sign in to see this.");
    const typed = await page.$eval("#search", (box) => (box as HTMLInputElement).value);
    assert.doesNotMatch(`${await page.content()} ${typed} ${await page.evaluate(() => location.hash)}`, /Only7/);
  } finally {
    await guarded.stop();
  }
});
