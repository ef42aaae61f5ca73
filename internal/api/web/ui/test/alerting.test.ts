// The list of alerts says only what it knows, leads to each alert, and keeps nothing for the next user.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import type { Browser, Page } from "playwright-core";
import { deviceNames } from "../src/series";
import { parseDuration, SECOND } from "../src/time";
import { pageTests, repeat, settled, shows } from "./driver";
import { type Cluster, startBrowser, startCluster, write } from "./rig";

const admin = "w".repeat(32);
const headers = { Authorization: `Bearer ${admin}` };
const tokens: Record<string, string> = { admin };
let browser: Browser;
let cluster: Cluster;
let three: Cluster;
const pageTest = pageTests(() => ({ browser, cluster }));

const ago = (minutes: number) => BigInt(Date.now() - minutes * 60_000) * 1_000_000n;

async function call(method: string, path: string, body?: object, as = "admin", at = cluster) {
  const headers = { Authorization: `Bearer ${tokens[as]}` };
  const response = await fetch(`${at.url}/api/v1/${path}`, { method, headers, body: JSON.stringify(body) });
  const text = await response.text();
  assert.ok(response.ok, text);
  return JSON.parse(text || "{}");
}

const hot = (name: string, site: string) => ({
  file: `rules: [{name: ${name}, alert: {devices: '{site="${site}"}', when: "heat > 80"}}]`,
});

async function signIn(page: Page, name: string): Promise<void> {
  await page.getByLabel("Token", { exact: true }).fill(tokens[name]!);
  await page.keyboard.press("Enter");
  await page.getByRole("button", { name: "Sign out" }).waitFor();
}

async function openAlerts(page: Page, name: string, url = `${cluster.url}/#from=now-1h`): Promise<void> {
  page.setDefaultTimeout(60_000);
  await page.goto("about:blank");
  await page.goto(url);
  await signIn(page, name);
  await page.getByRole("button", { name: "Alerts" }).click();
}

const listed = (page: Page) => page.locator("#open-alerts").innerText();

before(async () => {
  const env = { SHARDLINE_WRITE_TOKEN: admin };
  cluster = await startCluster(1, env);
  three = await startCluster(3, env);
  browser = await startBrowser();
  for (const site of ["calm", "many", "one", "gears", "named", "west"]) {
    tokens[site] = (await call("POST", "admin/tokens", { name: site, read: [`{site="${site}"}`] })).token;
  }
  tokens.owner = (await call("POST", "admin/tokens", { name: "owner", read: ["{}"] })).token;
  await write(
    cluster,
    [
      ...["calm", "west"].map((site) => `m,site=${site},wtg=${site}1 heat=20 ${ago(9)}`),
      ...repeat(201, (i) => `m,site=many,wtg=M${i} heat=90 ${ago(i === 0 ? 20 : 10)}`),
      `m,site=one,wtg=Only7 heat=90 ${ago(10)}`,
      `gear,site=gears,wtg=W2 heat=90 ${ago(10)}`,
      `gear,site=gears,wtg=W2,unit=b heat=90 ${ago(20)}`,
      `m,site=named,wtg=N1 heat=90,oil=5 ${ago(10)}`,
      `m,site=named,wtg=N1 oil=6 ${ago(5)}`,
    ],
    headers,
  );
  await call("POST", "admin/fields", { fields: [{ name: "oil", hold: "30s" }] });
  for (const site of ["many", "one", "gears"]) await call("PUT", "rules", hot(`hot_${site}`, site));
  await call("PUT", "rules", hot("oil", "named"));
  await call("PUT", "rules", hot("warm", "one"));
  await call("PUT", "rules", hot("hot_west", "west"), "owner");
});

after(() => Promise.all([browser?.close(), cluster?.stop(), three?.stop()]));

test("a device is named by its own labels, and never like another", () => {
  const names = (...all: Record<string, string>[]) =>
    deviceNames(all.map((labels) => ({ name: "", labels: new Map(Object.entries(labels)) })));
  const w2 = { _measurement: "gear", wtg: "W2" };
  assert.deepEqual(names(w2, w2, { ...w2, unit: "b" }), ["W2", "W2", "W2 · b"]);
  assert.deepEqual(names(w2, { ...w2, _measurement: "scada" }), ["gear · W2", "scada · W2"]);
  assert.deepEqual(names({ _measurement: "m" }, { a: "x" }, { b: "x" }, {}), ["m", '{a="x"}', '{b="x"}', "{}"]);
});

pageTest("alerts are unknown in an outage, and their ages stand still", async (page) => {
  const second = await browser.newPage();
  const others = three.pids.filter((_, i) => three.urls[i] !== three.url);
  try {
    tokens.quiet = (await call("POST", "admin/tokens", { name: "quiet", read: ['{wtg="B"}'] }, "admin", three)).token;
    const began = ago(0);
    await write(three, [`m,site=a,wtg=A heat=90 ${began}`, "m,site=a,wtg=B heat=20"], headers);
    await call("PUT", "rules", hot("hot", "a"), "admin", three);
    await openAlerts(second, "quiet", `${three.url}/#from=now-1h`);
    await openAlerts(page, "admin", `${three.url}/#from=now-1h`);
    await shows(page, "#open-alerts .open", "hot a · A");
    await shows(second, "#open-alerts", "No alert is open.");
    for (const pid of others) process.kill(pid, "SIGSTOP");
    const paused = ago(0);
    await shows(second, "#open-alerts", "unknown");
    assert.doesNotMatch(await listed(second), /No alert/);
    await shows(page, "#open-alerts", /Alerts are unknown since \d{4}-/);
    for (let i = 0; i < 2; i++) await page.waitForResponse("**/alerts");
    const age = parseDuration(await page.locator("#open-alerts .count").innerText());
    assert.ok(age <= paused - began + SECOND, `${age} ns`);
  } finally {
    for (const pid of others) process.kill(pid, "SIGCONT");
    await second.close();
  }
});

pageTest("a list that has not been refreshed no longer says that none is open", async (page) => {
  await page.clock.install();
  await openAlerts(page, "calm");
  await shows(page, "#open-alerts", "No alert is open.");
  await page.route("**/alerts", () => {});
  await page.locator("#show-series").click();
  await page.clock.fastForward(60_000);
  await page.getByRole("button", { name: "Alerts" }).click();
  assert.match(await listed(page), /unknown/);
  assert.doesNotMatch(await listed(page), /No alert/);
});

pageTest("a reader learns that a rule for its devices has stopped, and one of another site does not", async (page) => {
  await openAlerts(page, "west");
  await shows(page, "#open-alerts", "No alert is open.");
  await call("POST", "admin/revoke", { name: "owner" });
  await shows(page, "#open-alerts", "not being evaluated");
  assert.doesNotMatch(await listed(page), /No alert|hot_west|owner/);
  await page.getByRole("button", { name: "Sign out" }).click();
  await page.getByRole("button", { name: "Sign in" }).click();
  await signIn(page, "calm");
  await page.getByRole("button", { name: "Alerts" }).click();
  await shows(page, "#open-alerts", "No alert is open.");
  assert.equal((await call("GET", "alerts", undefined, "west")).unevaluated, true);
});

pageTest("the oldest of many alerts can be reached, also by the keys", async (page) => {
  await openAlerts(page, "many");
  await page.getByRole("button", { name: "1 more", exact: true }).waitFor();
  await page.locator("#open-alerts .open").first().press("End");
  await page.keyboard.press("Enter");
  await page.waitForResponse("**/alerts");
  assert.equal(await page.locator("#open-alerts .open").count(), 201);
  await page.keyboard.press("Enter");
  await shows(page, ".legend", "M0");
});

pageTest("alerts name their device, also if they all have the same", async (page) => {
  await openAlerts(page, "one");
  const rows = page.locator("#open-alerts .open");
  await rows.nth(1).waitFor();
  assert.deepEqual((await rows.allInnerTexts()).sort(), ["hot_one one · Only7", "warm one · Only7"]);
});

pageTest("a click shows just that alert's episodes, and asks for no hold of theirs", async (page) => {
  await openAlerts(page, "gears");
  await page.locator("#open-alerts .open").nth(1).waitFor();
  await page.getByRole("button", { name: "hot_gears gears · W2" }).click();
  await settled(page);
  assert.equal(await page.locator(".lanes canvas").count(), 1);
  assert.ok(await page.getByRole("button", { name: "Set a hold" }).isHidden());
});

pageTest("an alert's panel comes into sight, with its rule's name and in the colour of a fault", async (page) => {
  const board = repeat(12, (i) => `panel=heat&name=P${i}`).join("&");
  await openAlerts(page, "one", `${cluster.url}/#${board}&from=now-1h&cols=1`);
  await page.locator(".panel").last().scrollIntoViewIfNeeded();
  await page.getByRole("button", { name: "warm one · Only7" }).click();
  await settled(page, 13);
  const { y } = (await page.locator(".panel").first().boundingBox())!;
  assert.ok(y >= 0 && y < 400, `it is at ${y}`);
  assert.equal(await page.locator(".lane > span").innerText(), "warm");
  const entry = page.locator(".states button", { hasText: /^alert/ });
  assert.equal(await entry.evaluate((one) => one.style.getPropertyValue("--series")), "#dc2626");
});

pageTest("a token that may not read episodes is told so", async (page) => {
  const read = ['{_measurement="m",site="one"}'];
  tokens.narrow = (await call("POST", "admin/tokens", { name: "narrow", read })).token;
  await openAlerts(page, "narrow");
  await page.getByRole("button", { name: "warm one · Only7" }).click();
  await shows(page, ".warning", /No episodes.*may not read/);
});

pageTest("episodes are not cut by the hold of a field of their name, or of the panel", async (page) => {
  await openAlerts(page, "named");
  await page.getByRole("button", { name: "oil named · N1" }).click();
  await shows(page, ".states li", /^alert\s*1\dm/);
  await page.goto(`${page.url().replace("&states=", "&hold=10s&states=")}&title=Held`);
  await shows(page, "#board-title", "Held");
  await settled(page);
  await shows(page, ".states li", /^alert\s*1\dm/);
});

pageTest("a formula asks for no hold of episodes", async (page) => {
  await openAlerts(page, "one");
  await page.locator("#open-alerts .open").nth(1).waitFor();
  await write(cluster, [`m,site=one,wtg=Only7 heat=91 ${ago(2)}`], headers);
  const keys = { panel: "heat", formula: "heat", where: "h = 1", with: 'h = warm{_measurement="_alerts"}' };
  await page.goto(`/#${new URLSearchParams(keys)}`);
  await shows(page, ".cost", "· 2 raw");
  assert.ok(await page.locator(".question").isHidden());
});

pageTest("nothing that a user read or opened outlasts a sign-out", async (page) => {
  await openAlerts(page, "one", `${cluster.url}/#var.wtg=&from=now-1h`);
  await page.getByRole("button", { name: "warm one · Only7" }).click();
  await settled(page);
  await page.locator(".picker input").focus();
  await page.locator('option[value="Only7"]').waitFor({ state: "attached" });
  await page.locator("#show-series").click();
  await page.getByLabel("Search series").fill("Only7");
  await page.getByRole("button", { name: "Sign out" }).click();
  await page.getByRole("button", { name: "Sign in" }).click();
  await page.route(/\/(alerts|values)/, () => {});
  await signIn(page, "calm");
  await page.getByRole("button", { name: "Alerts" }).click();
  assert.doesNotMatch(`${await page.content()} ${await page.inputValue("#search")}`, /Only7/);
  assert.equal(page.url(), `${cluster.url}/#var.wtg=&from=now-1h`);
});

pageTest("nor does what was read with a token that is refused", async (page) => {
  tokens.brief = (await call("POST", "admin/tokens", { name: "brief", read: ['{site="one"}'] })).token;
  await openAlerts(page, "brief", `${cluster.url}/#var.wtg=&from=now-1h`);
  await shows(page, "#open-alerts", "Only7");
  await page.locator(".picker input").focus();
  await page.locator('option[value="Only7"]').waitFor({ state: "attached" });
  await call("POST", "admin/revoke", { name: "brief" });
  await page.getByText("That token was refused").waitFor();
  await page.route(/\/(alerts|values)/, () => {});
  await signIn(page, "calm");
  await page.waitForFunction(() => !document.body.innerHTML.includes("Only7"), undefined, { timeout: 10_000 });
});
