// Takes back one link, or all of an account's, once the administrator has seen what that would do.

import { addressOf, go, untilAddressChanges } from './address.js';
import { Api } from './api.js';
import { isDenied } from './deny-list.js';
import { html } from './dom.js';
import { count, plural } from './format.js';
import { describeLink } from './links.js';
import { changeList } from './list-change.js';
import { isUnderWay, placeOrder, showAboveViews } from './retract-orders.js';
import { askToRetract } from './retract-question.js';
import { keyOfLink, reasonNaming, reasonNamingLink, retractionsOf, retractionsOfLink } from './retraction-names.js';
import { accountMeantBy, spelled } from './typed-id.js';
import { button, id, toast } from './widgets.js';

export function retractButton(account) {
  return button('Retract and deny', () => retractAndDeny(apiOfAddress(), account));
}

export function retractLinkButton({ src, dst, kind }) {
  // Either way round it is one link, which must come to one key.
  const [first, second] = [src, dst].toSorted();
  return button('Retract', () => retractLink(apiOfAddress(), { src: first, dst: second, kind }));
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
  const reason = await askToRetract(api, {
    title: 'Retract and deny an account',
    text: [`Take back the ${plural(links, 'link')} of `, id(account), ' and any that are not published yet, and reject every new one?'],
    action: 'Retract and deny',
    removal: { accounts: [account] },
    reasonFor: (typed) => reasonNaming(account, typed),
  });
  const address = location.hash;
  if (reason !== null && await placeOrder({ account, reason, earlier: earlier.length })) {
    showProgressIfAt(address);
  }
}

async function retractLink(api, link) {
  const earlier = await retractionsOfLink(api, link);
  if (earlier.some(({ state }) => state === 'pending')) {
    throw new Error('This link is already being taken back.');
  }
  const removal = { links: [link] };
  const reason = await askToRetract(api, {
    title: 'Retract one link',
    text: ['Take back the link ', describeLink(link), '? Their links of other kinds stay. If it is sent again later, it counts again.'],
    action: 'Retract the link',
    removal,
    reasonFor: (typed) => reasonNamingLink(link, typed),
  });
  if (reason === null) {
    return;
  }
  const address = location.hash;
  const title = (state) => html('b', {}, 'The retraction of the link ', describeLink(link), ` ${state}. `);
  const hide = showAboveViews(() => title('is not confirmed yet'));
  try {
    await changeList('POST', 'v1/retractions', { ...removal, reason }, { 'Idempotency-Key': keyOfLink(link, earlier.length) });
  } catch (error) {
    // The key has a retraction with another reason, so a colleague was first.
    if (error.status === 422) {
      throw new Error('Somebody else has just retracted this link.', { cause: error });
    }
    const dismiss = showAboveViews(() => [title('is not confirmed'), error.message, button('Dismiss', () => dismiss())]);
    return;
  } finally {
    hide();
  }
  toast('The link is being taken back.');
  showProgressIfAt(address);
}

function showProgressIfAt(address) {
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
    if (cursor !== null) {
      toast(`Counted ${count(total)} links so far.`);
    }
  } while (cursor !== null);
  return total;
}
