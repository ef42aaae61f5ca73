// The page while parts of a cluster are out of reach, and afterwards.
import assert from "node:assert/strict";
import { after, before } from "node:test";
import type { Browser } from "playwright-core";
import { inked, pageTests, panel, repeat, second, settled } from "./driver";
import { type Cluster, startBrowser, startCluster, write } from "./rig";

const HOURS = 24;
const DEVICES = 16;
/** In hours. The day's slices merge into spans of this length a few seconds after they are sealed. */
const LONGEST_SPAN = 16;

let browser: Browser;
let cluster: Cluster;
const pageTest = pageTests(() => ({ browser, cluster }));

before(async () => {
  cluster = await startCluster(6, {}, ["--slice", "1h"]);
  browser = await startBrowser();
  const device = (id: number) => repeat(HOURS * 60, (i) => `site,id=${id} heat=${i % 11} ${second(60 * i)}`);
  await write(cluster, repeat(DEVICES, device).flat());
  assert.equal((await fetch(`${cluster.url}/api/v1/admin/seal`, { method: "POST" })).status, 204);
});

after(() => Promise.all([browser?.close(), cluster?.stop()]));

const signal = (nodes: number[], name: string) => {
  for (const node of nodes) process.kill(cluster.pids[node]!, name);
};

pageTest("the start page recovers by itself", async (page) => {
  await page.route("**/api/**", (route) => route.abort());
  await page.goto("/");
  await page.locator("#notice").getByText("did not answer").waitFor();
  await page.locator("#results").getByText("did not answer").waitFor();
  await page.unrouteAll();
  await settled(page);
  await page.getByTitle("Open heat", { exact: true }).waitFor();
  assert.ok(await page.locator("#notice").isHidden());
});

pageTest("Escape on the token dialog leaves a way back", async (page) => {
  const [read, admin] = ["r".repeat(32), "w".repeat(32)];
  const guarded = await startCluster(1, { SHARDLINE_READ_TOKEN: read, SHARDLINE_WRITE_TOKEN: admin });
  try {
    await write(guarded, [`site heat=1 ${second(1)}`], { Authorization: `Bearer ${admin}` });
    await page.goto(`${guarded.url}/#panel=heat&from=2010-01-01&to=2010-01-02`);
    await page.getByLabel("Token").press("Escape");
    await settled(page, 1, "failed");
    await page.getByRole("button", { name: "Sign in" }).click();
    await page.getByLabel("Token").fill(read);
    await page.keyboard.press("Enter");
    await settled(page);
    await page.getByTitle("Open heat", { exact: true }).waitFor();
  } finally {
    await guarded.stop();
  }
});

/** Pauses three nodes without which some devices can be charted over the day, and others lack only some hours. */
async function pauseSome(): Promise<{ paused: number[]; whole: number; partial: number; missing: number }> {
  type Lost = { start: number; end: number };
  const hoursOf = (ranges: Lost[]) => ranges.reduce((sum, { start, end }) => sum + end - start, 0) / 3600e9;
  const lostOf = async (id: number): Promise<Lost[]> => {
    const series = [{ name: "heat", labels: { _measurement: "site", id: String(id) } }];
    const body = JSON.stringify({ series, start: "2010-01-01", end: "2010-01-02", timeout: "3s" });
    return (await (await fetch(`${cluster.url}/api/v1/chart`, { method: "POST", body })).json()).unreachable ?? [];
  };
  for (let set = 2; set < 64; set += 2) {
    const paused = repeat(6, (node) => node).filter((node) => (set >> node) & 1);
    if (paused.length !== 3) continue;
    signal(paused, "SIGSTOP");
    const lost = await Promise.all(repeat(DEVICES, lostOf));
    const whole = lost.findIndex((ranges) => ranges.length === 0);
    const partial = lost.findIndex((ranges) => ranges.length > 0 && hoursOf(ranges) <= LONGEST_SPAN);
    if (whole >= 0 && partial >= 0) return { paused, whole, partial, missing: lost[partial]!.length };
    signal(paused, "SIGCONT");
  }
  throw new Error("no three nodes hold only some of the data");
}

pageTest("only the panels and ranges that are out of reach fail, and a still view recovers", async (page) => {
  const { paused, whole, partial, missing } = await pauseSome();
  try {
    await page.goto(
      `/#${panel(`heat{id="${whole}"}`)}&${panel(`heat{id="${partial}"}`)}&from=2010-01-01&to=2010-01-02`,
    );
    await page.getByText(/1 of 2 failed. Trying again every 3 s/).waitFor();
    await settled(page);
    assert.ok(await inked(page, 0, 1));
    assert.equal(await page.locator(".panel").nth(1).locator(".missing div").count(), missing);
  } finally {
    signal(paused, "SIGCONT");
  }
  await settled(page, 2);
});
