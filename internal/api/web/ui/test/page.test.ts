// Drives the page in Chromium against real clusters. Set SCREENSHOTS to a directory to keep a picture of each test.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import type { Browser, Page } from "playwright-core";
import { type Chart, COMPACT_TYPE, describe, readChart } from "../src/compact";
import { findOutages, longestUsual } from "../src/outages";
import { rhythmOf } from "../src/rhythm";
import type { Line } from "../src/series";
import { ALL_TIME, formatTime, HOUR, parseTime, SECOND } from "../src/time";
import {
  cost,
  downloadCSV,
  drag,
  HOUR_2010,
  hover,
  inked,
  nextPanelChart,
  pageTests,
  panel,
  repeat,
  second,
  settled,
  Y2010,
} from "./driver";
import { type Cluster, startBrowser, startCluster, write } from "./rig";

/** Odd, so that a float64 cannot hold it. */
const BURST = 1_582_568_121_499_998_209n;
const HOSTILE = `<img src=x onerror=alert(1)>";=1+1,'</script>{}`;

let browser: Browser;
let cluster: Cluster;

const voltage = (i: number) => 10_000 * Math.sin(i / 7);

before(async () => {
  cluster = await startCluster(3);
  browser = await startBrowser();
  const escaped = HOSTILE.replace(/[ ,=]/g, "\\$&");
  await write(cluster, [
    ...repeat(8000, (i) => `grid voltage=${voltage(i)} ${BURST + BigInt(i) * 20_000n}`),
    ...repeat(3600, (i) => (i < 1200 || i >= 2400 ? `mast,site=north wind=${i % 7} ${second(i)}` : "")),
    ...repeat(6, (i) => `mast,site=south wind=${i} ${second(600 * i)}`),
    ...repeat(3, (i) => `odd,${escaped}=${escaped} ${escaped}=${[-1.7e308, 5e-324, 1.7e308][i]} ${second(900 * i)}`),
  ]);
  for (let first = 0; first < 200; first += 20) {
    const turbine = (id: number) =>
      repeat(1800, (i) => `scada,turbine=T${id} power=${id + ((i * i) % 31)} ${second(2 * i) + BigInt(id)}`);
    await write(cluster, repeat(20, (i) => turbine(first + i)).flat());
  }
});

after(() => Promise.all([browser?.close(), cluster?.stop()]));

const pageTest = pageTests(() => ({ browser, cluster }));

pageTest("with no view, it finds old data to show", async (page) => {
  await page.goto("/");
  await settled(page);
  assert.match(page.url(), /from=2010-01-01T00:00:00Z/);
  assert.ok(await inked(page, 0, 1));
});

pageTest("search opens a panel, and Back closes it", async (page) => {
  await page.goto(`/#${HOUR_2010}`);
  await page.getByRole("searchbox").fill("NORTH win");
  await page.keyboard.press("Enter");
  await settled(page);
  assert.equal(await page.getByLabel("Selectors").inputValue(), 'wind{site="north"}');
  assert.match(await cost(page), /^1 series · 2,400 raw points · 803 shown by LTTB · [\d,]+ ms$/);
  await page.goBack();
  await page.getByText("Nothing to chart yet").waitFor();
});

pageTest("dragging zooms down to raw points at 50 kHz, and the CSV is exact", async (page) => {
  await page.goto("/#panel=voltage");
  await page.getByText("Show all data").click();
  await page.getByText("8,000 raw points").waitFor();
  for (let i = 0; i < 2; i++) {
    await drag(page, 0.45, 0.52);
    await settled(page);
  }
  assert.match(await cost(page), /^1 series · (3\d|4\d) raw points · all shown/);
  const rows = (await downloadCSV(page)).slice(1);
  assert.ok(rows.length >= 30);
  for (const row of rows) {
    const [, fraction, value] = /^"voltage{_measurement=""grid""}",2020-02-24T18:15:21\.(\d{9})Z,(.*)$/.exec(row)!;
    const offset = BigInt(fraction!) - (BURST % SECOND);
    assert.equal(offset % 20_000n, 0n);
    assert.equal(Number(value), voltage(Number(offset / 20_000n)));
  }
  await page.reload();
  await settled(page);
  assert.deepEqual((await downloadCSV(page)).slice(1), rows);
});

pageTest("an outage is left blank, and a slow sensor is joined", async (page) => {
  await page.goto(`/#${panel('wind{site="north"}')}&${HOUR_2010}`);
  await settled(page);
  const thirds = [await inked(page, 0.32, 0.33), await inked(page, 0.34, 0.66), await inked(page, 0.67, 0.68)];
  assert.deepEqual(thirds, [true, false, true]);
  await page.getByLabel("Gaps").selectOption("off");
  await settled(page);
  assert.ok(await inked(page, 0.49, 0.51));
  await page.goto(`/#${panel('wind{site="south"}')}&${HOUR_2010}`);
  await page.getByText("6 raw points").waitFor();
  await settled(page);
  assert.ok(await inked(page, 0.05, 0.1));
});

pageTest("panels share a snapshot and a cursor", async (page, charts) => {
  await page.goto(`/#panel=wind&${panel('power{turbine="T3"}')}&${panel('wind; power{turbine="T4"}')}&${HOUR_2010}`);
  await settled(page, 3);
  const tokens = new Set(charts.map((chart) => chart.postDataJSON().snapshot).filter(Boolean));
  assert.equal(tokens.size, 1);
  const box = (await page.locator(".u-over").first().boundingBox())!;
  await page.mouse.move(box.x + box.width / 6, box.y + box.height * 0.8, { steps: 2 });
  await page.locator(".panel").nth(1).locator(".legend b", { hasText: /^\d+$/ }).waitFor();
  assert.match(await page.locator(".tip > div:visible").innerText(), /2010-01-01 00:(09|10)/);
});

pageTest("the zone changes how times read, and not the range", async (page, charts) => {
  await page.goto(`/#panel=wind&${HOUR_2010}`);
  await page.getByLabel("Time zone").selectOption("Asia/Tokyo");
  assert.equal(await page.getByLabel("From").inputValue(), "2010-01-01 09:00:00");
  await page.getByLabel("From").fill("2010-01-01 09:30");
  await page.keyboard.press("Enter");
  await settled(page);
  assert.match(charts.at(-1)!.postData()!, new RegExp(`"start":${second(1800)},"end":${second(3600)}`));
  await page.getByLabel("From").fill("yesterday");
  await page.keyboard.press("Enter");
  await settled(page, 1, "failed");
  assert.match(await page.locator("#notice").innerText(), /"yesterday" is not a time/);
});

pageTest("200 series are painted over many frames, by either method", async (page) => {
  await page.goto(`/#panel=power&${HOUR_2010}`);
  await settled(page);
  assert.match(await cost(page), /^200 series · 360,000 raw points · 240,200 shown by LTTB/);
  assert.equal(await page.locator(".legend button").count(), 200);
  const frames = await page.evaluate(async () => {
    document.getElementById("m4")!.click();
    let painting = 0;
    while (document.querySelector("[data-state=loading], [aria-busy=true]")) {
      await new Promise(requestAnimationFrame);
      if (document.querySelector("[aria-busy=true]")) painting++;
    }
    return painting;
  });
  assert.ok(frames > 1, `${frames} frames`);
  assert.match(await cost(page), /all shown/);
  assert.match(page.url(), /method=m4/);
});

pageTest("a live view refreshes on lttb-time", async (page, charts) => {
  const reading = (age: number) => `live pulse=${age} ${Date.now() - age}000000`;
  await write(cluster, [reading(2000)]);
  await page.goto("/#panel=pulse&from=now-5m&live=1");
  await page.getByText("1 raw points").waitFor();
  await write(cluster, [reading(1000)]);
  await page.getByText("2 raw points").waitFor();
  assert.deepEqual([...new Set(charts.map((chart) => chart.postDataJSON().method))], ["lttb-time"]);
});

pageTest("a new view cancels the request of the old one", async (page) => {
  await page.goto(`/#panel=wind&${HOUR_2010}`);
  await settled(page);
  await page.route("**/chart", () => {}, { times: 1 }); // Never answered.
  const [stale] = await Promise.all([page.waitForRequest("**/chart"), page.getByLabel("Later").click()]);
  assert.equal(await page.locator(".panel").getAttribute("data-state"), "loading");
  assert.ok(await page.getByRole("button", { name: "CSV" }).isDisabled());
  const [failed] = await Promise.all([page.waitForEvent("requestfailed"), page.getByLabel("Later").click()]);
  assert.equal(failed, stale);
  assert.equal(failed.failure()?.errorText, "net::ERR_ABORTED");
  await page.getByText("No points in this range").waitFor();
});

pageTest("hostile label text stays text", async (page) => {
  await page.goto(`/#${HOUR_2010}`);
  await page.getByRole("searchbox").fill("</script>");
  await page.keyboard.press("Enter");
  await settled(page);
  await page.getByTitle("List the series").click();
  await page.locator(".unfolded .open").click();
  await settled(page, 2);
  assert.deepEqual(
    await page.locator(".legend span").allTextContents(),
    repeat(2, () => `${HOSTILE} · ${HOSTILE}`),
  );
  await page.getByTitle("Close the panel").first().click();
  await settled(page);
  await page.locator(".u-over").hover({ position: { x: 200, y: 100 } });
  assert.ok((await page.locator(".tip").innerText()).includes(HOSTILE));
  assert.equal(await page.locator("main img, aside img").count(), 0);
  const rows = (await downloadCSV(page)).slice(1);
  const values = rows.map((row) => /^"{(?:[^"]|"")*}",[\dT:-]+Z,(.*)$/.exec(row)?.[1]);
  assert.deepEqual(values, ["-1.7e+308", "5e-324", "1.7e+308"]);
});

pageTest("an empty cluster asks for its token, and says how to load data", async (page) => {
  const guarded = await startCluster(1, {
    SHARDLINE_READ_TOKEN: "r".repeat(32),
    SHARDLINE_WRITE_TOKEN: "w".repeat(32),
  });
  try {
    await page.goto(guarded.url);
    await page.getByLabel("Token").fill("wrong");
    await page.keyboard.press("Enter");
    await page.getByText("That token was refused").waitFor();
    await page.getByLabel("Token").fill("r".repeat(32));
    await page.keyboard.press("Enter");
    await page.getByText(`shardline import readings.csv --url ${guarded.url}`).waitFor();
    assert.doesNotMatch(page.url(), /rrrr/);
  } finally {
    await guarded.stop();
  }
});

pageTest("the tip names the spike under the mouse, among 200 series", async (page) => {
  const spikes = new Map([
    [17, { at: 1800, height: 1000 }],
    [90, { at: 1804, height: 500 }],
    [151, { at: 1796, height: 750 }],
  ]);
  for (let id = 0; id < 200; id += 20) {
    const value = (id: number, i: number) => (spikes.get(id)?.at === i ? spikes.get(id)!.height : (i * i + id) % 31);
    const turbine = (id: number) =>
      repeat(1800, (i) => `spiky,turbine=S${id} torque=${value(id, 2 * i)} ${second(2 * i)}`);
    await write(cluster, repeat(20, (i) => turbine(id + i)).flat());
  }
  await page.goto(`/#panel=torque&${HOUR_2010}`);
  await settled(page);
  for (const [id, { at, height }] of spikes) {
    await hover(page, at / 3600 + 0.003, 0.95 - (0.9 * height) / 1000);
    const time = formatTime(second(at), "UTC");
    assert.deepEqual((await page.locator(".tip > div").innerText()).split("\n"), [`S${id}`, String(height), time]);
  }
});

pageTest("a value in another panel comes with its own time", async (page) => {
  const speed = (i: number) => (i * i) % 23;
  await write(
    cluster,
    repeat(52_560, (i) => `year output=${(i * 7) % 2000},speed=${speed(i)} ${second(600 * i)}`),
  );
  await page.goto("/#panel=output&panel=speed&from=2010-01-01&to=2011-01-01");
  await settled(page, 2);
  const other = page.locator(".panel").nth(1);
  for (const x of [0.2, 0.5, 0.77]) {
    await hover(page, x, 0.3);
    const t = parseTime(await other.locator(".legend time").innerText(), "UTC", 0n);
    assert.equal(await other.locator(".legend b").innerText(), String(speed(Number((t - Y2010) / (600n * SECOND)))));
    const pointed = parseTime(await page.locator(".tip:not([hidden]) time").innerText(), "UTC", 0n);
    assert.ok(Math.abs(Number(t - pointed)) < Number(12n * HOUR));
  }
});

pageTest("large values that differ read differently, and rounding shows", async (page) => {
  const levels = [719_670_001, 719_670_002.5, 719_670_003, 719_670_004 + 1 / 3];
  await write(
    cluster,
    levels.flatMap((v, id) => repeat(60, (i) => `meter,id=M${id} energy=${v} ${second(60 * i)}`)),
  );
  await page.goto(`/#panel=energy&${HOUR_2010}`);
  await settled(page);
  await hover(page, 0.5, 0.5);
  const want = ["719670001", "719670002.5", "719670003", "≈719670004.3333"];
  assert.deepEqual(await page.locator(".legend b").allInnerTexts(), want);
});

/** 90 days of a 10-minute sensor that is out on 15 February from 00:00 to 03:00. */
function writeLogger(): Promise<void> {
  const out = (i: number) => i > 45 * 144 && i < 45 * 144 + 18;
  return write(
    cluster,
    repeat(90 * 144, (i) => (out(i) ? "" : `logger level=${(i * i) % 17} ${second(600 * i)}`)),
  );
}

pageTest("an outage is a break when the range holds little else", async (page) => {
  await writeLogger();
  const cases: [from: string, to: string, joined: boolean][] = [
    ["15T05:55", "15T06:15", true],
    ["14T23:45", "15T03:15", false],
    ["14T23:55", "15T03:05", false],
  ];
  for (const [from, to, joined] of cases) {
    await page.goto(`/#panel=level&from=2010-02-${from}&to=2010-02-${to}`);
    await page.reload();
    await settled(page);
    assert.equal(await inked(page, 0.3, 0.7), joined, `from ${from}`);
  }
});

pageTest("an outage narrower than a pixel is marked", async (page) => {
  await writeLogger();
  for (const gaps of ["off", "1h", "auto"]) {
    await page.goto(`/#panel=level&from=2010-01-01&to=2010-04-01&gaps=${gaps}`);
    await page.reload();
    await settled(page);
    const marked = [await inked(page, 0, 0.49, 5), await inked(page, 0.497, 0.504, 5), await inked(page, 0.51, 1, 5)];
    assert.deepEqual(marked, [false, gaps !== "off", false], gaps);
  }
});

for (const [name, pin] of Object.entries({
  All: (page: Page) => page.getByRole("button", { name: "All", exact: true }).click(),
  zooming: (page: Page) => drag(page, 0.2, 0.9),
})) {
  pageTest(`Live after ${name} shows new points`, async (page) => {
    const reading = (age: number, v: number) => `live after_${name}=${v} ${Date.now() - age}000000`;
    await write(cluster, [reading(200_000, 1), reading(100_000, 2)]);
    await page.goto(`/#panel=after_${name}&from=now-5m`);
    await settled(page);
    await pin(page);
    await page.waitForURL(/to=2/);
    await write(cluster, [reading(0, 777)]);
    await page.getByRole("button", { name: "Live" }).click();
    await settled(page);
    assert.match((await downloadCSV(page)).at(-1)!, /,777$/);
    assert.equal(await page.getByLabel("To", { exact: true }).inputValue(), "now");
  });
}

pageTest("refresh takes a range that was typed", async (page) => {
  await page.goto(`/#${panel('wind{site="north"}')}&${HOUR_2010}`);
  await settled(page);
  await page.getByLabel("From").fill("2010-01-01 00:50");
  await page.getByLabel("Refresh").click();
  await settled(page);
  assert.match(await cost(page), /^1 series · 600 raw points/);
});

pageTest("the status line has the node's time, and tells of failures", async (page) => {
  await page.clock.setSystemTime("2001-01-01");
  const began = BigInt(Date.now() - 1000) * 1_000_000n;
  await page.goto(`/#panel=wind&panel=voltage&from=2010-01-01&live=1`);
  await settled(page, 2);
  const status = page.locator("#status");
  const [, at] = /^One snapshot, read at (.*?)\./.exec(await status.filter({ hasText: "One snapshot" }).innerText())!;
  assert.ok(parseTime(at!, "UTC", 0n) >= began, at);
  await page.route("**/chart", (route) =>
    route.request().postData()!.includes("wind") ? route.abort() : route.continue(),
  );
  await status.getByText(/^1 of 2 panels read at .* 1 of 2 failed/).waitFor();
  await page.route("**/chart", (route) => route.abort());
  await status.getByText(/^No chart could be read. Trying again every 1 s.$/).waitFor();
  await page.unrouteAll();
  await status.getByText("One snapshot").waitFor();
});

pageTest("search finds a series that was written a moment ago", async (page) => {
  await page.goto(`/#${HOUR_2010}`);
  await page.getByRole("searchbox").fill("humidity");
  await page.getByText("No series found").waitFor();
  await write(cluster, [`imported,room=cellar humidity=1 ${second(0)}`]);
  await page.getByRole("searchbox").fill("humidity cellar");
  await page.getByTitle('Open humidity{room="cellar"}').waitFor({ timeout: 10_000 });
});

pageTest("a legend or a search opens one series, though another has all its labels", async (page) => {
  await write(cluster, [`gear,turbine=A1 oil=1 ${second(1)}`, `gear,turbine=A1,probe=spare oil=2 ${second(2)}`]);
  await page.goto(`/#panel=oil&${HOUR_2010}`);
  await settled(page);
  const title = 'Open oil{_measurement="gear",turbine="A1"}';
  await page.locator(".legend").getByTitle(title).click();
  await settled(page, 2);
  await page.getByTitle("List the series of oil").click();
  await page.locator(".unfolded").getByTitle(title).click();
  await settled(page, 3);
  await page.locator(".cost:not(:empty)").nth(2).waitFor();
  const counts = (await page.locator(".cost").allInnerTexts()).map((text) => text.split(" ")[0]);
  assert.deepEqual(counts, ["2", "1", "1"]);
});

test("the page finds the outages that the API's auto does", async () => {
  let seed = 1;
  const random = () => {
    seed = (seed * 48_271) % 2_147_483_647;
    return seed / 2_147_483_647;
  };
  const intervals = [() => 1, () => 1 + random() / 10, () => -Math.log(random()), (i: number) => (i > 300 ? 9 : 1)];
  for (const [id, count] of repeat(40, (i) => [12, 400, 3000][i % 3]!).entries()) {
    let t = 0;
    const next = (i: number) => (random() < 3 / count ? 2 ** (8 * random()) : intervals[id % 4]!(i));
    const reading = (i: number) => {
      t += Math.ceil(1e9 * next(i));
      return `paced,id=${id} flow=${i % 9} ${Y2010 + BigInt(t)}`;
    };
    await write(cluster, repeat(count, reading));
  }
  const ask = async (gaps: string | number) => {
    const body = JSON.stringify({ series: ["flow"], start: String(Y2010), end: String(second(4500)), gaps });
    const text = await (await fetch(`${cluster.url}/api/v1/chart`, { method: "POST", body })).text();
    type Listed = { raw_points: number; t: string[]; gaps: { t: string[] }[] };
    return (JSON.parse(text.replace(/\d{19}/g, '"$&"')).series as Listed[]).map((s) => ({
      rawPoints: s.raw_points,
      gapLength: 3_000_000_001n,
      t: BigInt64Array.from(s.t, BigInt),
      gaps: {
        t: BigInt64Array.from(
          s.gaps.flatMap((gap) => gap.t),
          BigInt,
        ),
      },
    })) as Line[];
  };
  const found = (await ask(3e9 + 1)).map((line) => {
    const outages = findOutages(line, longestUsual(line));
    const { silent } = rhythmOf(line);
    return line.gaps.t.filter((_, i) => outages[i >> 1]! || silent.has(line.gaps.t[i & ~1]!));
  });
  assert.ok(found.filter((edges) => edges.length > 0).length > 20);
  assert.deepEqual(
    found,
    (await ask("auto")).map((line) => line.gaps.t),
  );
});

test("a compact answer has the points of JSON, bit for bit", async () => {
  const kinds = [
    (i: number) => Math.fround(Math.sin(i)),
    (i: number) => Math.fround((i % 97) / 10),
    (i: number) => (i % 3 ? -i / 100 : 3e38),
  ];
  await write(
    cluster,
    kinds.flatMap((kind, id) => repeat(600, (i) => `kinds,id=${id} x=${kind(i)} ${second(i * i) + BigInt(i ** 3)}`)),
  );
  const body = JSON.stringify({
    series: ['{__name__!="",turbine=""}'],
    start: String(ALL_TIME.start),
    end: String(ALL_TIME.end),
    gaps: "1h",
  });
  const ask = (Accept: string) => fetch(`${cluster.url}/api/v1/chart`, { method: "POST", body, headers: { Accept } });
  const { lines } = readChart(new Uint8Array(await (await ask(COMPACT_TYPE)).arrayBuffer()));
  const { series } = JSON.parse(
    (await (await ask("application/json")).text()).replace(/(?<=[[,])\d{19}(?=[\],])/g, '"$&"'),
  );
  assert.ok(lines.length > 10);
  assert.deepEqual(
    lines.map((line) => [line.name, line.rawPoints, [...line.t].map(String), [...line.v], [...line.gaps.v]]),
    series.map((s: { name: string; raw_points: number; t: string[]; v: number[]; gaps: { v: number[] }[] }) => [
      s.name,
      s.raw_points,
      s.t,
      s.v,
      s.gaps.flatMap((gap) => gap.v),
    ]),
  );
});

for (const method of ["lttb-time", "m4"]) {
  pageTest(`a live ${method} view is patched into what a fresh answer has`, async (page) => {
    const began = BigInt(Date.now() - 70_000) * 1_000_000n;
    const out = (i: number) => i % 900 > 880;
    const reading = (i: number) => `live,kind=${method} hum=${(i * i) % 101} ${began + BigInt(i) * 10_000_000n}`;
    await write(
      cluster,
      repeat(20_000, (i) => (out(i) ? "" : reading(i))),
    );
    await page.goto(`/#${panel(`hum{kind="${method}"}`)}&from=now-1m&live=1&method=${method}`);
    let [chart, patches] = [undefined as Chart | undefined, 0];
    while (patches < 3) {
      const response = await nextPanelChart(page);
      const question = response.request().postDataJSON();
      if (question.held && !chart) continue;
      patches += Number(response.headers()["x-shardline-patched"]);
      if (chart) assert.equal(question.held, describe(chart));
      chart = readChart(await response.body(), chart);
      const end = BigInt(response.headers()["x-shardline-time"]!);
      assert.equal(question.grid, true);
      const again = {
        ...question,
        held: undefined,
        start: String(end - 60n * SECOND),
        end: String(end),
        snapshot: chart.snapshot,
      };
      const fresh = await fetch(`${cluster.url}/api/v1/chart`, {
        method: "POST",
        body: JSON.stringify(again),
        headers: { Accept: COMPACT_TYPE },
      });
      assert.deepEqual(chart.lines, readChart(new Uint8Array(await fresh.arrayBuffer())).lines);
      assert.ok(chart.lines[0]!.gaps.t.length > 0);
    }
  });
}

// This one is last, because it breaks the cluster.
pageTest("an unavailable answer replaces the chart with the missing ranges", async (page) => {
  await page.goto(`/#panel=wind&${HOUR_2010}`);
  await settled(page);
  for (const pid of cluster.pids.slice(1)) process.kill(pid, "SIGKILL");
  await page.getByLabel("Refresh").click();
  await settled(page, 1, "failed");
  assert.match(
    await page.locator(".message li").first().innerText(),
    /^2010-01-01 00:00:00 to 2010-01-01 01:00:00 wind/,
  );
  assert.deepEqual((await page.locator(".message").innerText()).split(/\n+/), [
    "No chart: some data could not be reached",
    "2010-01-01 00:00:00 to 2010-01-01 01:00:00 wind",
    "node-1 and node-2 do not answer. Start or reconnect them.",
    `To see more, run shardline status --url ${cluster.url}`,
    "Details",
  ]);
  assert.doesNotMatch((await page.locator(".message details").textContent())!, /node \d|admin status/);
  assert.ok(await page.locator(".missing div").first().isVisible());
  assert.deepEqual([await inked(page, 0, 1), await page.locator(".cost").innerText()], [false, ""]);
  assert.ok(await page.getByRole("button", { name: "CSV" }).isDisabled());
});
