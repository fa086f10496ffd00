// Starts the console: asks for a key if the node wants one, polls the status, and switches pages.

/** @import { Status } from "./types.js" */
import { HttpError, hasKey, needsAnotherKey, poll, rememberKey, request } from "./api.js";
import { showCluster } from "./cluster_page.js";
import { SELLER_PATH, openDemoPage } from "./demo_page.js";
import { byId, show } from "./dom.js";
import { reason } from "./format.js";
import { updatePlots } from "./plot.js";
import { listIndexes, openSearchPage } from "./search_page.js";

/** @type {Status | undefined} */
let status;
/** @type {"absent" | "locked" | "open" | undefined} Unknown until the node has accepted the key. */
let demo;

async function update() {
  try {
    status = /** @type {Status} */ (await request("GET", "_status"));
    showHealth(status.health, status.health, "");
    showCluster(status);
    listIndexes(status);
    if (!demo) {
      demo = await findDemo();
      showPage();
    }
    await updatePlots(status);
  } catch (error) {
    if (needsAnotherKey(error)) {
      demo = undefined;
      showHealth("yellow", "needs a key", "");
      askForKey(hasKey() ? "That is neither the search key nor the admin key of this cluster." : "");
    } else {
      showHealth("red", "no answer", `This node does not answer (${reason(error)}), so this page may be out of date. Try another node's console.`);
    }
  }
}

/**
 * @param {string} colour
 * @param {string} text
 * @param {string} warning
 */
function showHealth(colour, text, warning) {
  Object.assign(byId("health"), { className: `state ${colour}`, textContent: text });
  show(byId("unreachable"), warning);
}

async function findDemo() {
  try {
    await request("GET", SELLER_PATH);
    return "open";
  } catch (error) {
    if (needsAnotherKey(error)) return "locked";
    if (error instanceof HttpError && error.status === 400) return "absent";
    throw error;
  }
}

function showPage() {
  if (!demo) return;
  const pages = demo === "absent" ? ["cluster", "search"] : ["demo", "cluster", "search"];
  const page = pages.find((name) => location.hash === `#${name}`) ?? pages[0];
  byId("demo-link").hidden = demo === "absent";
  for (const name of pages) byId(`${name}-link`).ariaCurrent = name === page ? "page" : null;
  if (page === "demo" && demo === "locked") return askForKey("The demo changes rows, so it needs the admin key.");
  reveal(`${page}-page`);
  if (page === "search") openSearchPage();
  if (page === "demo") openDemoPage(status?.indexes.some(({ name }) => name === "catalogue") ? "catalogue" : "listings");
}

/** @param {string} complaint */
function askForKey(complaint) {
  show(byId("login-error"), complaint);
  if (!byId("login").hidden) return;
  reveal("login");
  byId("key").focus();
}

/** @param {string} shown */
function reveal(shown) {
  for (const id of ["login", "demo-page", "search-page", "cluster-page"]) byId(id).hidden = id !== shown;
}

/** The link that `snapdex dev` prints may end with a key, which should not stay in the address bar. */
function takeKeyFromLink() {
  const key = new URLSearchParams(location.hash.slice(1)).get("key");
  if (!key) return;
  rememberKey(key);
  demo = undefined;
  history.replaceState(null, "", location.pathname);
}

byId("login").onsubmit = (event) => {
  event.preventDefault();
  rememberKey(byId("key", HTMLInputElement).value);
  byId("login", HTMLFormElement).reset();
  demo = undefined;
  update();
};
addEventListener("hashchange", () => {
  takeKeyFromLink();
  showPage();
});
takeKeyFromLink();
poll(update);
