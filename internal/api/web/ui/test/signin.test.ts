// Single sign-on, from the page's dialog through a provider and back.
import assert from "node:assert/strict";
import { after, before } from "node:test";
import type { Browser, Page } from "playwright-core";
import { pageTests, settled, shows } from "./driver";
import { Provider } from "./provider";
import { type Cluster, startBrowser, startCluster, write } from "./rig";

const [provider, admin] = [new Provider(), "w".repeat(32)];
const VIEW = "#panel=heat&from=2010-01-01&to=2010-01-02";
let cluster: Cluster;
let browser: Browser;
const pageTest = pageTests(() => ({ browser, cluster }));

before(async () => {
  browser = await startBrowser();
  await provider.start();
  const oidc = { SHARDLINE_OIDC_ISSUER: provider.url, SHARDLINE_OIDC_CLIENT_ID: "shardline" };
  cluster = await startCluster(1, { SHARDLINE_WRITE_TOKEN: admin, ...oidc });
  const [headers, at] = [{ Authorization: `Bearer ${admin}` }, "1262350000000000000"];
  await write(cluster, [`m,site=north heat=1 ${at}`, `m,site=south heat=2 ${at}`], headers);
  const body = JSON.stringify({ name: "north", read: ['{site="north"}'] });
  assert.ok((await fetch(`${cluster.url}/api/v1/admin/groups`, { method: "POST", headers, body })).ok);
});

after(async () => {
  provider.stop();
  await browser.close();
  await cluster.stop();
});

async function signIn(page: Page): Promise<void> {
  await page.getByRole("button", { name: "Use single sign-on" }).click();
  await page.getByText("Let me in").click();
}

pageTest(
  "a user signs in, returns to the same view, and sees a group's scope, also after a change of keys",
  async (page) => {
    await page.goto(`${cluster.url}/${VIEW}`);
    for (let round = 0; round < 2; round++) {
      await signIn(page);
      await settled(page);
      assert.equal(page.url(), `${cluster.url}/${VIEW}`);
      assert.deepEqual([/north/.test(await page.content()), /south/.test(await page.content())], [true, false]);
      provider.rotate();
      await page.getByRole("button", { name: "Sign out" }).click();
      await page.getByRole("button", { name: "Sign in" }).click();
    }
  },
);

pageTest("a sign-in that expires on a live view takes the chart away, and a new one brings it back", async (page) => {
  await page.goto(`${cluster.url}/${VIEW}&live=1`);
  provider.lifeSeconds = 15;
  await signIn(page);
  await shows(page, ".legend", "north");
  provider.lifeSeconds = 3600;
  await page.getByRole("dialog").getByText("That token was refused").waitFor({ timeout: 100_000 });
  await page.keyboard.press("Escape");
  await shows(page, ".message", "Sign in to see this");
  assert.equal(await page.locator(".legend tr").count(), 0);
  await page.getByRole("button", { name: "Sign in" }).click();
  await signIn(page);
  await shows(page, ".legend", "north");
  assert.equal(page.url(), `${cluster.url}/${VIEW}&live=1`);
});

pageTest("a sign-in that expires between a chart and what goes with it takes the chart away too", async (page) => {
  await page.goto(`${cluster.url}/${VIEW}&states=heat&live=1`);
  await signIn(page);
  await shows(page, ".legend", "north");
  await page.route(/api\/v1\/(?!chart)/, (route) =>
    route.continue({ headers: { ...route.request().headers(), authorization: "Bearer expired" } }),
  );
  await page.getByRole("dialog").getByText("That token was refused").waitFor();
  await page.keyboard.press("Escape");
  await shows(page, ".message", "Sign in to see this");
  assert.equal(await page.locator(".legend tr").count(), 0);
});

pageTest("signing out of a live view forgets the token and the data, and asks nothing more", async (page) => {
  await page.clock.install();
  await page.goto(`${cluster.url}/${VIEW}&live=5`);
  await signIn(page);
  await shows(page, ".legend", "north");
  await page.getByRole("button", { name: "Sign out" }).click();
  await shows(page, ".message", "Sign in to see this");
  assert.equal(
    await page.locator("#status").textContent(),
    "No chart could be read. The range is fixed: only points inside it appear.",
  );
  const asked: string[] = [];
  page.on("request", (request) => asked.push(new URL(request.url()).pathname));
  await page.clock.runFor(60_000);
  await page.evaluate(() => fetch("ping").then(() => undefined));
  assert.deepEqual(asked, ["/ping"]);
  assert.equal(await page.evaluate(() => sessionStorage.length), 0);
  assert.doesNotMatch(await page.content(), /north/);
});

pageTest("an expired, foreign or unsigned token signs nobody in, nor does a link from elsewhere", async (page) => {
  await page.goto(`${cluster.url}/?code=x&state=y${VIEW}`);
  await page.getByText("did not begin in this tab").waitFor();
  const flaws: [Provider["flaw"], string][] = [
    [{ claims: { exp: 1 } }, "expired"],
    [{ claims: { aud: "grafana" } }, "another audience"],
    [{ claims: { nonce: "x" } }, "another sign-in"],
    [{ signature: "foreign" }, "signature"],
    [{ signature: "none" }, "none"],
  ];
  for (const [flaw, says] of flaws) {
    provider.flaw = flaw;
    await signIn(page);
    await page.getByRole("dialog").getByText(says).waitFor();
    assert.equal(await page.evaluate(() => sessionStorage.length), 0);
  }
});

pageTest("a provider that is down stops no other token", async (page) => {
  await page.goto(`${cluster.url}/${VIEW}`);
  await page.getByRole("button", { name: "Use single sign-on" }).click();
  await page.getByText("Let me in").waitFor();
  provider.stop();
  await page.getByText("Let me in").click();
  await page.getByText("did not answer").waitFor();
  await page.getByLabel("Token").fill(admin);
  await page.keyboard.press("Enter");
  await settled(page);
});
