// Asks before a retraction, and first shows what it would do to the rings of the latest window.

import { untilAddressChanges } from './address.js';
import { pause } from './api.js';
import { html } from './dom.js';
import { count, plural } from './format.js';
import { button, id, mayPass, note, table } from './widgets.js';

const MAX_REASON_BYTES = 2000;
const SHOWN_PIECES = 100;
const LOOKUP_IDS = 5000;
const CHECK_AGE_MS = 1000;

/**
 * Resolves to the reason to store, which `reasonFor` makes of the typed one, or to null if the user declines or goes elsewhere.
 * `removal` has one of a retraction's `accounts` or `links`.
 */
export function askToRetract(api, { title, text, action, removal, reasonFor }) {
  const outlook = html('div', { class: 'outlook', 'aria-busy': 'true', 'aria-live': 'polite' });
  const reason = html('input', { name: 'reason', autocomplete: 'off', autofocus: true });
  const agree = html('button', { class: 'primary', value: 'retract', disabled: true }, action);
  const dialog = html('dialog', { id: 'question', 'aria-label': title }, html('form', { method: 'dialog' },
    html('h2', {}, title), html('p', {}, text, ' This cannot be undone. Published windows stay as they are.'), outlook,
    html('label', {}, 'Your reason, which the cluster keeps', reason),
    html('div', { class: 'actions' }, agree, html('button', { type: 'button', click: () => dialog.close() }, 'Cancel'))));
  reason.addEventListener('input', () => {
    const isTooLong = new TextEncoder().encode(reasonFor(reason.value)).length > MAX_REASON_BYTES;
    reason.setCustomValidity(isTooLong ? `The reason and the ids may have ${count(MAX_REASON_BYTES)} bytes together.` : '');
  });
  showOutlook(api, removal, outlook, agree);
  untilAddressChanges().addEventListener('abort', () => dialog.close());
  document.body.append(dialog);
  dialog.showModal();
  return new Promise((resolve) => dialog.addEventListener('close', () => {
    dialog.remove();
    resolve(dialog.returnValue === 'retract' ? reasonFor(reason.value) : null);
  }));
}

/** Fills the outlook with a preview, and adds a warning once that is no longer of the latest window. */
async function showOutlook(api, removal, outlook, agree) {
  const again = () => [' ', button('Work it out again', () => void showOutlook(api, removal, outlook, agree))];
  outlook.replaceChildren(note('Working out which rings would come apart…'));
  [outlook.ariaBusy, agree.disabled] = ['true', true];
  // A junk hub may be too large for a preview, and must still be possible to retract.
  const { content, window, isGone = false } = await preview(api, removal).catch((error) => ({
    content: note(html('b', {}, 'It is not known which rings would come apart. '), error.message, mayPass(error) && again()),
  }));
  outlook.replaceChildren(content);
  [outlook.ariaBusy, agree.disabled] = ['false', isGone];
  while (window !== undefined && content.isConnected) {
    await pause(CHECK_AGE_MS);
    if (content.isConnected && (await api.latestSummary().catch(() => null))?.window > window) {
      return content.append(note(html('b', {}, 'Later windows have been published, so this may have changed.'), again()));
    }
  }
}

/** The links that bind an account, like the two ends of one that binds, are all in one ring. So no other can come apart. */
async function preview(api, removal) {
  // This comes first, since one that is applied between the two calls would be in neither.
  const pending = (await api.get('v1/retractions')).retractions.filter(({ state, expiry }) => state === 'pending' && !expiry).length;
  const { window, links, complete, pieces } = await api.send('POST', 'v1/retractions/preview', removal);
  const [pair] = removal.links ?? [];
  if (pair !== undefined && links === 0) {
    return { content: note(html('b', {}, `This link is already gone in window ${window}, the latest.`)), isGone: true };
  }
  const [ring, other = ring] = await api.lookUp(pair === undefined ? removal.accounts : [pair.src, pair.dst], window);
  const isCut = ring.label !== null && ring.label === other.label;
  const own = isCut ? await piecesOf(api, ring.label, pieces, window) : [];
  const left = ring.size - (pair === undefined ? 1 : 0);
  const rest = complete || !isCut ? 0 : own.reduce((sum, { size }) => sum - size, left);
  const layout = [
    { title: 'Would be the ring', cell: ({ label }) => id(label) },
    { title: 'Accounts', numeric: true, cell: ({ size }) => count(size) },
  ];
  const content = html('div', {},
    note(verdict(ring, own, rest)),
    own.length + Math.sign(rest) > 1 && table(layout, own.slice(0, SHOWN_PIECES)),
    note(own.length > SHOWN_PIECES && `These are the largest ${SHOWN_PIECES}. `,
      rest > 0 && `${plural(rest, 'account')} were too many to follow, and may or may not stay together. `,
      `Worked out for window ${window}.`),
    pending > 0 && note(html('b', {}, `${plural(pending, 'retraction')} ${pending === 1 ? 'is' : 'are'} pending, and not counted here. `),
      'Together with this one, more may come apart.'));
  return { content, window };
}

/** Links that do not bind lead to other rings, which the preview lists too. */
async function piecesOf(api, label, pieces, window) {
  const own = [];
  for (let from = 0; from < pieces.length; from += LOOKUP_IDS) {
    const some = pieces.slice(from, from + LOOKUP_IDS);
    const rings = await api.lookUp(some.map((piece) => piece.label), window);
    own.push(...some.filter((_, index) => rings[index].label === label));
  }
  return own;
}

function verdict({ label, size }, pieces, rest) {
  const says = (...words) => html('b', {}, 'Ring ', id(label), ` of ${plural(size, 'account')} `, words);
  if (rest > 0) {
    return pieces.length > 0 ? says(`would come apart into at least ${plural(pieces.length + 1, 'ring')}.`) : says('may come apart.');
  }
  if (pieces.length > 1) {
    return says(`would come apart into ${plural(pieces.length, 'ring')}.`);
  }
  return [html('b', {}, 'No ring would come apart.'),
    pieces.length === 1 && [' Ring ', id(label), ` would keep ${count(pieces[0].size)} of its ${plural(size, 'account')}.`]];
}
