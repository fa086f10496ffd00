// Chromium, which can reach only this machine.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { setTimeout } from "node:timers/promises";
import { isDeepStrictEqual } from "node:util";
import { chromium } from "playwright-core";

const TIMEOUT_MS = 120_000;

export async function openBrowser(pageOptions = {}) {
  const browser = await chromium.launch({
    executablePath: execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
    args: ["--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"],
  });
  const page = await browser.newPage(pageOptions);
  page.setDefaultTimeout(TIMEOUT_MS);

  /** Waits until the elements that `selector` finds have these texts. */
  async function expectTexts(selector, expected) {
    const texts = () => page.locator(selector).allTextContents();
    const deadline = Date.now() + TIMEOUT_MS;
    while (!isDeepStrictEqual(await texts(), expected)) {
      assert(Date.now() < deadline, `${selector} has [${await texts()}], and not [${expected}]`);
      await setTimeout(20);
    }
  }
  return { browser, page, expectTexts };
}
