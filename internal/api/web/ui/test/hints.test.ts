// What the page cannot do as it was asked, it says, and what is only a slip it mends.
import assert from "node:assert/strict";
import { after, before } from "node:test";
import type { Browser } from "playwright-core";
import { HOUR_2010, inked, pageTests, repeat, second, shows, visit } from "./driver";
import { type Cluster, startBrowser, startCluster, write } from "./rig";

let browser: Browser;
let cluster: Cluster;
const pageTest = pageTests(() => ({ browser, cluster }));
const link = (keys: Record<string, string>) => `${new URLSearchParams(keys)}&${HOUR_2010}`;

before(async () => {
  [browser, cluster] = await Promise.all([startBrowser(), startCluster(1)]);
  const site = (name: string, n: number) => [
    ...repeat(60, (i) => `m,site=${name},turbine=T1 wind=${i % 4},power=${n * i},mode="RUN" ${second(60 * i)}`),
    ...repeat(60, (i) => `m,site=${name},mast=M${n} air=${n + i} ${second(60 * i)}`),
  ];
  const slow = [`m,tank=A level=1 ${second(0)}`, `m,tank=A level=2 ${second(600)}`, `m,tank=A level=3 ${second(3700)}`];
  await write(cluster, [...site("north", 1), ...site("south", 2), ...slow]);
});

after(() => Promise.all([browser?.close(), cluster?.stop()]));

pageTest("the list of boards comes after an outage", async (page) => {
  await visit(page, link({ panel: "power" }));
  const json = { code: "unavailable", message: "no leader" };
  await page.route(/\/boards/, (route) => route.fulfill({ status: 503, json }));
  await page.locator("#library").click();
  await shows(page, ".boards", "did not answer");
  await page.unrouteAll();
  await shows(page, ".boards", "No board is saved yet.");
});

pageTest("a mast stays when its board turns to another site, and a turbine of both follows", async (page) => {
  await visit(page, link({ panel: "wind{site=$site}", "var.site": "north" }));
  for (const [i, text] of ['air{mast="M1"}', 'power{turbine="T1"}'].entries()) {
    await page.getByLabel("Search series").fill(text);
    await page.keyboard.press("Enter");
    await page
      .locator(".panel")
      .nth(i + 1)
      .waitFor();
  }
  const panels = new URLSearchParams(new URL(page.url()).hash.slice(1)).getAll("panel");
  assert.deepEqual(panels.slice(1), ['air{mast="M1"}', 'power{turbine="T1",site=$site}']);
});

pageTest("a variable's value may be typed with a space after it", async (page) => {
  await visit(page, link({ panel: "wind{site=$site}", "var.site": "north" }));
  await page.locator(".picker input").focus();
  await page.keyboard.type("south ");
  await page.keyboard.press("Enter");
  await page.waitForURL(/var\.site=south&/);
});

pageTest("a slow sensor's line stays in sight up to the edge", async (page) => {
  await visit(page, `${link({ panel: "level" })}&gaps=off`);
  assert.ok(await inked(page, 0.8, 0.9));
});

pageTest("a link's options that can do nothing say so", async (page) => {
  await visit(page, link({ panel: "power", against: "wind", band: "power" }));
  await shows(page, ".warning", "No band. This needs time along the bottom.");
  await visit(page, link({ panel: "power", hold: "5m" }));
  await shows(page, ".warning", "Hold does nothing here.");
  await visit(page, link({ panel: "power", hold: "power = 5m" }));
  assert.doesNotMatch(await page.locator(".panel").innerText(), /does nothing/);
});

pageTest("text in double quotes gets word of single ones", async (page) => {
  await page.goto(`/#${link({ panel: "power", formula: "power", where: 'mode = "RUN"' })}`);
  await shows(page, ".message", "Text goes in single quotes: 'RUN'.");
});
