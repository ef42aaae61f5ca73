// Panels that have several selectors, a band or a singled-out line, as the turbine or the range changes.
import assert from "node:assert/strict";
import { after, before } from "node:test";
import type { Browser, Page } from "playwright-core";
import { cost, HOUR_2010, pageTests, panel, repeat, second, settled, shows, visit } from "./driver";
import { type Cluster, startBrowser, startCluster, write } from "./rig";

let browser: Browser;
let cluster: Cluster;
const pageTest = pageTests(() => ({ browser, cluster }));

before(async () => {
  [browser, cluster] = await Promise.all([startBrowser(), startCluster(1)]);
  const readings = (tags: string) => repeat(61, (i) => `m,${tags} power=${i},bearing=50,ambient=10 ${second(59 * i)}`);
  await write(cluster, [
    ...["site=north,turbine=T1", "site=north,turbine=T2", "site=south,turbine=T3"].flatMap(readings),
    ...[0, 3000].map((t) => `m,site=north,turbine=T4 power=1 ${second(t)}`),
    `m,site=north,turbine=T1 ambient=10.123456789 ${second(90_000)}`,
  ]);
});

after(() => Promise.all([browser?.close(), cluster?.stop()]));

const BOTH = `${panel("bearing{turbine=$turbine}; ambient{turbine=$turbine}")}&only=${encodeURIComponent('bearing{_measurement="m",site="north",turbine="T1"}')}&var.turbine=T1`;

async function saveBoard(id: string, version: number): Promise<void> {
  const body = JSON.stringify({ title: `Edition ${version}`, view: { link: `#${BOTH}&${HOUR_2010}` }, version });
  assert.ok((await fetch(`${cluster.url}/api/v1/boards/${id}`, { method: "PUT", body })).ok);
}

async function turnTo(page: Page, turbine: string): Promise<void> {
  await page.getByRole("button", { name: "Fleet", exact: true }).click();
  await page.getByTitle(`Show ${turbine}`).click();
  await shows(page, ".panel h2", turbine);
}

pageTest("a link to another turbine drops the line that a board had singled out", async (page) => {
  await saveBoard("single", 0);
  await visit(page, "board=single&var.turbine=T2");
  assert.equal(await page.locator(".message").textContent(), "");
  assert.match(await cost(page), /^2 series · 122 raw/);
  await visit(page, "board=single&var.turbine=T1");
  await shows(page, ".only", "Only bearing");
});

pageTest("the others keep their figures where the singled-out line has no points", async (page) => {
  await visit(page, `${BOTH}&from=2010-01-02&to=2010-01-03`);
  await page.locator(".panel:not(.old-figures)").waitFor();
  assert.equal(await page.locator(".legend data").first().textContent(), "≈10.123");
});

pageTest("a click in Fleet keeps the farm that a turbine is compared with", async (page) => {
  await visit(
    page,
    `${panel('power{turbine="T1"}; power{site="north"}')}&${panel('power{site="north"}')}&${HOUR_2010}`,
    2,
  );
  await turnTo(page, "T2");
  await settled(page, 2);
  assert.deepEqual(await page.locator(".panel h2").allTextContents(), [
    "power · T2 · north, power · north",
    "power · north",
  ]);
  assert.equal(await page.locator(".legend tr").count(), 6);
});

pageTest("a band follows its turbine to another site", async (page) => {
  await visit(
    page,
    `${new URLSearchParams({ panel: 'bearing{turbine="T1"}', band: 'bearing{site="north"}' })}&${HOUR_2010}`,
  );
  await turnTo(page, "T3");
  await settled(page);
  assert.match(await page.locator(".band").innerText(), /of bearing · south$/);
});

pageTest("a band's windows go by its fleet, however few points the line has", async (page) => {
  await visit(page, `${panel('power{turbine="T4"}')}&band=power&${HOUR_2010}`);
  assert.match(await page.locator(".band").innerText(), / 1m means/);
});

pageTest("a formula gives one line for each device, however many selectors pick it", async (page) => {
  const cases = [
    ['bearing{turbine="T1"}; ambient{turbine="T1"}', 1],
    ['bearing{turbine="T1"}; {site="north"}', 2],
    ['{site="north"}; ambient{turbine=~"T2|T3"}', 3],
  ] as const;
  for (const [text, lines] of cases) {
    await visit(page, `${panel(text)}&formula=bearing-ambient&${HOUR_2010}`);
    assert.match(await cost(page), new RegExp(`^${lines} series · ${61 * lines} raw`));
  }
});

pageTest("without tokens, a board's change names nobody", async (page) => {
  await saveBoard("twice", 0);
  await visit(page, "board=twice");
  await saveBoard("twice", Number(new URLSearchParams(page.url()).get("version")));
  await page.reload();
  await shows(page, "#board-state", "Changed");
  await page.getByRole("button", { name: "Boards", exact: true }).click();
  await shows(page, "dialog", "Edition");
  assert.doesNotMatch(await page.content(), /no token/);
});
