// Saved boards, their variables, and the tree of the fleet.
import assert from "node:assert/strict";
import { after, before } from "node:test";
import type { Browser, Page } from "playwright-core";
import { HOUR_2010, pageTests, panel, repeat, second, settled, visit } from "./driver";
import { type Cluster, startBrowser, startCluster, write } from "./rig";

const ADMIN = "w".repeat(32);
const ODD = '<img src=x onerror=alert(1)>"}; heat{a="$site$&\\';
const POWER = `panel=power&${HOUR_2010}`;
const tokens: Record<string, string> = {};
let browser: Browser;
let cluster: Cluster;
/** It has no tokens, and labels with unusual names. */
let large: Cluster;
const pageTest = pageTests(() => ({ browser, cluster }));
const largeTest = pageTests(() => ({ browser, cluster: large }));

before(async () => {
  [browser, cluster, large] = await Promise.all([
    startBrowser(),
    startCluster(1, { SHARDLINE_WRITE_TOKEN: ADMIN }),
    startCluster(1),
  ]);
  const headers = { Authorization: `Bearer ${ADMIN}` };
  const odd = `${ODD.replace(/[ =,]/g, "\\$&")}x`;
  const lines = ["north,turbine=T1", "north,turbine=T2", "south,turbine=T3", `south,turbine=${odd}`].flatMap(
    (tags, n) =>
      repeat(
        60,
        (i) => `m,site=${tags} power=${900 + 200 * Math.sin(n + i / 5)},heat=${40 + n + (i % 7)} ${second(60 * i)}`,
      ),
  );
  await write(cluster, [...lines, `m,site=north wind=9 ${second(1)}`], headers);
  for (const [name, scope] of Object.entries({ ann: "{}", bob: "{}", north: '{site="north"}' })) {
    const body = JSON.stringify({ name, read: [scope] });
    tokens[name] = (
      await (await fetch(`${cluster.url}/api/v1/admin/tokens`, { method: "POST", headers, body })).json()
    ).token;
  }
  for (let part = 0; part < 8; part++) {
    await write(
      large,
      repeat(5000, (i) => 5000 * part + i).map(
        (i) => `m,anlage=A${i},gebiet=G${Math.floor(i / 100)} power=${i} ${second(1)}`,
      ),
    );
  }
});

after(() => Promise.all([browser?.close(), cluster?.stop(), large?.stop()]));

const signIn = (page: Page, name: string) =>
  page.addInitScript((token) => location.host && sessionStorage.setItem("shardline-token", token), tokens[name]!);
const sheet = (page: Page) => page.getByRole("dialog").last();
const press = (page: Page, name: string) => page.getByRole("button", { name, exact: true }).last().click();
const state = (page: Page, text: string | RegExp) => page.locator("#board-state", { hasText: text }).waitFor();
const heading = (page: Page, name: string) => page.getByRole("heading", { name, exact: true }).waitFor();
const lines = (page: Page, count: number) =>
  page
    .locator(".cost", { hasText: new RegExp(`^${count} series`) })
    .first()
    .waitFor();

async function trySaving(page: Page, title?: string): Promise<void> {
  await press(page, "Save");
  if (title) await sheet(page).getByLabel("Title").fill(title);
  await page.keyboard.press("Enter");
}

async function save(page: Page, title?: string): Promise<void> {
  await trySaving(page, title);
  await sheet(page).waitFor({ state: "hidden" });
  await state(page, /^Saved$/);
}

/** Saves a new board as ann, and returns its link. */
async function create(page: Page, title: string, view = POWER): Promise<string> {
  await signIn(page, "ann");
  await visit(page, view);
  await save(page, title);
  return linkOf(page);
}

async function linkOf(page: Page): Promise<string> {
  await press(page, "Share");
  const link = await sheet(page).getByLabel("Link").inputValue();
  await page.keyboard.press("Escape");
  return link;
}

async function asUser(name: string, link: string, work: (page: Page) => Promise<void>): Promise<void> {
  const page = await browser.newPage();
  await signIn(page, name);
  await page.goto(link);
  await work(page).finally(() => page.close());
}

const bobChooses = (link: string, method: string) =>
  asUser("bob", link, async (page) => {
    await settled(page);
    await press(page, method);
    await save(page);
  });

pageTest("a board keeps its titles, units and variable, all as text", async (page) => {
  await signIn(page, "ann");
  await visit(page, `${panel('power{turbine="T1"}')}&panel=wind&${HOUR_2010}`, 2);
  await press(page, "Edit");
  await page.getByLabel("Title", { exact: true }).fill(ODD);
  await page.getByLabel("Title of panel 1").fill("<b>Output</b>");
  await page.getByLabel("Unit of panel 1").fill("<i>kW");
  await page.getByRole("checkbox", { name: "turbine" }).check();
  await press(page, "Apply");
  const picker = page.getByRole("combobox", { name: "turbine" });
  assert.equal(await picker.inputValue(), "T1");
  await picker.fill(`${ODD}x`);
  await picker.press("Enter");
  await page.locator(".legend span", { hasText: ODD }).waitFor();
  await save(page);

  await visit(page, `panel=heat&${HOUR_2010}`);
  await press(page, "Boards");
  await page.keyboard.type("ONERROR ann");
  await page.keyboard.press("Enter");
  await heading(page, ODD);
  await heading(page, "<b>Output</b> (<i>kW)");
  await settled(page, 2);
  await state(page, /^Saved$/);
  assert.deepEqual(await page.locator(".legend th span").allTextContents(), [
    `power · south · ${ODD}x`,
    "wind · north",
  ]);
  assert.equal(await page.locator("img").count(), 1);
});

pageTest("a second editor is told who was first, and loses nothing, even after a reload", async (page) => {
  const link = await create(page, "Contested");
  await page.getByTitle("Open heat", { exact: true }).click();
  await state(page, "Unsaved changes");
  await bobChooses(link, "M4");
  await page.reload();
  await state(page, "Changed by bob");
  await trySaving(page);
  await sheet(page).getByText("changed by bob").waitFor();
  await press(page, "Open theirs");
  await page.locator("#m4[aria-pressed=true]").waitFor();
  await page.goBack();
  await heading(page, "heat");

  await trySaving(page);
  await sheet(page).getByText("changed by bob").waitFor();
  await bobChooses(link, "Classic");
  await Promise.all([page.waitForResponse((response) => response.status() === 409), press(page, "Replace theirs")]);
  await sheet(page).getByText("changed by bob").waitFor();
  await press(page, "Replace theirs");
  await state(page, /^Saved$/);
  await asUser("bob", link, (other) => heading(other, "heat"));

  await bobChooses(link, "M4");
  await trySaving(page, "Mine");
  await press(page, "Save as a copy");
  await state(page, /^Saved$/);
  await asUser("bob", link, (other) => heading(other, "Contested"));
});

pageTest("a shared link sets the saved board's variables, and no others", async (page) => {
  const plain = await create(page, "Shared", `${panel("power{turbine=$turbine}")}&var.turbine=T1&${HOUR_2010}`);
  await page.getByRole("combobox", { name: "turbine" }).fill("T2");
  await page.keyboard.press("Enter");
  await heading(page, "power · T2");
  const link = await linkOf(page);
  assert.equal(link, `${plain}&var.turbine=T2`);
  await asUser("bob", `${link}&var.site=south`, async (other) => {
    await heading(other, "power · T2");
    assert.equal(await other.locator(".picker").count(), 1);
  });
});

pageTest("a save whose answer was lost can be repeated", async (page) => {
  await create(page, "Lost");
  await page.route("**/boards/*", async (route) => {
    if (route.request().method() !== "PUT") return route.continue();
    const response = await route.fetch();
    await (response.ok() ? route.abort() : route.fulfill({ response }));
  });
  await trySaving(page, "Lost and found");
  await sheet(page).getByText("did not answer").waitFor();
  await press(page, "Save");
  await heading(page, "Lost and found");
  await state(page, /^Saved$/);
});

pageTest("the edits of a board that was deleted can be kept as a copy", async (page) => {
  const link = await create(page, "Doomed");
  await asUser("bob", link, async (other) => {
    for (const name of ["Boards", "Delete Doomed", "Delete"]) await press(other, name);
    await state(other, "deleted");
  });
  await trySaving(page, "Rescued");
  await sheet(page).getByText("was deleted").waitFor();
  await press(page, "Save as a copy");
  await state(page, /^Saved$/);
  await press(page, "Boards");
  await page.getByRole("link", { name: "Rescued" }).waitFor();
  assert.equal(await page.getByRole("link", { name: "Doomed" }).count(), 0);
});

pageTest("a scoped reader sees a wider board only if it is public, and then only their own series", async (page) => {
  const link = await create(page, "Whole fleet", `${POWER}&var.turbine=`);
  await asUser("north", link, (other) => other.getByText("not shared with you").waitFor());
  await press(page, "M4");
  await press(page, "Share");
  const before = page.url();
  await page.getByLabel("Public").check();
  await page.waitForURL((url) => url.href !== before);
  await asUser("north", link, async (other) => {
    await state(other, "Read-only");
    await lines(other, 2);
    assert.doesNotMatch(other.url(), /m4/);
    await other.getByRole("combobox", { name: "turbine" }).focus();
    await other.locator("datalist option[value=T2]").waitFor({ state: "attached" });
    await press(other, "Fleet");
    await other.getByTitle("Show T2").waitFor();
    assert.doesNotMatch(await other.content(), /south|T3/);
    await save(other, "North's own");
    assert.notEqual(await linkOf(other), link);
  });
  await page.keyboard.press("Escape");
  await save(page);
  await press(page, "Share");
  assert.ok(await page.getByLabel("Public").isChecked());
});

pageTest("the tree turns the panels to a site or a turbine, by keyboard and on a phone", async (page) => {
  await page.setViewportSize({ width: 360, height: 740 });
  await signIn(page, "ann");
  await visit(page, POWER);
  await press(page, "Fleet");
  await page.getByTitle("Show T2").waitFor();
  await page.getByRole("searchbox").focus();
  for (const key of ["Tab", "ArrowDown", "ArrowDown", "Enter"]) await page.keyboard.press(key);
  await heading(page, "power · north · T2");
  await lines(page, 1);
  await press(page, "T3");
  await heading(page, "power · south · T3");
  await page.getByRole("combobox", { name: "site" }).fill("north");
  await page.keyboard.press("Enter");
  await heading(page, "power · north · T1");
  await press(page, "Any turbine");
  await lines(page, 2);
  await press(page, "Any site");
  await lines(page, 4);
  assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth));
});

largeTest(
  "a tree of 40,000 devices draws few rows, whatever its labels are, and boards need no token",
  async (page) => {
    await page.goto(`/#${HOUR_2010}`);
    await press(page, "Fleet");
    await press(page, "200 more");
    await press(page, "Unfold G399");
    await press(page, "A39999");
    await heading(page, "power · G399 · A39999");
    assert.equal(await page.locator("#tree .row").count(), 500);
    await page.getByLabel("Group by").selectOption("");
    await page.getByText("9,800+ more").waitFor();
    await page.getByRole("searchbox").fill("a9999");
    await press(page, "A9999");
    await heading(page, "power · G99 · A9999");
    await lines(page, 1);
    await save(page, "Open to all");
  },
);
