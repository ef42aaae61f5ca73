// The page on the grid.
import assert from "node:assert/strict";
import { after, before } from "node:test";
import type { Browser } from "playwright-core";
import { formatUTC, HOUR, MILLISECOND, SECOND } from "../src/time";
import { cost, downloadCSV, inked, nextPanelChart, pageTests, repeat, second, settled } from "./driver";
import { type Cluster, startBrowser, startCluster, write } from "./rig";

let browser: Browser;
let cluster: Cluster;
const pageTest = pageTests(() => ({ browser, cluster }));

const began = BigInt(Date.now()) * MILLISECOND;
const noise = (i: number) => Math.round(1000 * Math.sin(i * i));
const ODD_HOUR = "from=2010-01-01T00:10:01Z&to=2010-01-01T01:10:01Z";

before(async () => {
  cluster = await startCluster(3);
  browser = await startBrowser();
  await write(cluster, [
    ...repeat(7200, (i) => `ramp height=${i} ${second(i)}`),
    // Some of these lie ahead, and come into view as time passes.
    ...repeat(90_000, (i) => `shaft shake=${noise(i)} ${began + BigInt(i - 89_000) * SECOND}`),
  ]);
});

after(() => Promise.all([browser?.close(), cluster?.stop()]));

pageTest("charts are on the grid unless Classic is chosen, and show only the range asked for", async (page, charts) => {
  await page.goto(`/#panel=height&${ODD_HOUR}`);
  for (const [name, method, grid] of [
    ["LTTB", "lttb-time", true],
    ["M4", "m4", true],
    ["Classic", "lttb", undefined],
  ] as const) {
    if (name !== "LTTB") await page.getByRole("button", { name, exact: true }).click();
    await settled(page);
    const asked = charts.at(-1)!.postDataJSON();
    assert.deepEqual([asked.method, asked.grid], [method, grid]);
    assert.match(await cost(page), /^1 series · 3,600 raw points/);
    assert.deepEqual(await page.locator(".legend data").allInnerTexts(), ["4200", "601", "4200", "2400.5"]);
    const values = (await downloadCSV(page)).slice(1).map((row) => Number(row.split(",").at(-1)));
    assert.deepEqual([values[0], values.at(-1)], [601, 4200], name);
    assert.ok((await inked(page, 0, 0.002)) && (await inked(page, 0.998, 1)), name);
  }
  await page.getByLabel("Later").click();
  assert.match(page.url(), /from=2010-01-01T00:40:01Z&to=2010-01-01T01:40:01Z&method=lttb$/);
});

for (const method of ["lttb-time", "m4"]) {
  for (const [name, from] of Object.entries({ sliding: "now-1d", typed: formatUTC(began - 20n * HOUR) })) {
    pageTest(`the past of a live ${method} chart holds still, with a ${name} start`, async (page) => {
      await page.goto(`/#panel=shake&from=${from}&live=1&method=${method}`);
      const [first, last] = [formatUTC(began - 19n * HOUR), formatUTC(began - 300n * SECOND)];
      const past = async () => {
        await settled(page);
        return (await downloadCSV(page)).filter((row) => row.split(",")[1]! > first && row.split(",")[1]! < last);
      };
      const held = await past();
      assert.ok(held.length > 1000);
      for (let i = 0; i < 3; i++) {
        const response = await nextPanelChart(page);
        assert.equal(response.headers()["x-shardline-patched"], "1");
        assert.deepEqual(await past(), held);
      }
    });
  }
}

pageTest("a cluster that is not yet upgraded is charted off the grid", async (page) => {
  const json = { code: "bad_request", message: "grid: works once every node has been upgraded" };
  await page.route("**/chart", (route) =>
    route.request().postDataJSON().grid ? route.fulfill({ status: 400, json }) : route.continue(),
  );
  await page.goto(`/#panel=height&${ODD_HOUR}`);
  await settled(page);
  assert.match(await cost(page), /^1 series · 3,600 raw points · 1,49\d shown/);
});
