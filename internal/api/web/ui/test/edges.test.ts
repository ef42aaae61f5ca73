// What is shown for a range comes from the points in it, wherever the grid's steps lie.
import assert from "node:assert/strict";
import { after, before } from "node:test";
import type { Browser, Page } from "playwright-core";
import { formatUTC } from "../src/time";
import { downloadCSV, hover, inked, pageTests, repeat, second, settled, visit } from "./driver";
import { type Cluster, startBrowser, startCluster, write } from "./rig";

let browser: Browser;
let cluster: Cluster;
const pageTest = pageTests(() => ({ browser, cluster }));

/** A week whose ends both cut a step of 7 minutes. */
const [START, END] = [7400, 7400 + 7 * 86_400];
const rangeOf = (from: number, to: number) => `from=${formatUTC(second(from))}&to=${formatUTC(second(to))}`;
const WEEK = rangeOf(START, END);

const SPIKES: Record<string, Record<number, number>> = {
  hidden: { [START - 120]: 600, [START - 60]: 9, [START + 60]: 500, [END - 60]: -300, [END + 60]: -400 },
  outside: { [START - 60]: 500, [END + 60]: 500 },
  next: { [START - 10]: 500, [END]: 500 },
};
const valueAt = (name: string, s: number) => SPIKES[name]![s] ?? 10 + (s % 70) / 100;
const times = repeat(END / 10 + 720, (i) => 10 * i);

before(async () => {
  cluster = await startCluster(1);
  browser = await startBrowser();
  for (const name of Object.keys(SPIKES)) {
    await write(
      cluster,
      times.map((s) => `edge ${name}=${valueAt(name, s)} ${second(s)}`),
    );
  }
});

after(() => Promise.all([browser?.close(), cluster?.stop()]));

/** The points of the CSV, with their times in seconds. */
async function shown(page: Page): Promise<[number, number][]> {
  const rows = (await downloadCSV(page)).slice(1).map((row) => row.split(",").slice(-2));
  return rows.map(([time, value]) => [(Date.parse(time!) - Date.parse("2010-01-01")) / 1000, Number(value)]);
}

for (const method of ["m4", "lttb-time"]) {
  pageTest(`${method} shows a spike just inside an edge, beside a larger one outside`, async (page) => {
    await visit(page, `panel=hidden&${WEEK}&method=${method}`);
    const spikes = (await shown(page)).filter(([, v]) => Math.abs(v) > 11);
    assert.deepEqual(spikes.flat(), [START + 60, 500, END - 60, -300]);
    await hover(page, 0.003, 0.05);
    assert.equal(await page.locator(".tip b").innerText(), "500");
    await hover(page, 0.997, 0.95);
    assert.equal(await page.locator(".tip b").innerText(), "-300");
  });

  pageTest(`${method} keeps the first and last point of any range, and no other's`, async (page) => {
    for (const [from, to] of [
      [START, END],
      [START + 61, END - 59],
      [8400, 8400 + 420 * 1400],
      [START - 119, 90_001],
    ]) {
      await visit(page, `panel=hidden&${rangeOf(from!, to!)}&method=${method}`);
      const [points, raw] = [await shown(page), times.filter((s) => s >= from! && s < to!)];
      assert.deepEqual([points[0]![0], points.at(-1)![0]], [raw[0], raw.at(-1)]);
      assert.ok(points.every(([s, v], i) => v === valueAt("hidden", s) && (i === 0 || s > points[i - 1]![0])));
    }
  });
}

for (const method of ["m4", "lttb-time", "lttb"]) {
  pageTest(`${method} draws no spike from outside the range, and fits the axis to the range`, async (page) => {
    for (const name of ["outside", "next"]) {
      await visit(page, `panel=${name}&${rangeOf(START - 5, END - 5)}&method=${method}`);
      const top = await page.locator(".traces").evaluate((canvas: HTMLCanvasElement) => {
        const { data } = canvas.getContext("2d")!.getImageData(0, 0, canvas.width, canvas.height);
        return data.findIndex(Boolean) / data.length;
      });
      assert.ok(top > 0.02, `${name} reaches the top`);
      assert.ok(await inked(page, 0.4, 0.6));
      await hover(page, 0.5, 0.05);
      const tip = (await page.locator(".tip").boundingBox())!;
      const area = (await page.locator(".u-over").boundingBox())!;
      assert.ok(tip.y < area.y + area.height / 4, `${name} does not fill the axis`);
    }
  });
}

pageTest("a panel whose edges cannot be read has no chart, until they can", async (page) => {
  const json = { code: "overloaded", message: "busy" };
  await page.route("**/chart", (route) =>
    route.request().postDataJSON().points === 1 ? route.fulfill({ status: 503, json }) : route.continue(),
  );
  await page.goto(`/#panel=hidden&${WEEK}&method=m4`);
  await page.locator(".message").getByText("The cluster is busy.").waitFor();
  await page.unrouteAll();
  await settled(page);
});
