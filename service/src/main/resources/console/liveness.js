// Words such as "Live" and "Healthy" speak of the present. They give way to a warning while the page may be out of date.

import { html } from './dom.js';
import { badge } from './widgets.js';

const claims = new WeakMap();
let doubt = null;

/** Shows an element only while nothing is in doubt. */
export function whileCurrent(claim) {
  const slot = html('span', { class: 'while-current' });
  claims.set(slot, claim);
  fill(slot);
  return slot;
}

/** Takes the `tone` and `text` of the warning, or null if the page is up to date. */
export function setDoubt(next) {
  if (next?.text !== doubt?.text) {
    doubt = next;
    document.querySelectorAll('.while-current').forEach(fill);
  }
}

function fill(slot) {
  slot.replaceChildren(doubt === null ? claims.get(slot) : badge(doubt.tone, doubt.text));
}
