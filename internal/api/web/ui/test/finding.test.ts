// The side bar, links and edit boxes lead to what the user meant, and keep up with the cluster.
import assert from "node:assert/strict";
import { after, before } from "node:test";
import type { Browser, Page } from "playwright-core";
import { cost, downloadCSV, HOUR_2010, pageTests, panel, repeat, second, settled, shows, visit } from "./driver";
import { type Cluster, startBrowser, startCluster, write } from "./rig";

let browser: Browser;
let cluster: Cluster;
const pageTest = pageTests(() => ({ browser, cluster }));

const readings = (site: string, turbine: string, from = 0) =>
  repeat(60, (i) => `m,site=${site},turbine=${turbine} power=${i},wind=${i % 4} ${second(from + 60 * i)}`);

before(async () => {
  [browser, cluster] = await Promise.all([startBrowser(), startCluster(1)]);
  await write(cluster, [
    ...readings("north", "T1"),
    ...readings("south", "T6"),
    ...readings("south", "T7", -2 * 86_400),
    `m,mast=M1 air=10 ${second(0)}`,
    `m Power\\ {avg}=1 ${second(0)}`,
  ]);
});

after(() => Promise.all([browser?.close(), cluster?.stop()]));

const link = (keys: Record<string, string>) => `${new URLSearchParams(keys)}&${HOUR_2010}`;
const names = (page: Page, part: string) => page.locator(`${part} .open`).allInnerTexts();

pageTest("a turbine that stopped before the range is named", async (page) => {
  const options: Record<string, string>[] = [{}, { formula: "power * 2" }, { against: "wind" }];
  for (const keys of options) {
    await visit(page, link({ panel: "power", ...keys }));
    assert.match(await cost(page), /^2 series/);
    assert.match(await page.locator(".panel").innerText(), /for south · T7 \(last point 2009-12-30 00:59:00\)\./);
  }
  // This has it read in parts.
  await page.route("**/chart", (route) => {
    const { series, points } = route.request().postDataJSON();
    const whole = points > 1 && series[0] === "power";
    return whole ? route.fulfill({ status: 422, json: { code: "over_budget", message: "" } }) : route.continue();
  });
  await visit(page, link({ panel: "power" }));
  await shows(page, ".absent", "T7");
});

pageTest("a panel names the series of With, whatever its title", async (page) => {
  await visit(page, link({ panel: "power", name: "Rise", formula: "power - a", with: 'a = air{mast="M1"}' }));
  assert.match(await page.locator(".panel").innerText(), /a = air{mast="M1"}/);
});

pageTest("a legend opens a formula's line and a curve as they are", async (page) => {
  const options: Record<string, string>[] = [{ formula: "power * 2" }, { against: "wind" }];
  for (const keys of options) {
    await visit(page, link({ panel: 'power{turbine="T1"}', ...keys }));
    const shown = await downloadCSV(page);
    await page.locator(".legend button").click();
    await page.locator(".panel").nth(1).waitFor();
    await page.getByTitle("Close the panel").first().click();
    await settled(page);
    assert.deepEqual(await downloadCSV(page), shown);
  }
});

pageTest("a link to a board's turbine at another site takes that site", async (page) => {
  const view = { link: `#${panel("power{site=$site,turbine=$turbine}")}&var.site=north&var.turbine=T1&${HOUR_2010}` };
  const body = JSON.stringify({ title: "Power", version: 0, view });
  assert.ok((await fetch(`${cluster.url}/api/v1/boards/power`, { method: "PUT", body })).ok);
  await visit(page, "board=power&var.turbine=T6");
  assert.match(await cost(page), /^1 series · 60 raw/);
  assert.match(page.url(), /var.site=south&var.turbine=T6/);
});

pageTest("the tree, an unfolded list and the banner of All recover from an outage", async (page) => {
  await visit(page, "panel=power&from=2000&to=2001");
  await page.getByTitle("Open power", { exact: true }).waitFor();
  await cost(page);
  await page.route("**/api/**", (route) => route.abort());
  await page.getByTitle("List the series of power", { exact: true }).click();
  await shows(page, ".unfolded", "did not answer");
  await page.getByRole("button", { name: "Fleet" }).click();
  await page.getByRole("button", { name: "All", exact: true }).click();
  for (const part of ["#tree", "#notice"]) await shows(page, part, "did not answer");
  await page.unrouteAll();
  await page.waitForFunction(() => !document.body.textContent!.includes("did not answer"));
  await shows(page, "#tree", "T6");
  assert.match(page.url(), /from=2009-12-30/);
});

pageTest("the list finds series that are written later, and stays unfolded", async (page) => {
  await page.clock.install();
  await visit(page, link({ panel: "wind" }));
  await page.getByTitle("List the series of air").click();
  await shows(page, ".unfolded", "M1");
  await write(cluster, [`m,mast=M2 air=1,humidity=1 ${second(0)}`]);
  await page.clock.fastForward(30_000);
  await shows(page, "#results", "humidity");
  await shows(page, ".unfolded", "M2");
  assert.equal(await page.locator("button:focus").getAttribute("title"), "List the series of air");
});

pageTest("a name with braces is searched for, and Escape cancels an edit", async (page) => {
  await visit(page, link({ panel: "wind" }));
  await page.getByRole("searchbox").fill("Power {avg}");
  await page.keyboard.press("Enter");
  await settled(page, 2);
  const url = page.url();
  for (const box of [page.getByLabel("Selectors").first(), page.getByLabel("From")]) {
    const original = await box.inputValue();
    await box.pressSequentially("x");
    await box.press("Escape");
    assert.equal(await box.inputValue(), original);
  }
  assert.equal(page.url(), url);
});

pageTest("a token that replaces a revoked one gets a tree of its own", async (page) => {
  const [admin, writer] = ["a".repeat(32), "w".repeat(32)];
  const guarded = await startCluster(1, { SHARDLINE_ADMIN_TOKEN: admin, SHARDLINE_WRITE_TOKEN: writer });
  const headers = { Authorization: `Bearer ${admin}` };
  const ask = (path: string, body: object) =>
    fetch(`${guarded.url}/api/v1/admin/${path}`, { method: "POST", headers, body: JSON.stringify(body) });
  const signInFor = async (site: string) => {
    const { token } = await (await ask("tokens", { name: site, read: [`{site="${site}"}`] })).json();
    await page.getByLabel("Token").fill(token);
    await page.keyboard.press("Enter");
  };
  try {
    await write(guarded, [...readings("north", "T1"), ...readings("south", "T6")], headers);
    await page.goto(`${guarded.url}/#${link({ panel: "power" })}`);
    await signInFor("north");
    await page.getByRole("button", { name: "Fleet" }).click();
    await shows(page, "#tree", "T1");
    assert.ok((await ask("revoke", { name: "north" })).ok);
    await page.getByRole("button", { name: "M4" }).click();
    await signInFor("south");
    await shows(page, "#tree", "T6");
    assert.deepEqual(await names(page, "#tree"), ["south", "T6"]);
  } finally {
    await guarded.stop();
  }
});

pageTest("timelines keep their long names, and the pointer picks each state of a pixel", async (page) => {
  const mode = (id: number, state: string, at: number) =>
    `m,unit=Northern_Wind_Farm_Turbine_${id}_Controller mode="${state}" ${second(at)}`;
  await write(cluster, [
    mode(1, "RUN", 0),
    mode(1, "FAULT", 1799),
    mode(1, "START", 1801),
    mode(1, "RUN", 1802),
    mode(2, "RUN", 0),
  ]);
  await visit(page, link({ panel: "mode" }));
  const lane = (await page.locator(".lane canvas").first().boundingBox())!;
  const read: string[] = [];
  for (const down of [3, 15]) {
    await page.mouse.move(lane.x + lane.width / 2, lane.y + down);
    read.push(/: (\w+) for/.exec(await page.locator(".reading span").innerText())![1]!);
  }
  const cut = await page
    .locator(".lane > span")
    .evaluateAll((all) => all.map((one) => one.scrollWidth > one.clientWidth));
  assert.deepEqual({ read, cut }, { read: ["FAULT", "START"], cut: [false, false] });
});
