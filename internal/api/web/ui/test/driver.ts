// What the browser tests do to a page, and read from it.
import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";
import type { Browser, Page, Request } from "playwright-core";
import { SECOND } from "../src/time";
import type { Cluster } from "./rig";

export const Y2010 = 1_262_304_000n * SECOND;
export const HOUR_2010 = "from=2010-01-01T00:00:00Z&to=2010-01-01T01:00:00Z";

export const repeat = <T>(count: number, make: (i: number) => T) => Array.from({ length: count }, (_, i) => make(i));
export const second = (i: number) => Y2010 + BigInt(i) * SECOND;
export const panel = (text: string) => `panel=${encodeURIComponent(text)}`;

/** The page also asks for smaller charts, to learn an extent, an edge or a pace. */
export const isPanelChart = (request: Request) =>
  request.url().endsWith("/chart") && request.postDataJSON().points > 256;

export const nextPanelChart = (page: Page) => page.waitForResponse((response) => isPanelChart(response.request()));

/** Returns a way to declare a test with a fresh page, which fails on a script error, a blocked resource or a request to another host. */
export function pageTests(setting: () => { browser: Browser; cluster: Cluster }) {
  return (name: string, body: (page: Page, charts: Request[]) => Promise<void>) =>
    test(name, { timeout: 120_000 }, async () => {
      const { browser, cluster } = setting();
      const page = await browser.newPage({
        baseURL: cluster.url,
        timezoneId: "UTC",
        viewport: { width: 1400, height: 800 },
      });
      const problems: string[] = [];
      const charts: Request[] = [];
      page.on("pageerror", (error) => problems.push(error.message));
      page.on("dialog", (dialog) => problems.push(`dialog: ${dialog.message()}`));
      page.on("console", (message) => /Content Security|Trusted/.test(message.text()) && problems.push(message.text()));
      page.on("request", (request) => {
        if (new URL(request.url()).origin !== new URL(page.url()).origin && !request.isNavigationRequest()) {
          problems.push(`request to ${request.url()}`);
        }
        if (isPanelChart(request)) charts.push(request);
      });
      try {
        await body(page, charts);
        assert.deepEqual(problems, []);
      } finally {
        const { SCREENSHOTS } = process.env;
        if (SCREENSHOTS) await page.screenshot({ path: `${SCREENSHOTS}/${name.replace(/\W+/g, "-")}.png` });
        await page.close();
      }
    });
}

/** Waits until there are count panels in this state, all painted. */
export async function settled(page: Page, count = 1, state = "ready"): Promise<void> {
  await page
    .locator(`.panel[data-state=${state}] .plot[aria-busy=false]`)
    .nth(count - 1)
    .waitFor();
}

export async function drag(page: Page, from: number, to: number): Promise<void> {
  const box = (await page.locator(".u-over").first().boundingBox())!;
  await page.mouse.move(box.x + from * box.width, box.y + 40);
  await page.mouse.down();
  await page.mouse.move(box.x + to * box.width, box.y + 40, { steps: 3 });
  await page.mouse.up();
}

/** Whether anything is painted in this share of the first chart's width, in so many rows of pixels from the bottom. */
export function inked(page: Page, from: number, to: number, rows = 10_000): Promise<boolean> {
  return page
    .locator(".traces")
    .first()
    .evaluate(
      (canvas: HTMLCanvasElement, { from, to, rows }) => {
        const { data } = canvas
          .getContext("2d")!
          .getImageData(from * canvas.width, canvas.height - rows, (to - from) * canvas.width, rows);
        return data.some((byte) => byte > 0);
      },
      { from, to, rows },
    );
}

export async function downloadCSV(page: Page): Promise<string[]> {
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    page.getByRole("button", { name: "CSV" }).click(),
  ]);
  return (await readFile(await download.path(), "utf8")).trimEnd().split("\r\n");
}

export const shows = (page: Page, part: string, text: string | RegExp) =>
  page.locator(part, { hasText: text }).first().waitFor();

export const cost = (page: Page) => page.locator(".cost:not(:empty)").first().innerText();

/** Moves the mouse to a share of a chart's width and height. */
export async function hover(page: Page, x: number, y: number, chart = 0): Promise<void> {
  const box = (await page.locator(".u-over").nth(chart).boundingBox())!;
  await page.mouse.move(box.x + x * box.width, box.y + y * box.height, { steps: 2 });
}

/** Loads a view afresh, and waits for its panels. */
export async function visit(page: Page, view: string, panels = 1): Promise<void> {
  await page.goto("about:blank");
  await page.goto(`/#${view}`);
  await settled(page, panels);
}
