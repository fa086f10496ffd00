// Makes docs/console.png, in the font Inter if that is installed. It edits the demo, so start a new one:
//
//   snapdex dev --postgres --demo 100000 --dir DIR &
//   node tests/clients/javascript/console_screenshot.js DIR docs/console.png
//   pngquant --nofs --force --ext .png docs/console.png
import { readFileSync } from "node:fs";
import { openBrowser } from "./browser.js";

const [folder, path] = process.argv.slice(2);
const { processes, keys } = JSON.parse(readFileSync(`${folder}/cluster.json`, "utf8"));
const { http } = processes.find(({ role }) => role === "node");
const { browser, page } = await openBrowser({ viewport: { width: 1320, height: 600 }, deviceScaleFactor: 1.5 });

try {
  await page.goto(`http://${http}/_console#key=${keys.admin}`);
  await page.waitForSelector("#report .hit");
  await page.click("#halve");
  await page.click("#commit");
  await page.waitForSelector("#report .changed");

  await page.locator("#seller").getByText("Delete").nth(1).click();
  await page.waitForSelector("#seller .total.differs");
  await page.locator("#seller").getByText("Edit", { exact: true }).first().click();
  await page.fill("#editor-title", "Vintage boots for a unicorn");
  await page.fill("#editor-price", "25");
  await page.keyboard.press("Enter");
  await page.waitForSelector("#seller .changed");
  await page.click("#demo-page h1");
  await page.screenshot({ path, fullPage: true });
} finally {
  await browser.close();
}
