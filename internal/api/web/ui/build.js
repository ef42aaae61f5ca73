// Builds ../static, which the Go package embeds. With --check, fails instead if ../static is out of date.
import { mkdirSync, readdirSync, readFileSync, rmSync, statSync, writeFileSync } from "node:fs";
import { basename, dirname, join } from "node:path";
import { build } from "esbuild";

const target = "../static";

const bundle = await build({
  entryPoints: [
    { in: "src/main.ts", out: "page" },
    { in: "src/page.css", out: "page" },
  ],
  bundle: true,
  minify: true,
  format: "esm",
  target: "es2022",
  legalComments: "none",
  banner: { js: "// Built from internal/api/web/ui. Bundled libraries: see licenses.txt." },
  outdir: "assets",
  write: false,
});

const libraries = Object.entries(JSON.parse(readFileSync("package.json", "utf8")).dependencies);
const licenses = libraries.map(([name, version]) => {
  return `==== ${name} ${version} ====\n\n${readFileSync(`node_modules/${name}/LICENSE`, "utf8").trim()}\n`;
});

const files = new Map([
  ["index.html", readFileSync("src/index.html", "utf8")],
  ["assets/icon.svg", readFileSync("src/icon.svg", "utf8")],
  ["assets/licenses.txt", licenses.join("\n")],
  ...bundle.outputFiles.map((file) => [`assets/${basename(file.path)}`, file.text]),
]);

if (process.argv.includes("--check")) {
  const found = readdirSync(target, { recursive: true }).filter((name) => statSync(join(target, name)).isFile());
  const stale = [...new Set([...found, ...files.keys()])].filter(
    (name) => !found.includes(name) || readFileSync(join(target, name), "utf8") !== files.get(name),
  );
  if (stale.length > 0) {
    console.error(`Out of date in internal/api/web/static: ${stale.join(", ")}. Run "npm run build" and commit.`);
    process.exit(1);
  }
} else {
  rmSync(target, { recursive: true, force: true });
  for (const [name, text] of files) {
    mkdirSync(dirname(join(target, name)), { recursive: true });
    writeFileSync(join(target, name), text);
  }
}
