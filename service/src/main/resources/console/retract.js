// Denies an account and takes back its links, once the administrator has seen how many those are.

import { addressOf, go } from './address.js';
import { Api } from './api.js';
import { count, plural } from './format.js';
import { changeList } from './list-change.js';
import { spelled, visible } from './typed-id.js';
import { button, toast } from './widgets.js';

export function retractButton(api, account) {
  return button('Retract and deny', () => retractAndDeny(api, account));
}

export async function retractAndDeny(api, account) {
  const links = await countLinks(api, account);
  const reason = prompt(`Take back the ${plural(links, 'link')} of “${visible(account)}”, and reject every new one? `
    + 'This cannot be undone. Published windows stay as they are.\n\nYour reason, which the cluster keeps:');
  if (reason === null) {
    return;
  }
  const address = location.hash;
  // Links that came between the two would otherwise stay.
  toast('Waiting until every node denies it. This takes a few seconds.');
  await changeList('POST', 'v1/deny-list/add', { accounts: [account] });
  const key = crypto.getRandomValues(new BigUint64Array(2)).join('-');
  await changeList('POST', 'v1/retractions', { accounts: [account], reason }, { 'Idempotency-Key': key }).catch((error) => {
    throw new Error(`It is denied, but the retraction failed. ${error.message}`);
  });
  toast(`${spelled(account)} is denied, and its links are being taken back.`);
  if (location.hash === address) {
    go(addressOf('retractions', { window: null }));
  }
}

/** Counts them in the latest window, whichever one the view reads. */
async function countLinks(api, account) {
  let total = 0;
  let cursor = null;
  do {
    const part = await api.get('v1/account-links/count', { account, cursor });
    total += part.links;
    cursor = part.next;
    toast(`Counted ${count(total)} links.`);
  } while (cursor !== null);
  return total;
}
