// Real clusters and a real browser for the tests.
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer, type Server } from "node:net";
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
  const { port, guard } = await reservePorts(4 * nodes);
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
      guard.close();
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

const [BLOCKS, BLOCK_PORTS] = [25, 40];

async function listen(port: number): Promise<Server | undefined> {
  const server = createServer().listen(port, "127.0.0.1").unref();
  return once(server, "listening").then(
    () => server,
    () => undefined,
  );
}

const close = (server?: Server) => server && new Promise((resolve) => server.close(resolve));

/**
 * Finds count free ports in a row, below those that the system gives to outgoing connections. Test files run side by
 * side, so guard holds the last port of their block, and keeps the others out of it until it is closed.
 */
async function reservePorts(count: number): Promise<{ port: number; guard: Server }> {
  assert.ok(count < BLOCK_PORTS);
  for (;;) {
    const port = FIRST_PORT + BLOCK_PORTS * Math.floor(Math.random() * BLOCKS);
    const guard = await listen(port + BLOCK_PORTS - 1);
    if (!guard) continue;
    const probes = await Promise.all(Array.from({ length: count }, (_, i) => listen(port + i)));
    await Promise.all(probes.map(close));
    if (probes.every(Boolean)) return { port, guard };
    await close(guard);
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

/** Stores holds and units, by their fields' names. An empty one is unset. */
export async function declare(cluster: Cluster, fields: Record<string, { hold?: string; unit?: string }>) {
  const body = JSON.stringify({ fields: Object.entries(fields).map(([name, field]) => ({ name, ...field })) });
  const response = await fetch(`${cluster.url}/api/v1/admin/fields`, { method: "POST", body });
  assert.equal(response.status, 200, await response.text());
}
