/** Writes the npm package's module and type declarations to dist/. `npm pack` runs it. */
import { execFileSync } from "node:child_process";
import { copyFileSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";

function bundleModule(entryPoint, ...options) {
  const bundleOptions = ["--bundle", "--format=esm", "--target=es2022", "--log-level=warning"];
  return execFileSync("esbuild", [entryPoint, ...bundleOptions, ...options], { encoding: "utf8" });
}

rmSync("dist", { recursive: true, force: true });
execFileSync("tsc", ["--project", "tsconfig.package.json"], { stdio: "inherit" });
// The module resolution "nodenext" needs file extensions.
for (const name of readdirSync("dist", { recursive: true })) {
  if (name.endsWith(".d.ts")) {
    const text = readFileSync(`dist/${name}`, "utf8");
    writeFileSync(`dist/${name}`, text.replaceAll(/(from |import\()"(\.[^"]*)"/g, '$1"$2.js"'));
  }
}
// An app's bundler would not copy a second file.
const workerSource = JSON.stringify(bundleModule("transport_worker.ts", "--minify"));
writeFileSync(
  "dist/zephyr.js",
  bundleModule("zephyr.ts", `--define:INLINE_WORKER_SOURCE=${workerSource}`),
);
copyFileSync("../LICENSE", "dist/LICENSE");
