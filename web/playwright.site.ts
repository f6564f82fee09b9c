// The tests of the static site, which `make web` builds.

import { defineConfig } from "@playwright/test";
import app from "./playwright.config.ts";

export default defineConfig({
  ...app,
  testDir: "tests/site",
  outputDir: "../target/site-tests",
  projects: [{ name: "chromium" }],
});
