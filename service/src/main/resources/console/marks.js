// Marks the ids that are full and the links that do not bind, which explain why linked accounts can be in different rings.

import { html } from './dom.js';
import { knownStatus } from './status.js';
import { accountLink } from './widgets.js';

/** Resolves to those of some accounts that are full in a window. */
export async function fullAmong(api, accounts, window) {
  const { caps = {} } = await knownStatus(api);
  const found = Object.keys(caps).length > 0 && accounts.length > 0 ? await api.lookUp([...new Set(accounts)], window) : [];
  return new Set(found.filter(({ full }) => full).map(({ account }) => account));
}

/** Like `accountLink`, given the result of `fullAmong`. */
export function markedLink(account, full) {
  return [accountLink(account), full.has(account) && fullMark()];
}

export function fullMark() {
  return mark('full', 'It has had more neighbours than its cap allows, so its later links do not bind.');
}

/** Returns nothing for a link that binds. */
export function unboundMark({ binds }) {
  return binds === false && mark('does not bind', 'It puts nobody into a ring: its kind may not, or one of its ends was full.');
}

function mark(text, meaning) {
  return html('span', { class: 'badge warning mark', title: meaning }, text);
}
