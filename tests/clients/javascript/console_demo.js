// The console's demo in Chromium. What each pane should show is worked out from the table, with SQL.
import assert from "node:assert/strict";
import { openBrowser } from "./browser.js";
import { nodes, sql } from "./cluster.js";

const MARKUP = `<img src=x onerror="alert(1)"> <b>unicorn</b> &amp; '); DELETE FROM listings; --`;
const DOLLARS = new Intl.NumberFormat("en", { style: "currency", currency: "USD" });
const dollars = (cents) => DOLLARS.format(cents / 100).replace(".00", "");
const { browser, page, expectTexts } = await openBrowser();
const errors = [];
page.on("pageerror", (error) => errors.push(error));

/** The committed listings of vintage boots. */
function vintageBoots() {
  const lines = sql("SELECT id, price, seller_id, brand, title FROM listings WHERE category = 'Boots'").trim().split("\n");
  const rows = lines.map((line) => line.split("|")).filter((row) => row[4].startsWith("Vintage"));
  return rows.map(([id, price, seller, brand]) => ({ id, price: Number(price), seller, brand }));
}

async function expectPanes(rowsByPane) {
  const edges = [0, 5000, 10_000, 20_000, Infinity];
  for (const [pane, rows] of Object.entries(rowsByPane)) {
    const bands = edges.slice(1).map((to, at) => rows.filter(({ price }) => price >= edges[at] && price < to).length);
    await expectTexts(`#${pane} .total`, [`${rows.length} result${rows.length === 1 ? "" : "s"}`]);
    await expectTexts(`#${pane} .facet:first-child .count`, bands.map(String));
    const mean = rows.reduce((sum, { price }) => sum + price, 0) / rows.length;
    await expectTexts(`#${pane} .mean`, rows.length ? [dollars(mean)] : []);
  }
}

/** Presses a button of the seller's first hit, and returns that hit's id. */
async function pressOnFirstHit(name) {
  const id = await page.locator("#seller .hit").first().getAttribute("data-id");
  await page.locator(`#seller [data-id="${id}"]`).getByRole("button", { name }).press("Enter");
  return id;
}

async function endWith(button) {
  await page.click(button);
  await expectTexts("#seller-state", ["nothing uncommitted"]);
}

try {
  const adminKey = process.env.SNAPDEX_ADMIN_KEY;
  await page.goto(`${nodes[0]}/_console${adminKey ? `#key=${adminKey}` : ""}`);

  // The page opens on a search with a typo.
  const original = vintageBoots();
  assert(original.length > 20);
  await expectPanes({ seller: original, shopper: original, report: original });
  await expectTexts("#shopper .hit:first-child mark", ["Vintage", "boots"]);
  assert.equal(page.url(), `${nodes[0]}/_console`);

  const fellwick = original.filter(({ brand }) => brand === "Fellwick");
  await page.locator("#report .facet [title=Fellwick]").press("Space");
  await expectPanes({ seller: fellwick, shopper: fellwick, report: fellwick });
  // The button has been drawn again, and has kept the focus.
  await page.keyboard.press("Space");

  // All three panes sort and page together.
  const byPrice = original.toSorted((a, b) => b.price - a.price || a.id - b.id).map(({ price }) => dollars(price));
  const pages = Math.ceil(original.length / 4);
  await page.selectOption("#demo-sort", { label: "Highest price" });
  await expectTexts(".price", Array(3).fill(byPrice.slice(0, 4)).flat());
  await page.click("#next");
  await expectTexts(".price", Array(3).fill(byPrice.slice(4, 8)).flat());
  await expectTexts("#page-number", [`Page 2 of ${pages}`]);
  await page.click("#previous");
  await expectTexts("#shopper .price", byPrice.slice(0, 4));
  await page.click("#next");
  await expectTexts("#page-number", [`Page 2 of ${pages}`]);

  // Other words go back to the first page. These are a tag's value, and in no text.
  await page.fill("#demo-words", "Free Shipping");
  const tagged = sql("SELECT tags FROM listings").split("\n").filter((tags) => tags.includes("free shipping")).length;
  await expectTexts(".total", Array(3).fill(`${tagged} results`));
  await expectTexts("#page-number", [`Page 1 of ${Math.ceil(tagged / 4)}`]);

  // The old hits are marked for as long as the new words have no answer.
  let answer;
  const answering = new Promise((resolve) => (answer = resolve));
  await page.route("**/_search", (route) => answering.then(() => route.continue()));
  await page.fill("#demo-words", "vintge boots");
  await page.waitForFunction(() => globalThis.getComputedStyle(globalThis.panes, "::after").visibility === "visible");
  await page.waitForSelector("#panes[aria-busy=true]");
  answer();
  await page.selectOption("#demo-sort", { label: "Best match" });
  await expectPanes({ seller: original, shopper: original, report: original });
  await page.waitForSelector("#panes[aria-busy=false]");

  const halved = original.map((row) => ({ ...row, price: row.price / 2 }));
  await page.click("#halve");
  await expectPanes({ seller: halved, shopper: original, report: original });
  await expectTexts(".hit .badge", Array(4).fill("uncommitted"));
  await endWith("#rollback");
  await expectPanes({ seller: original, shopper: original, report: original });

  // A double click counts once, even if another row has come under the pointer.
  await page.dblclick("#halve");
  await expectPanes({ seller: halved });
  const deleted = await pressOnFirstHit("Delete");
  const rest = halved.filter(({ id }) => id !== deleted);
  await expectPanes({ seller: rest, shopper: original, report: original });
  await page.locator("#seller .hit").first().getByRole("button", { name: "Delete" }).dispatchEvent("click", { detail: 2 });
  await endWith("#commit");
  await expectPanes({ seller: rest, shopper: vintageBoots(), report: original });
  await expectTexts(`#report [data-id="${deleted}"] .badge`, ["since removed"]);
  // A reload keeps the report.
  const pinned = await page.locator("#report-state").textContent();
  await page.reload();
  await expectPanes({ seller: rest, shopper: rest, report: original });
  await expectTexts("#report-state", [pinned]);
  await page.click("#pin");
  await expectPanes({ seller: rest, shopper: rest, report: rest });

  if (process.env.HAS_VIEW) {
    const first = await pressOnFirstHit("Close shop");
    const closed = rest.find(({ id }) => id === first).seller;
    await expectPanes({ seller: rest.filter(({ seller }) => seller !== closed), shopper: rest, report: rest });
    await endWith("#rollback");
  }

  const edited = await pressOnFirstHit("Edit");
  await page.fill("#editor-title", MARKUP);
  await page.fill("#editor-price", "19.99");
  await page.keyboard.press("Enter");
  await page.fill("#demo-words", "unicron");
  const unicorn = [{ price: 1999 }];
  await expectPanes({ seller: unicorn, shopper: [], report: [] });
  await endWith("#commit");
  await expectPanes({ seller: unicorn, shopper: unicorn, report: [] });
  await expectTexts("#shopper h3, #shopper .price", [MARKUP, "$19.99"]);
  await expectTexts("#shopper h3 *", ["unicorn"]);
  assert.equal(sql(`SELECT title FROM listings WHERE id = ${edited}`).trim(), MARKUP);

  // The editor leaves alone a field that another transaction changes while it is open.
  await pressOnFirstHit("Edit");
  sql(`UPDATE listings SET title = 'unicorn lamp' WHERE id = ${edited}`);
  await page.fill("#editor-price", "5");
  await page.keyboard.press("Enter");
  await expectTexts("#seller-state", ["open transaction"]);
  // A commit that this page did not see succeed is not reported as a rollback.
  const headers = adminKey ? { authorization: `Bearer ${adminKey}` } : {};
  assert((await page.request.post(`${nodes[0]}/_demo/seller`, { headers: { ...headers, "content-type": "application/json" }, data: '"commit"' })).ok());
  await expectTexts("#seller-state", ["nothing uncommitted"]);
  await expectTexts("#demo-error", [""]);
  assert.equal(sql(`SELECT title, price FROM listings WHERE id = ${edited}`).trim(), "unicorn lamp|500");

  sql(`DELETE FROM listings WHERE id = ${edited}`);
  await expectPanes({ seller: [], shopper: [], report: [] });
  await page.fill("#demo-words", "leather hikin");
  await expectTexts("#shopper .hit:first-child mark", ["leather", "hiking"]);

  // A report whose pin has gone says so, and is not replaced until that is asked for.
  const { token } = JSON.parse(await page.evaluate('sessionStorage.getItem("snapdex-report")'));
  assert((await page.request.delete(`${nodes[0]}/_search/point_in_time`, { headers, data: { pit_id: token } })).ok());
  await page.reload();
  await expectTexts("#report .error", ["This report's snapshot has ended. Pin the present to start another."]);
  await page.click("#pin");
  await expectPanes({ report: vintageBoots() });
  assert.deepEqual(errors, []);
} finally {
  await browser.close();
}
