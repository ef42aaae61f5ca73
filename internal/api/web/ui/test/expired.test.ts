// A value that has outlasted its point is drawn as before.
import assert from "node:assert/strict";
import { after, before } from "node:test";
import type { Browser } from "playwright-core";
import { cost, inked, pageTests, repeat, shows, visit } from "./driver";
import { type Cluster, declare, startBrowser, startCluster, write } from "./rig";

let browser: Browser;
let cluster: Cluster;
const pageTest = pageTests(() => ({ browser, cluster }));

const DAY_MINUTES = 1440;
const ago = (minutes: number) => BigInt(Date.now() - 60_000 * minutes) * 1_000_000n;
const link = (keys: Record<string, string>) => `${new URLSearchParams({ from: "now-2h", ...keys })}`;

before(async () => {
  [browser, cluster] = await Promise.all([startBrowser(), startCluster(1)]);
  const long = ago(100 * DAY_MINUTES);
  await write(cluster, [
    `m,turbine=T1 mode="RUN",rated=2000 ${long}`,
    `m,mast=M1 height=80 ${long}`,
    ...repeat(10, (i) => `m,turbine=T1 power=${i} ${ago(i + 1)}`),
  ]);
  await declare(cluster, { rated: { hold: "forever" }, height: { hold: "forever" }, power: { hold: "5m" } });
  const body = JSON.stringify({ selector: "", keep_ns: 30 * DAY_MINUTES * 60e9 });
  const response = await fetch(`${cluster.url}/api/v1/admin/retention`, { method: "POST", body });
  assert.ok(response.ok, await response.text());
});

after(() => Promise.all([browser?.close(), cluster?.stop()]));

pageTest("a panel of text keeps its timeline", async (page) => {
  await visit(page, link({ panel: "mode" }));
  await shows(page, ".states li", "RUN");
});

pageTest("a number keeps its level", async (page) => {
  await visit(page, link({ panel: "rated" }));
  assert.deepEqual([await inked(page, 0, 0.1), await inked(page, 0.9, 1)], [true, true]);
  await shows(page, ".legend", "T1");
});

pageTest("a formula's selectors pick each device once", async (page) => {
  await visit(page, link({ panel: "power; rated", formula: "power / rated" }));
  assert.match(await cost(page), /^1 series · 10 raw/);
});

pageTest("a name of With keeps its field's hold", async (page) => {
  await visit(page, link({ panel: "power", formula: "power / h", with: 'h = {mast="M1"}' }));
  assert.match(await cost(page), /· 10 raw/);
});

pageTest("a formula with no points does not take such a field for misspelt", async (page) => {
  await page.goto(`/#${link({ panel: "power", formula: "power / rated", where: "power > 100" })}`);
  await page.locator(".panel[data-state=ready]").waitFor();
  assert.doesNotMatch(await page.locator(".panel").innerText(), /spelling/);
});
