// The list of open alerts.
import assert from "node:assert/strict";
import { after, before } from "node:test";
import type { Browser } from "playwright-core";
import { inked, pageTests, repeat, settled, shows } from "./driver";
import { type Cluster, startBrowser, startCluster, write } from "./rig";

let browser: Browser;
let cluster: Cluster;
const pageTest = pageTests(() => ({ browser, cluster }));

before(async () => {
  [cluster, browser] = await Promise.all([startCluster(1), startBrowser()]);
});

after(() => Promise.all([browser?.close(), cluster?.stop()]));

pageTest("open alerts are listed, and a click opens the chart", async (page) => {
  const ago = (minutes: number) => BigInt(Date.now() - minutes * 60_000) * 1_000_000n;
  const turbine = (name: string, heat: number) =>
    repeat(60, (i) => `scada,turbine=${name} heat=${i < 20 ? heat : i % 7},mode="RUN" ${ago(i)}`);
  await write(cluster, [...turbine("T1", 90), ...turbine("T2", 20), ...turbine("T3", 95)]);
  await page.goto("/#from=now-1h");
  await page.getByRole("button", { name: "Alerts" }).click();
  await shows(page, "#open-alerts", "No alert is open.");

  const file = `rules: [{name: hot, alert: {devices: '{turbine!=""}', when: "heat > 80 AND mode = 'RUN'", for: 5m}}]`;
  const applied = await fetch(`${cluster.url}/api/v1/rules`, { method: "PUT", body: JSON.stringify({ file }) });
  assert.equal(applied.status, 200, await applied.text());
  const rows = page.locator("#open-alerts .open");
  await rows.nth(1).waitFor();
  assert.deepEqual((await rows.allInnerTexts()).sort(), ["hot T1", "hot T3"]);

  await page.getByRole("button", { name: "hot T3" }).click();
  await settled(page);
  assert.match(await page.evaluate(() => decodeURIComponent(location.hash)), /heat\{.*T3.*hot\{.*_alerts.*mode\{/);
  assert.ok(await inked(page, 0.5, 1));

  await write(cluster, ["scada,turbine=T1 heat=20", "scada,turbine=T3 heat=20"]);
  await shows(page, "#open-alerts", "No alert is open.");
});
