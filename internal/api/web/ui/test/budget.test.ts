// A full panel over a long history.
import assert from "node:assert/strict";
import { after, before } from "node:test";
import type { Browser, Page } from "playwright-core";
import { cost, downloadCSV, pageTests, repeat, settled } from "./driver";
import { type Cluster, startBrowser, startCluster, write } from "./rig";

/** The slices of 90 days, and enough points to fill every column. */
const [SERIES, SLICES, PER_SLICE] = [200, 2160, 3];
const HOUR = 3_600_000;
/** In milliseconds. The history ends a day ago, so it reaches back beyond the last 90 days. */
const began = (Math.floor(Date.now() / HOUR) - SLICES - 24) * HOUR;

let browser: Browser;
let cluster: Cluster;
const pageTest = pageTests(() => ({ browser, cluster }));

before(async () => {
  cluster = await startCluster(1, {}, ["--slice", "1h"]);
  browser = await startBrowser();
  const row = (i: number) => repeat(SERIES, (id) => `s${id}=${i === 3001 ? 1000 + id : (i * i) % 7}`).join(",");
  for (let first = 0; first < SLICES * PER_SLICE; first += 540) {
    await write(
      cluster,
      repeat(540, (i) => `plant ${row(first + i)} ${began + ((first + i) * HOUR) / PER_SLICE}000000`),
    );
  }
  await write(cluster, [`retired ${repeat(60, (id) => `s${id}=1`).join(",")} ${began - HOUR}000000`]);
  assert.equal((await fetch(`${cluster.url}/api/v1/admin/seal`, { method: "POST" })).status, 204);
});

after(() => Promise.all([browser?.close(), cluster?.stop()]));

async function assertWhole(page: Page, rawPoints: RegExp): Promise<void> {
  const refusal = page.getByText("more than one panel can hold");
  await page.locator("[data-state=ready] .cost:not(:empty)").or(refusal).first().waitFor();
  assert.equal(await refusal.count(), 0);
  assert.match(await cost(page), rawPoints);
  assert.equal((await downloadCSV(page)).filter((row) => /,1\d\d\d$/.test(row)).length, SERIES);
}

for (const settings of ["method=m4", "method=m4&gaps=1h", "method=lttb-time"]) {
  pageTest(`200 series fit over 2,000 slices, on one snapshot, with ${settings}`, async (page, charts) => {
    page.setDefaultTimeout(100_000);
    // Whether one request would do depends on how far the slices have merged, so the first is always refused.
    const refusal = { status: 422, json: { code: "over_budget", message: "" } };
    await page.route("**/chart", (route) => route.fulfill(refusal), { times: 1 });
    await page.goto(`/#panel={_measurement="plant"}&from=now-90d&${settings}`);
    await assertWhole(page, /^200 series · 1,2[78]\d,\d00 raw points/);
    const asked = charts.map((chart) => chart.postDataJSON());
    const parts = asked.slice(asked.findLastIndex(({ snapshot }) => !snapshot) + 1);
    assert.equal(new Set(parts.map(({ snapshot, start, end }) => `${snapshot} ${start} ${end}`)).size, 1);
  });
}

pageTest("series that ended before the range do not count", async (page) => {
  page.setDefaultTimeout(100_000);
  await page.goto(`/#panel={_measurement=~"plant|retired"}&from=now-90d&method=m4`);
  await assertWhole(page, /^200 series · 1,2[78]\d,\d00 raw points/);
});

pageTest("200 series fit over all their history", async (page) => {
  page.setDefaultTimeout(100_000);
  await page.goto(`/#panel={_measurement="plant"}&from=2010-01-01&to=2010-01-02&method=m4`);
  await settled(page);
  await page.getByRole("button", { name: "All", exact: true }).click();
  await page.waitForURL((url) => !url.hash.includes("2010-01-01"));
  await assertWhole(page, /^200 series · 1,296,000 raw points/);
});

pageTest("a live series is drawn beside any number that have ended", async (page) => {
  page.setDefaultTimeout(100_000);
  const now = Date.now();
  for (let first = 0; first < 80_000; first += 10_000) {
    await write(
      cluster,
      repeat(10_000, (i) => `pods,pod=p${first + i} cpu=1 ${now - 48 * HOUR}000000`),
    );
  }
  const refusal = page.getByText("more than one panel can hold");
  await page.goto("/#panel=cpu&from=now-1h");
  await settled(page);
  assert.equal(await refusal.count(), 0);
  await write(
    cluster,
    repeat(300, (i) => `pods,pod=live cpu=${i} ${now - 1000 * i}000000`),
  );
  await page.reload();
  await settled(page);
  assert.equal(await refusal.count(), 0);
  assert.match(await cost(page), /^1 series · 300 raw points/);
});
