// Searchkit with InstantSearch, in Chromium. The page is on another origin than the nodes.
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { openBrowser } from "./browser.js";
import { key, nodes, sql } from "./cluster.js";

const FILES = {
  "/": "shop_page.html",
  "/shop_page.js": "shop_page.js",
  "/instantsearch.js": "node_modules/instantsearch.js/dist/instantsearch.production.min.js",
  "/searchkit.js": "node_modules/searchkit/dist/umd/index.global.js",
  "/instantsearch-client.js": "node_modules/@searchkit/instantsearch-client/dist/umd/index.global.js",
};

const site = new URL(process.env.PAGE_ORIGIN);
const server = createServer(({ url }, response) => response.end(FILES[url] && readFileSync(FILES[url])));
await once(server.listen(site.port, site.hostname), "listening");
const { browser, page, expectTexts } = await openBrowser();

try {
  page.on("console", (message) => console.log(message.text()));
  await page.addInitScript((it) => (globalThis.connection = it), { host: nodes[0], apiKey: key });
  await page.goto(site.href);
  const box = page.locator("#box input");
  await expectTexts("#brands li", ["Cobble2,496", "Birch2", "Acme1"]);

  await box.pressSequentially("cafe ta");
  await expectTexts("#hits li", ["Café table"]);
  await expectTexts("#hits mark", ["Café", "table"]);
  await box.fill("lether");
  await expectTexts("#hits mark", ["Leather"]);
  await box.fill("boot");
  await expectTexts("#hits li", ["Leather boots", "Rubber boots"]);
  await expectTexts("#hits mark", ["boots", "boots"]);
  await expectTexts("#brands li", ["Acme1", "Birch1"]);

  // The page searches once for each step, so the very next search must have the commit.
  sql("INSERT INTO products (id, name, brand, price) VALUES (0, 'Ski boots', 'Birch', 60)");
  await page.selectOption("#order select", { label: "Cheapest" });
  await expectTexts("#hits li", ["Rubber boots", "Ski boots", "Leather boots"]);

  await page.fill("#brands input[type=search]", "bir");
  await expectTexts("#brands li", ["Birch2"]);
  await page.click("#brands li input");
  await expectTexts("#hits li", ["Rubber boots", "Ski boots"]);
  await page.fill("#price .ais-RangeInput-input--min", "50");
  await page.click("#price button");
  await expectTexts("#hits li", ["Ski boots"]);
} finally {
  await browser.close();
  server.close();
}
