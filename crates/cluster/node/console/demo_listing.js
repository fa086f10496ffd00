// One of the demo's listings as a shop would show it, and the seller's buttons that change it.

/** @import { Hit } from "./types.js" */
import { button, byId, element } from "./dom.js";
import { dollars } from "./format.js";
import { highlighted } from "./search.js";

/** @typedef {(statement: object) => void} Write Runs a statement in the seller's transaction. */

/**
 * @param {Hit} hit
 * @param {string | undefined} difference How it differs from the listing that a shopper sees.
 * @param {HTMLElement | false} actions
 */
export function renderListing(hit, difference, actions) {
  const { price, condition, colours } = hit._source ?? {};
  const facts = [...highlighted(hit, "brand"), ` · ${condition ?? ""} · `, ...highlighted(hit, "seller")];
  const listing = element(
    "li",
    difference ? "hit changed" : "hit",
    element("h3", "", ...highlighted(hit, "title")),
    element("p", "facts", ...facts),
    element("span", "price", dollars(price)),
    element(
      "div",
      "variants",
      ...(colours ?? []).map(swatch),
      element("span", "sizes", ...highlighted(hit, "sizes")),
      difference && element("span", "badge", difference),
      actions,
    ),
  );
  listing.dataset.id = hit._id;
  return listing;
}

/**
 * @param {Hit} hit
 * @param {boolean} hasSellers Whether sellers have a table of their own.
 * @param {Write} write
 */
export function renderActions(hit, hasSellers, write) {
  const id = Number(hit._id);
  const { seller_id } = hit._source ?? {};
  // A larger id would be rounded to another row's.
  if (!Number.isSafeInteger(id)) return false;
  return element(
    "span",
    "actions",
    button(`edit-${id}`, () => openEditor(hit, write), "Edit"),
    button(`delete-${id}`, () => write({ delete: { id } }), "Delete"),
    hasSellers && Number.isSafeInteger(seller_id) && button(`close-${id}`, () => write({ close_shop: { seller_id } }), "Close shop"),
  );
}

/** @param {string} colour */
function swatch(colour) {
  const dot = Object.assign(element("span", "swatch"), { title: colour, role: "img" });
  dot.style.backgroundColor = colour;
  return dot;
}

/**
 * @param {Hit} hit
 * @param {Write} write
 */
function openEditor(hit, write) {
  const editor = byId("editor", HTMLDialogElement);
  const title = byId("editor-title", HTMLInputElement);
  const price = byId("editor-price", HTMLInputElement);
  title.value = hit._source?.title;
  price.valueAsNumber = hit._source?.price / 100;
  const shown = { title: title.value, price: price.value };
  byId("editor-cancel").onclick = () => editor.close();
  byId("editor-form").onsubmit = () => {
    // A field that was not touched is not sent, since it may have changed while the editor was open.
    const changes = {
      ...(title.value !== shown.title && { title: title.value }),
      ...(price.value !== shown.price && { price: Math.round(price.valueAsNumber * 100) }),
    };
    if (Object.keys(changes).length > 0) write({ edit: { id: Number(hit._id), ...changes } });
  };
  editor.showModal();
}
