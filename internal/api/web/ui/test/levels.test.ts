// A value that holds is drawn as a level, and a formula names the devices that it leaves out.
import assert from "node:assert/strict";
import { after, before } from "node:test";
import type { Browser, Page } from "playwright-core";
import { cost, downloadCSV, inked, pageTests, repeat, second, shows, visit } from "./driver";
import { type Cluster, declare, startBrowser, startCluster, write } from "./rig";

let browser: Browser;
let cluster: Cluster;
const pageTest = pageTests(() => ({ browser, cluster }));

const at = (id: string, hour: number, fields: string) => `m,wtg=${id} ${fields} ${second(Math.round(3600 * hour))}`;

before(async () => {
  [browser, cluster] = await Promise.all([startBrowser(), startCluster(1)]);
  const [forever, sensor] = [{ hold: "forever" }, { hold: "2h" }];
  await declare(cluster, { setpoint: forever, running: forever, curb: { hold: "1d" }, bearing: sensor, air: sensor });
  await write(cluster, [
    ...[at("A", 48, "setpoint=1000,curb=7,plain=1"), at("A", 120, "setpoint=500,curb=3,plain=2")],
    ...[at("bad", 0, "setpoint=5"), at("bad", 10, 'setpoint="Bad"'), at("bad", 20, "setpoint=5")],
    ...repeat(6000, (i) => at("busy", i < 3000 ? i / 300 : 70 + i / 300, `running=${i % 2}`)),
    ...repeat(10, (i) => [
      at("W1", i, "bearing=60,air=10,power=5"),
      at("W2", i, "bearing=61,power=5"),
      at("W3", i, "bearing=62,air=10,power=0"),
    ]).flat(),
  ]);
});

after(() => Promise.all([browser?.close(), cluster?.stop()]));

function open(page: Page, from: number, to: number, keys: Record<string, string>): Promise<void> {
  const range = { from: String(second(3600 * from)), to: String(second(3600 * to)) };
  return visit(page, String(new URLSearchParams({ ...keys, ...range })));
}

/** Where the ink is in a share of the chart's width: nowhere, on one level high or low, or spread. */
function shapeOf(page: Page, from: number, to: number): Promise<string> {
  return page.locator(".traces").evaluate(
    (canvas: HTMLCanvasElement, { from, to }) => {
      const width = Math.floor((to - from) * canvas.width);
      const { data } = canvas.getContext("2d")!.getImageData(from * canvas.width, 0, width, canvas.height);
      const alphas = data.filter((_, i) => i % 4 === 3);
      const [top, bottom] = [alphas.findIndex(Boolean), alphas.findLastIndex(Boolean)].map((i) => i / width);
      if (top! < 0) return "none";
      if (bottom! - top! > 5) return "spread";
      return ["high", "middle", "low"][Math.floor((3 * top!) / canvas.height)]!;
    },
    { from, to },
  );
}

pageTest("a setpoint is a level between its points, and after the last", async (page) => {
  const panel = 'setpoint{wtg="A"}';
  for (const keys of [{}, { method: "m4", gaps: "off" }, { method: "lttb", gaps: "1h" }, { formula: "setpoint" }]) {
    await open(page, 24, 168, { panel, ...(keys as Record<string, string>) });
    const shapes = [await shapeOf(page, 0, 0.15), await shapeOf(page, 0.2, 0.65), await shapeOf(page, 0.7, 1)];
    assert.deepEqual(shapes, ["none", "high", "low"], JSON.stringify(keys));
  }
  assert.equal((await downloadCSV(page)).length, 3);
});

pageTest("a range with no point has the value that held", async (page) => {
  for (const [from, value] of [
    [96, 1000],
    [144, 500],
  ] as const) {
    // The other series is lower than the first value, and higher than the second.
    await write(cluster, [at("ruler", 0, "setpoint=750")]);
    await open(page, from, from + 12, { panel: 'setpoint{wtg="A"}' });
    assert.equal(await shapeOf(page, 0, 1), "middle");
    assert.equal(await page.locator(".message").innerText(), "");
    await open(page, from, from + 12, { panel: 'setpoint{wtg=~"A|ruler"}' });
    const box = (await page.locator(".legend tr").first().boundingBox())!;
    await page.mouse.move(box.x + 5, box.y + 5);
    await page.locator(".plot.lit").waitFor();
    const isHigh = await page.locator(".traces + canvas").evaluate((canvas: HTMLCanvasElement) => {
      const { data } = canvas.getContext("2d")!.getImageData(0, 0, canvas.width, canvas.height / 2);
      return data.some(Boolean);
    });
    assert.equal(isHigh, value > 750);
  }
});

pageTest("a level ends with its hold, or at a text", async (page) => {
  await open(page, 48, 168, { panel: 'curb{wtg="A"}' });
  const shapes = [0.02, 0.22, 0.62, 0.82].map((from) => shapeOf(page, from, from + 0.16));
  assert.deepEqual(await Promise.all(shapes), ["high", "none", "low", "none"]);
  await open(page, 0, 30, { panel: 'setpoint{wtg="bad"}', gaps: "off" });
  const drawn = [0.02, 0.35, 0.68].map((from) => inked(page, from, from + 0.3));
  assert.deepEqual(await Promise.all(drawn), [true, false, true]);
});

pageTest("a flag with more changes than picks is level where it rests", async (page) => {
  for (const method of ["lttb-time", "m4", "lttb"]) {
    await open(page, 0, 100, { panel: 'running{wtg="busy"}', method });
    assert.match(await cost(page), /shown by/);
    const shapes = [await shapeOf(page, 0.11, 0.79), await shapeOf(page, 0.81, 0.89), await shapeOf(page, 0.91, 1)];
    assert.deepEqual(shapes, ["high", "spread", "high"], method);
  }
});

pageTest("a level does not state the future, and a field with no hold has none", async (page) => {
  await visit(page, "panel=setpoint&from=now-1h&to=now%2B1h");
  assert.deepEqual([await inked(page, 0.1, 0.4), await inked(page, 0.6, 1)], [true, false]);
  await open(page, 144, 168, { panel: "plain" });
  await shows(page, ".message", "No points in this range");
});

pageTest("a formula names the devices that lack a field or have never met its condition", async (page) => {
  const keys = { panel: '{wtg=~"W."}', formula: "bearing - air" };
  await open(page, 0, 10, keys);
  await shows(page, ".absent", "leaves out W2, where");
  await open(page, 0, 10, { ...keys, where: "power > 0" });
  await shows(page, ".absent", "leaves out W2, W3, where");
  await write(
    cluster,
    repeat(60, (i) => `means,wtg=S${i} bearing_mean=1 ${second(0)}`),
  );
  await open(page, 0, 10, { ...keys, panel: '{wtg=~"[SW].*"}' });
  await shows(page, ".absent", "leaves out W2, all 60 devices of means, where");
  await open(page, 0, 10, { ...keys, formula: "bearing > 70 OR air < 20 OR bearing > 0" });
  assert.match(await cost(page), /^3 series/);
  assert.equal(await page.locator(".absent").innerText(), "");
});

pageTest("a misspelt field is named though OR gives lines without it", async (page) => {
  await open(page, 0, 10, { panel: '{wtg=~"W."}', formula: "bearing", where: "air > 0 OR powr > 0" });
  await shows(page, ".warning", "has a field powr");
  assert.match(await cost(page), /^2 series/);
});

pageTest("a formula's level starts again with its condition, where it has no point", async (page) => {
  await write(cluster, [at("again", 0, "curb=4,running=1"), at("again", 5, "running=0"), at("again", 10, "running=1")]);
  await open(page, 0, 15, { panel: '{wtg="again"}', formula: "curb", where: "running = 1" });
  const drawn = [0.02, 0.35, 0.68].map((from) => inked(page, from, from + 0.3));
  assert.deepEqual(await Promise.all(drawn), [true, false, true]);
});

/** Each of 90 days has an hour of curtailment, which is under a 2,000th of them. */
const curtailments = (id: string) =>
  repeat(90, (day) => [at(id, 24 * day + 1, 'mode="CUT"'), at(id, 24 * day + 2, 'mode="RUN"')]).flat();
const CURTAILED = { formula: "setpoint", where: "mode = 'CUT'" };

pageTest("a formula's levels are drawn though each is within a pixel and has no point", async (page) => {
  await write(cluster, [at("brief", -24, "setpoint=9"), ...curtailments("brief").slice(0, 90)]);
  const check = async () => {
    await open(page, 0, 24 * 90, { panel: '{wtg="brief"}', ...CURTAILED });
    assert.match(await cost(page), /^1 series · 0 raw/);
    assert.deepEqual([await inked(page, 0.2, 0.22), await inked(page, 0.51, 1)], [true, false]);
    assert.equal(await page.locator(".absent").innerText(), "");
  };
  await check();

  const refuse = (isRefused: (request: { every?: string; min_length?: number }) => boolean) =>
    page.route("**/states", (route) =>
      isRefused(route.request().postDataJSON())
        ? route.fulfill({ status: 422, json: { code: "over_budget" } })
        : route.fallback(),
    );
  await refuse(({ every, min_length }) => !every && !min_length);
  await check();
  // With no way to read them, the page says so, and claims nothing of the device.
  await refuse(({ min_length }) => !min_length);
  await open(page, 0, 24 * 90, { panel: '{wtg="brief"}', ...CURTAILED });
  await cost(page);
  await shows(page, ".warning", "Some levels are drawn only at their points");
  assert.equal(await page.locator(".absent").innerText(), "");
});

pageTest("a device has its levels beside one with so many points that it is a line", async (page) => {
  await write(cluster, [
    ...repeat(300, (i) => at("Cbusy", i, `curb=${i % 2},mode="CUT"`)),
    ...repeat(90, (day) => at("Cquiet", 24 * day, "curb=5")),
    ...curtailments("Cquiet"),
    at("Cnever", 0, 'curb=5,mode="RUN"'),
  ]);
  await open(page, 0, 24 * 90, { panel: '{wtg=~"C.*"}', ...CURTAILED, formula: "curb" });
  assert.match(await cost(page), /^2 series/);
  assert.equal(await shapeOf(page, 0.5, 0.9), "high");
  await shows(page, ".absent", "leaves out Cnever, where");
});

pageTest("a condition with no hold that cuts levels short is asked about, though it drops no point", async (page) => {
  await write(cluster, [at("U1", 0, "setpoint=9,online=1"), at("U2", 0, "setpoint=9,online=0")]);
  const keys = { panel: '{wtg=~"U."}', formula: "setpoint", where: "online = 1" };
  for (const from of [-1, 24]) {
    await open(page, from, 48, keys);
    await shows(page, ".question", "the time between points, as nobody has said how long the values of online hold");
    await shows(page, ".absent", "leaves out U2, where");
    assert.equal(await inked(page, 0.1, 1), false);
  }
  await shows(page, ".message", "Nothing can be drawn without a hold");
  await open(page, 24, 48, { ...keys, hold: "online = forever" });
  assert.equal(await shapeOf(page, 0, 1), "middle");
  assert.ok(await page.locator(".question").isHidden());
});

pageTest("a device whose points are left out for want of a hold is not said to have no value", async (page) => {
  await write(cluster, [at("V1", 0, "left=1"), at("V1", 1, "right=1"), at("V2", 0, "left=1")]);
  await open(page, 0, 2, { panel: '{wtg=~"V."}', formula: "left + right" });
  await shows(page, ".absent", "leaves out V2, where");
});

pageTest("no slope crosses the end of a hold that is within a pixel", async (page) => {
  const points = [0.05, 0.35, 0.65].map((share, i) => at("rare", 6000 * share, `bearing=${i % 2}`));
  await write(cluster, [...points, ...repeat(250, (i) => at("daily", 24 * i, `bearing=${i % 2}`))]);
  for (const keys of [{}, { formula: "bearing" }] as Record<string, string>[]) {
    await open(page, 0, 6000, { panel: 'bearing{wtg="rare"}', ...keys });
    const drawn = [inked(page, 0.04, 0.06), inked(page, 0.07, 0.33), inked(page, 0.37, 0.63)];
    assert.deepEqual(await Promise.all(drawn), [true, false, false]);
    await shows(page, ".holds", "bearing for 2h");
  }
  // These are too many for levels, and keep a steady pace.
  await open(page, 0, 6000, { panel: 'bearing{wtg="daily"}' });
  const crossesMiddle = await page.locator(".traces").evaluate((canvas: HTMLCanvasElement) => {
    const { data } = canvas.getContext("2d")!.getImageData(0, canvas.height / 2, canvas.width, 1);
    return data.some(Boolean);
  });
  assert.deepEqual([await inked(page, 0, 1), crossesMiddle], [true, false]);
});

pageTest("points are counted in the very range of the first count", async (page) => {
  const now = Date.now();
  await write(
    cluster,
    repeat(600, (i) => `m,wtg=live act=1,target=2 ${now - 10 * i}000000`),
  );
  const ranges: string[] = [];
  const boundsOf = (json: string) => String(json.match(/"(start|end)":\d+/g));
  page.on("request", (request) => request.url().endsWith("/aggregate") && ranges.push(boundsOf(request.postData()!)));
  const first = page.waitForResponse("**/aggregate").then((response) => response.text());
  await visit(page, `${new URLSearchParams({ panel: "act", formula: "act - target" })}&from=now-1h`);
  assert.equal(ranges[1], boundsOf(await first));
});

pageTest("a line of nothing but gaps gets no more marks than there are pixels", async (page) => {
  await write(
    cluster,
    repeat(30_000, (i) => at("slow", i / 6, `tenth=${i % 3}`)),
  );
  await page.addInitScript(() => {
    const { arc } = Path2D.prototype;
    Object.assign(window, { marks: 0 });
    Path2D.prototype.arc = function (...given) {
      Reflect.set(window, "marks", Reflect.get(window, "marks") + 1);
      arc.apply(this, given);
    };
  });
  await open(page, 0, 5000, { panel: "tenth", gaps: "1m" });
  const marks: number = await page.evaluate(() => Reflect.get(window, "marks"));
  assert.ok(marks > 1000 && marks < 15_000, String(marks));
});

pageTest("a condition does not make a sampled line read a level for each point", async (page) => {
  const POINTS = 20_000;
  const isStopped = (i: number) => i >= POINTS / 2 && i < 0.75 * POINTS;
  await write(cluster, [
    ...repeat(POINTS, (i) => at("Dbusy", i / 20, `setpoint=${i % 2},mode="${isStopped(i) ? "RUN" : "CUT"}"`)),
    at("Dbusy", POINTS / 20, 'mode="RUN"'),
    ...[at("Dquiet", -24, "setpoint=9"), ...curtailments("Dquiet").slice(100)],
    at("Dnever", 0, 'setpoint=5,mode="RUN"'),
  ]);
  const sizes: number[] = [];
  await page.route("**/states", async (route) => {
    const response = await route.fetch();
    sizes.push((await response.body()).length);
    await route.fulfill({ response });
  });
  await open(page, 0, 24 * 90, { panel: '{wtg=~"D.*"}', ...CURTAILED });
  assert.match(await cost(page), /^2 series/);
  await shows(page, ".absent", "leaves out Dnever, where");
  assert.ok(sizes.length > 0 && Math.max(...sizes) < POINTS, String(sizes));
  const drawn = [0.1, 0.27, 0.39, 0.49].map((from) => inked(page, from, from + 0.04));
  assert.deepEqual(await Promise.all(drawn), [true, false, true, false]);
  // The other device keeps its levels, which are within a pixel and have no point.
  assert.equal(await shapeOf(page, 0.6, 0.9), "high");
  assert.doesNotMatch(await page.locator(".panel").innerText(), /Some levels/);
});
