// Starts the console: asks for a key if the node wants one, polls the status, and switches pages.

/** @import { Member, Status } from "./types.js" */
import { HttpError, hasKey, needsAnotherKey, poll, rememberKey, request } from "./api.js";
import { showCluster } from "./cluster_page.js";
import { SELLER_PATH, openDemoPage } from "./demo_page.js";
import { byId, element, show } from "./dom.js";
import { reason } from "./format.js";
import { updatePlots } from "./plot.js";
import { listIndexes, openSearchPage } from "./search_page.js";

/** The status takes up to 4 s while the nodes elect new leaders. */
const SILENCE_MS = 5000;

/** @type {Status | undefined} */
let status;
/** @type {"absent" | "locked" | "open" | undefined} Unknown until the node has accepted the key. */
let demo;
/** @type {Map<string, URL>} The console of each node that has answered since this page was loaded. */
const consoles = new Map();

async function update() {
  const silence = setTimeout(() => showSilence("yellow", "waiting", "This node is slow to answer"), SILENCE_MS);
  try {
    status = /** @type {Status} */ (await request("GET", "_status"));
    showHealth(status.health, status.health);
    rememberConsoles(status.nodes);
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
      showHealth("yellow", "needs a key");
      askForKey(hasKey() ? "That is neither the search key nor the admin key of this cluster." : "");
    } else {
      showSilence("red", "no answer", `This node does not answer (${reason(error)})`);
    }
  } finally {
    clearTimeout(silence);
  }
}

/**
 * @param {string} colour
 * @param {string} text
 * @param {...(Node | string)} warning
 */
function showHealth(colour, text, ...warning) {
  Object.assign(byId("health"), { className: `state ${colour}`, textContent: text });
  byId("cluster-page").classList.toggle("outdated", warning.length > 0);
  show(byId("unreachable"), ...warning);
}

/**
 * Warns that this node is silent, and links to the others. The links have no key, because from the
 * browser's network such an address might be another machine's.
 * @param {string} colour
 * @param {string} text
 * @param {string} trouble
 */
function showSilence(colour, text, trouble) {
  const others = [...consoles].filter(([, url]) => url.host !== location.host);
  const links = others.flatMap(([name, url]) => [" ", Object.assign(element("a", "", name), { href: url.href + location.hash })]);
  showHealth(colour, text, `${trouble}, so this page may be out of date.`, links.length ? " Try another node:" : "", ...links);
}

/** @param {Member[]} nodes */
function rememberConsoles(nodes) {
  for (const { name, http, address } of nodes) {
    // A node that listens on every interface is looked for at the host that its peers know.
    const host = http?.replace(/^(0\.0\.0\.0|\[::\])(?=:)/, address.replace(/:\d+$/, ""));
    const url = `${location.protocol}//${host}/_console`;
    if (host && URL.canParse(url)) consoles.set(name, new URL(url));
  }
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
