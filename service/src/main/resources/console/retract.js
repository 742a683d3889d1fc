// Denies an account and takes back its links, once the administrator has seen how many those are.

import { addressOf, go, untilAddressChanges } from './address.js';
import { Api } from './api.js';
import { isDenied } from './deny-list.js';
import { count, plural } from './format.js';
import { isUnderWay, placeOrder } from './retract-orders.js';
import { reasonNaming, retractionsOf } from './retraction-names.js';
import { accountMeantBy, spelled, visible } from './typed-id.js';
import { button, toast } from './widgets.js';

const MAX_REASON_BYTES = 2000;

export function retractButton(account) {
  return button('Retract and deny', () => retractAndDeny(apiOfAddress(), account));
}

export async function retractTyped(typed) {
  const api = apiOfAddress();
  await retractAndDeny(api, (await accountMeantBy(api, typed)).account);
}

/** A view's own calls end whenever it is read again, which must not cancel what its user has begun. */
function apiOfAddress() {
  return new Api(untilAddressChanges());
}

async function retractAndDeny(api, account) {
  if (isUnderWay(account)) {
    throw new Error(`Retract and deny of ${spelled(account)} is already under way.`);
  }
  const earlier = await retractionsOf(api, account);
  if (earlier.some(({ state }) => state === 'pending') && await isDenied(api, account)) {
    throw new Error(`${spelled(account)} is already denied, and its links are being taken back.`);
  }
  const links = await countLinks(api, account).catch(async (error) => {
    if (error.isRetracted) {
      const rest = await isDenied(api, account) ? ' and denied' : ', but not on the deny-list. Add it in Hubs';
      throw new Error(`${spelled(account)} is already retracted${rest}.`);
    }
    throw error;
  });
  const typed = prompt(`Take back the ${plural(links, 'link')} of “${visible(account)}” and any that are not published yet, `
    + 'and reject every new one? This cannot be undone. Published windows stay as they are.\n\nYour reason, which the cluster keeps:');
  if (typed === null) {
    return;
  }
  const reason = reasonNaming(account, typed);
  if (new TextEncoder().encode(reason).length > MAX_REASON_BYTES) {
    throw new Error(`Nothing was changed. The reason and the id may have ${count(MAX_REASON_BYTES)} bytes together.`);
  }
  const address = location.hash;
  if (await placeOrder({ account, reason, earlier: earlier.length }) && location.hash === address) {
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
