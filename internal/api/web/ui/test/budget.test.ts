// A full panel over a long history.
import assert from "node:assert/strict";
import { after, before } from "node:test";
import type { Browser } from "playwright-core";
import { formatUTC } from "../src/time";
import { cost, downloadCSV, pageTests, repeat, second } from "./driver";
import { type Cluster, startBrowser, startCluster, write } from "./rig";

/** As many slices as seven years have by default, and enough points to fill every column. */
const [SERIES, SLICES, PER_SLICE] = [200, 400, 15];

let browser: Browser;
let cluster: Cluster;
const pageTest = pageTests(() => ({ browser, cluster }));

before(async () => {
  [browser, cluster] = await Promise.all([startBrowser(), startCluster(1, {}, ["--slice", "1h"])]);
  const row = (i: number) => repeat(SERIES, (id) => `s${id}=${i === 3001 ? 1000 + id : (i * i) % 7}`).join(",");
  for (let first = 0; first < SLICES * PER_SLICE; first += 500) {
    await write(
      cluster,
      repeat(500, (i) => `plant ${row(first + i)} ${second(((first + i) * 3600) / PER_SLICE)}`),
    );
  }
  assert.equal((await fetch(`${cluster.url}/api/v1/admin/seal`, { method: "POST" })).status, 204);
});

after(() => Promise.all([browser?.close(), cluster?.stop()]));

for (const settings of ["method=m4", "method=m4&gaps=10m", "method=lttb-time"]) {
  pageTest(`200 series fit over 400 slices, with ${settings}`, async (page) => {
    page.setDefaultTimeout(100_000);
    const range = `from=${formatUTC(second(1))}&to=${formatUTC(second(3600 * SLICES))}`;
    await page.goto(`/#panel={_measurement="plant"}&${range}&${settings}`);
    await page.locator(".cost:not(:empty), .message p, .warning:not(:empty)").first().waitFor();
    assert.equal(await page.locator(".message").textContent(), "");
    assert.match(await cost(page), /^200 series · 1,199,800 raw points · .* in wider steps/);
    assert.equal((await downloadCSV(page)).filter((row) => /,1\d\d\d$/.test(row)).length, SERIES);
  });
}
