// The console of a cluster with TLS, keys and no demo, in Chromium.
import assert from "node:assert/strict";
import { openBrowser } from "./browser.js";
import { key, nodes, sql } from "./cluster.js";

// The test's authority is not in Chromium's store.
const { browser, page, expectTexts } = await openBrowser({ ignoreHTTPSErrors: true, viewport: { width: 400, height: 800 } });
const errors = [];
page.on("pageerror", (error) => errors.push(error));

async function logIn(text) {
  await page.fill("#key", text);
  await page.keyboard.press("Enter");
}

async function expectToFitTheWindow() {
  assert.equal(await page.evaluate("document.documentElement.scrollWidth"), 400);
}

try {
  await page.goto(`${nodes[0].replace("http", "https")}/_console#search`);
  await logIn("wrong");
  await page.getByText("neither the search key nor the admin key").waitFor();
  await logIn(key);
  await page.waitForSelector("#no-index");
  await expectTexts("nav a:visible", ["Search", "Cluster"]);

  sql(`CREATE TABLE books (id bigint PRIMARY KEY, title text, author text, pages integer, in_print boolean, work_id bigint, kilos real);
    INSERT INTO books VALUES (1, 'The <i>Whale</i>', '<u>Melville</u>', 600, true, 9007199254740993, NULL),
      (2, 'The Sea-Wolf', 'Jack London', 350, true, NULL, 'NaN'), (3, 'White Fang', 'Jack London', 250, false, NULL, 0.4)`);
  sql(`SELECT snapdex.create_index('books', '{"settings": {"number_of_shards": 2}, "mappings": {"properties": {
    "title": {"type": "text"}, "author": {"type": "keyword"}, "pages": {"type": "integer"},
    "in_print": {"type": "boolean"}, "work_id": {"type": "long"}, "kilos": {"type": "float"}}}}')`);
  await expectTexts("#results legend", ["author", "pages", "in_print", "kilos"]);
  await expectTexts("#results .facet:last-child .value", ["Under 0.2", "0.2 to 0.4", "0.4 to 0.8", "0.8 and up"]);
  await page.click("#results [title='Jack London']");
  await expectTexts("#results h3", ["The Sea-Wolf", "White Fang"]);
  await page.click("#results [title=false]");
  await expectTexts("#results h3", ["White Fang"]);

  await page.reload();
  await page.selectOption("#sort", { label: "pages, ascending" });
  await expectTexts("#results h3", ["White Fang", "The Sea-Wolf", "The <i>Whale</i>"]);
  // Two of these words are a keyword's value.
  await page.fill("#words", "jack london wolf");
  await expectTexts("#results h3", ["The Sea-Wolf"]);
  await page.fill("#words", "whlae");
  await expectTexts("#results h3, #results dd", ["The <i>Whale</i>", "<u>Melville</u>", "600", "true", "9007199254740993"]);
  await expectTexts("#results :is(mark, i, u)", ["Whale"]);
  await expectToFitTheWindow();

  // The next search follows a column that has been renamed.
  sql("ALTER TABLE books RENAME author TO writer");
  await page.fill("#words", "");
  await expectTexts("#results legend", ["writer", "pages", "in_print", "kilos"]);

  await page.click("#json summary");
  await page.fill("#json-body", '{"query": {"term": {"publisher": "x"}}}');
  await page.getByRole("button", { name: "Send" }).click();
  await page.locator("#json-response", { hasText: /"reason".*publisher/ }).waitFor();

  await page.click("#cluster-link");
  await expectTexts("#health", ["green"]);
  await expectTexts("#shards .leader", ["leader", "leader"]);
  await page.request.post(new URL("/books/_search/point_in_time?keep_alive=30m", page.url()).href, {
    headers: { authorization: `Bearer ${key}` },
  });
  sql("UPDATE books SET title = title || '!'");
  await expectTexts("#snapshots .note", ["Snapshots keep 3 old row versions in books."]);
  await page.locator("#snapshots td", { hasText: /pin.*books/ }).waitFor();

  const writer = setInterval(() => sql("UPDATE books SET pages = pages + 1; SELECT snapdex.search('books', '{}')"), 500);
  try {
    await page.locator(".plot", { hasText: /Their latency[\d.,]+ ms p50/ }).waitFor();
    await page.locator(".plot", { hasText: /Their wait for the shards[\d.,]+ ms p50/ }).waitFor();
  } finally {
    clearInterval(writer);
  }

  process.kill(Number(process.env.NODE_3_PID), "SIGKILL");
  await expectTexts("#health", ["yellow"]);
  await page.locator(".problem.yellow", { hasText: "node-3" }).first().waitFor();
  await expectTexts("#shards .red", ["away", "away"]);
  await expectToFitTheWindow();

  sql(`CREATE TABLE accounts (id bigint PRIMARY KEY, amount numeric(38, 18), size jsonb, note text);
    INSERT INTO accounts VALUES (1, 1.123456789012345678, '{"length": 0}', 'paid')`);
  sql(`SELECT snapdex.create_index('accounts', '{"mappings": {"properties": {
    "amount": {"type": "scaled_float", "scaling_factor": 1e18}, "size": {"properties": {"length": {"type": "long"}}}, "note": {"type": "text"}}}}')`);
  await page.getByRole("link", { name: "Search" }).click();
  await page.reload();
  await expectTexts("#results dd", ["1.123456789012345678", '{"length":0}']);
  sql(`SELECT snapdex.rebuild_index('accounts', '{"mappings": {"_source": {"enabled": false}, "properties": {"note": {"type": "text"}}}}')`);
  await page.reload();
  await expectTexts("#results .total, #results dd", ["1 result"]);

  // This page's own node falls silent, and then refuses connections.
  const other = `${nodes[1].replace("http", "https")}/_console#search`;
  let refuse;
  const refusing = new Promise((resolve) => (refuse = resolve));
  await page.route("**/_status", (route) => refusing.then(() => route.abort()));
  await expectTexts("#health", ["waiting"]);
  refuse();
  await expectTexts("#health", ["no answer"]);
  assert.equal(await page.getByRole("link", { name: "node-2" }).getAttribute("href"), other);
  assert.deepEqual(errors, []);
} finally {
  await browser.close();
}
