// Real clusters and a real browser for the tests.
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { type Browser, chromium } from "playwright-core";

const scratch = mkdtempSync(join(tmpdir(), "shardline-page-"));
process.on("exit", () => rmSync(scratch, { recursive: true, force: true }));

const FIRST_PORT = Number(process.env.FIRST_PORT ?? 23_000);

const binary = join(scratch, "shardline");
execFileSync("go", ["build", "-o", binary, "../../../../cmd/shardline"], { stdio: "inherit" });

export interface Cluster {
  url: string;
  pids: number[];
  urls: string[];
  stop(): Promise<void>;
}

export async function startCluster(
  nodes: number,
  env: Record<string, string> = {},
  flags: string[] = [],
): Promise<Cluster> {
  const dir = join(mkdtempSync(join(scratch, "cluster-")), "data");
  const port = await freePorts(4 * nodes);
  const up = spawn(binary, ["up", "--nodes", String(nodes), "--dir", dir, "--port", String(port), ...flags], {
    env: { ...process.env, ...env },
  });
  const exited = once(up, "exit");
  let log = "";
  up.stderr.on("data", (text) => {
    log += text;
  });
  for await (const line of createInterface(up.stdout)) {
    if (!line.includes("ready")) continue;
    up.stdout.resume();
    const listed: { pid: number; http: string }[] = JSON.parse(readFileSync(join(dir, "cluster.json"), "utf8")).nodes;
    const stop = async () => {
      up.kill();
      await exited;
    };
    return {
      url: `http://127.0.0.1:${port}`,
      pids: listed.map((node) => node.pid),
      urls: listed.map((node) => `http://${node.http}`),
      stop,
    };
  }
  throw new Error(`the cluster did not start:\n${log}`);
}

/** The first of count free ports in a row, below those that the system gives to outgoing connections. */
async function freePorts(count: number): Promise<number> {
  for (;;) {
    const first = FIRST_PORT + Math.floor(Math.random() * 900);
    const servers = Array.from({ length: count }, (_, i) => createServer().listen(first + i, "127.0.0.1"));
    const outcomes = await Promise.allSettled(servers.map((server) => once(server, "listening")));
    await Promise.all(servers.map((server) => new Promise((resolve) => server.close(resolve))));
    if (outcomes.every((outcome) => outcome.status === "fulfilled")) return first;
  }
}

export async function write(cluster: Cluster, lines: string[], headers: Record<string, string> = {}): Promise<void> {
  const response = await fetch(`${cluster.url}/write`, { method: "POST", body: lines.join("\n"), headers });
  assert.equal(response.status, 204, await response.text());
}

/** Starts the program named by CHROMIUM, or else the chromium on the PATH. */
export function startBrowser(): Promise<Browser> {
  const path = execFileSync("which", [process.env.CHROMIUM ?? "chromium"], { encoding: "utf8" });
  return chromium.launch({ executablePath: path.trim(), args: ["--disable-gpu", "--disable-quic"] });
}
