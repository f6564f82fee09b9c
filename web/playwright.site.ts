// The tests of the static site, which `make web` builds.

import { defineConfig } from "@playwright/test";
import app from "./playwright.config.ts";

export default defineConfig({
  ...app,
  testDir: "tests/site",
  outputDir: "../target/site-tests",
  projects: [
    // Its push service is Google's, and cannot be replaced.
    { name: "chromium", testIgnore: "closed.spec.ts" },
    // The tests of `moot app`'s page again, with each member's client in their browser.
    {
      name: "app",
      testDir: "tests",
      testIgnore: "tests/site/**",
      grepInvert: /@native/,
      metadata: { clientInBrowser: true },
    },
    {
      name: "firefox",
      testMatch: ["story.spec.ts", "files.spec.ts", "closed.spec.ts"],
      // This channel drives a stock Firefox, by WebDriver BiDi. From 1.65 on, Playwright needs a newer one than ESR 153.
      use: {
        browserName: "firefox",
        channel: "moz-firefox",
        // To take one there, Playwright adds a style that the content security policy forbids.
        screenshot: "off",
        launchOptions: { executablePath: process.env.FIREFOX ?? "/usr/bin/firefox-esr" },
      },
    },
  ],
});
