// The page guesses no hold. It takes the stored one, and asks where there is none and it matters.
import assert from "node:assert/strict";
import { after, before } from "node:test";
import type { Browser, Page } from "playwright-core";
import { cost, HOUR_2010, hover, inked, pageTests, repeat, second, shows, visit } from "./driver";
import { type Cluster, declare, startBrowser, startCluster, write } from "./rig";

let browser: Browser;
let cluster: Cluster;
const pageTest = pageTests(() => ({ browser, cluster }));

const at = (minute: number, fields: string, id = "T1") => `m,turbine=${id} ${fields} ${second(60 * minute)}`;
const steady = (id: string) => repeat(60, (i) => at(i, `power=${100 + i},wind=${i % 4}`, id));
/** A setpoint that is lowered in ten even steps has the very points of a sensor that dies. */
const ramp = (field: string, id = "T1") => repeat(10, (i) => at(i, `${field}=${90 - i}`, id));

before(async () => {
  [browser, cluster] = await Promise.all([startBrowser(), startCluster(1)]);
  await write(cluster, [...steady("T1"), ...steady("T2")]);
});

after(() => Promise.all([browser?.close(), cluster?.stop()]));

const link = (keys: Record<string, string>) =>
  `${new URLSearchParams({ panel: 'power{turbine="T1"}', ...keys })}&${HOUR_2010}`;
const press = (page: Page, name: string) => page.getByRole("button", { name, exact: true }).click();
const storedHold = async (field: string) => {
  const { fields } = await (await fetch(`${cluster.url}/api/v1/fields`)).json();
  return fields.find(({ name }: { name: string }) => name === field)?.hold;
};

pageTest("fields of one line are drawn and joined with no question", async (page) => {
  await visit(page, link({ formula: "power - wind" }));
  assert.match(await cost(page), /· 60 raw/);
  assert.ok(await page.locator(".question").isHidden());
  assert.ok(await inked(page, 0.505, 0.51));
});

pageTest("a ramped setpoint is asked about once, and then holds", async (page) => {
  await write(cluster, ramp("cap"));
  await visit(page, link({ formula: "power / cap" }));
  await shows(page, ".question", "leaves out 50 of 60 points, as nobody has said how long the values of cap hold");
  await press(page, "Say how long");
  await press(page, "Store");
  await shows(page, ".problem", "Choose an answer");
  await page.getByLabel("Until the next value").check();
  await press(page, "Store");
  await shows(page, ".cost", "· 60 raw");
  assert.equal(await storedHold("cap"), "forever");
  await visit(page, link({ formula: "wind", where: "cap < 90" }));
  assert.match(await cost(page), /· 59 raw/);
  assert.ok(await page.locator(".question").isHidden());
});

pageTest("a dead sensor on another clock feeds nothing, and a hold is stored under its field's name", async (page) => {
  await write(
    cluster,
    repeat(10, (i) => `m,mast=M1 air_temp=5 ${second(60 * i + 30)}`),
  );
  await visit(page, link({ formula: "power - air", with: 'air = {mast="M1"}' }));
  await shows(page, ".question", /69 of 69 points.* power and air hold/);
  assert.equal(await inked(page, 0, 1), false);
  await press(page, "Say how long");
  await page.getByLabel("Hold of power").fill("2m");
  await page.getByLabel("Hold of air").fill("5m");
  await press(page, "Store");
  await shows(page, ".cost", "· 24 raw");
  assert.deepEqual([await inked(page, 0.1, 0.2), await inked(page, 0.26, 1)], [true, false]);
  assert.deepEqual([await storedHold("air_temp"), await storedHold("air")], ["5m", undefined]);
  await declare(cluster, { power: { hold: "" } });
});

pageTest("on any clocks, just the points that need no hold are drawn, and the rest are asked about", async (page) => {
  let seed = 7;
  const chance = (percent: number) => {
    seed = (seed * 48_271) % 2_147_483_647;
    return seed % 100 < percent;
  };
  for (let round = 0; round < 8; round++) {
    const minutes = repeat(20, (i) => i).filter(() => chance(70));
    const clock = (percent: number) => minutes.filter(() => chance(percent));
    const clocks = {
      a: clock(chance(50) ? 100 : 70),
      b: clock(chance(50) ? 100 : 70),
      c: clock(chance(50) ? 100 : 30),
    };
    const fields = Object.entries(clocks);
    await write(
      cluster,
      fields.flatMap(([name, own]) => own.map((minute) => at(minute, `${name}=1`, `R${round}`))),
    );
    const times = [...new Set([...clocks.a, ...clocks.b])].filter((t) => fields.every(([, own]) => own[0]! <= t));
    const sure = times.filter((t) => fields.every(([, own]) => own.includes(t)));
    const lacking = fields.filter(([, own]) => times.some((t) => !own.includes(t))).map(([name]) => name);

    await visit(page, link({ panel: `{turbine="R${round}"}`, formula: "a + b", where: "c = 1" }));
    assert.match(await cost(page), new RegExp(`· ${sure.length} raw`), `round ${round}`);
    const said = (await page.locator(".question span").textContent())!;
    const [, dropped = 0, names = ""] = /out (\d+) of .* values of (.*) hold/.exec(said) ?? [];
    const asked = [Number(dropped), names.match(/\b[abc]\b/g) ?? []];
    assert.deepEqual(asked, [times.length - sure.length, lacking], `round ${round}`);
  }
});

pageTest("a curve and a band ask too", async (page) => {
  await write(cluster, [...repeat(60, (i) => at(i, "pitch=1")), ...ramp("pitch", "T2")]);
  await visit(page, link({ panel: "power", against: "pitch" }));
  await shows(page, ".question", "50 of 120 points,");
  await visit(page, link({ formula: "power - pitch", band: "power" }));
  await shows(page, ".question", "50 of 120 points of the band");
});

pageTest("a reader's answer is kept in the panel", async (page) => {
  const [reader, writer, admin] = ["r", "w", "a"].map((letter) => letter.repeat(32)) as [string, string, string];
  const tokens = { SHARDLINE_READ_TOKEN: reader, SHARDLINE_WRITE_TOKEN: writer, SHARDLINE_ADMIN_TOKEN: admin };
  const guarded = await startCluster(1, tokens);
  try {
    await write(guarded, [...steady("T1"), ...ramp("cap")], { Authorization: `Bearer ${writer}` });
    await page.goto(`${guarded.url}/#${link({ formula: "power / cap", hold: "power = 1h" })}`);
    await page.getByLabel("Token").fill(reader);
    await page.keyboard.press("Enter");
    await press(page, "Say how long");
    await page.getByLabel("Hold of cap").fill("11m");
    await press(page, "Store");
    await shows(page, ".cost", "· 20 raw");
    await shows(page, ".holds", "cap for 11m (set in this panel)");
    assert.equal(new URLSearchParams(page.url()).get("hold"), "power = 1h; cap = 11m");
  } finally {
    await guarded.stop();
  }
});

pageTest("a silent mode is unknown once it has a hold, also where nothing holds at all", async (page) => {
  const key = () => page.locator(".states li").allTextContents();
  await write(cluster, [at(0, 'mode="RUN"'), at(-600, 'mode="RUN"', "T2"), at(0, 'alarm="none"')]);
  await visit(page, link({ states: "mode" }));
  await shows(page, ".holds", "No hold is set for mode");
  await press(page, "Set a hold");
  await page.getByLabel("Hold of mode").fill("10m");
  await press(page, "Store");
  await shows(page, ".holds", "mode for 10m");
  assert.deepEqual(await key(), ["(unknown) 1h 50m", "RUN 10m"]);
  await visit(page, link({ states: "mode; alarm", hold: "mode = none; alarm = 20m" }));
  assert.deepEqual(await key(), ["(unknown) 40m", "none 20m", "RUN 2h"]);
});

pageTest("stored units are shown, unless the panel has its own", async (page) => {
  await declare(cluster, { power: { unit: "kW" }, wind: { unit: "m/s" } });
  await visit(page, link({}));
  await shows(page, "h2", "(kW)");
  await hover(page, 0.5, 0.5);
  await shows(page, ".tip b", /^1\d\d kW$/);
  await visit(page, link({ unit: "MW" }));
  await shows(page, "h2", /T1 \(MW\)$/);
  await visit(page, link({ panel: 'power{turbine="T1"}; wind{turbine="T1"}' }));
  await shows(page, ".legend", /power \(kW\).*wind \(m\/s\)/);
  assert.equal(await page.locator("h2 .unit").count(), 0);
});

pageTest("a formula fails if the holds cannot be read, but not on a node that has none", async (page) => {
  let refusal = { status: 503, json: { code: "overloaded" } };
  await page.route("**/fields", (route) => route.fulfill(refusal));
  await visit(page, `panel=wind&${link({ formula: "power - wind" })}`);
  await shows(page, ".message", "The cluster is busy");
  refusal = { status: 404, json: { code: "not_found" } };
  await page.locator(".panel[data-state=ready]").nth(1).waitFor();
});

pageTest("a curve does not ask about its field's text, which it never draws", async (page) => {
  await write(cluster, [...steady("worded"), at(10.5, 'power="Bad"', "worded")]);
  await visit(page, link({ panel: 'power{turbine="worded"}', against: "wind" }));
  await cost(page);
  assert.ok(await page.locator(".question").isHidden());
});

pageTest("a live formula follows a hold that someone else changes", async (page) => {
  await write(cluster, [...steady("live"), at(0, "limit=5", "live")]);
  await declare(cluster, { limit: { hold: "10m" } });
  await visit(page, link({ panel: 'power{turbine="live"}', formula: 'power - "limit"', live: "1" }));
  await shows(page, ".cost", "· 10 raw");
  await declare(cluster, { limit: { hold: "" } });
  await shows(page, ".question", "leaves out 59 of 60 points");
});
