// One account's ring: the tagged accounts near it, its picture, members, history and direct links.
// A case follows an account, because labels change.

import { addressOf, addressWith, go } from './address.js';
import { count, time } from './format.js';
import { drawGraph } from './graph-drawing.js';
import { endsOf } from './links.js';
import { fullMark } from './marks.js';
import { retractButton } from './retract.js';
import { historyCard } from './ring-history.js';
import { ownLinksCard } from './ring-links.js';
import { membersCard } from './ring-members.js';
import { nearCard, searchNear } from './ring-near.js';
import { tagCards } from './ring-tags.js';
import { linksToDraw, MAX_DRAWN_ACCOUNTS } from './ring-tree.js';
import { Ring } from './ring.js';
import { knownStatus } from './status.js';
import { accountInAddress } from './typed-id.js';
import {
  accountLink, button, card, columns, figures, form, heading, id, idInput, later, link, message,
} from './widgets.js';

export const title = 'Ring';
export const readsWindow = true;

export async function render({ api, params, summary }) {
  if (!params.account) {
    return [
      heading(title, form('Show its ring', (typed) => go(addressOf('ring', typed)), idInput('account', 'Account'))),
      message('Name an account', 'You will see every account that it is linked to, directly or through others.'),
    ];
  }
  const found = await accountInAddress(api, params, 'account', summary);
  const { account } = found;
  if (found.label === null) {
    return absent(found, summary.window);
  }
  const ring = new Ring(api, found, summary.window);
  const [page, history, { user }, { tags }] = await Promise.all([
    ring.members(MAX_DRAWN_ACCOUNTS), ring.history(MAX_DRAWN_ACCOUNTS), knownStatus(api), api.get('v1/tags', { window: ring.window }),
  ]);
  const [members, full] = await Promise.all([membersCard(ring, page), ring.fullAmong(endsOf(history.merges.map((merge) => merge.link)))]);
  const near = tags.length > 0 && searchNear(api, ring, params);
  const startOf = (window) =>
    (window === null ? '–' : link(addressWith({ window }), time(window * (summary.end - summary.start))));
  // After a retraction a history tells only of the merges that are left.
  const isWhole = summary.total_retractions === 0;
  return [
    heading(['Ring of ', id(account), found.full && fullMark()],
      button('Watch', () => go(addressOf('watchlists', { account, window: null }))),
      user.is_admin && retractButton(account),
      form('Why linked?', ({ to }) => go(addressOf('path', { from: account, to })), idInput('to', 'Another account'))),
    figures(
      ['Accounts', count(ring.size)],
      ['Label', accountLink(ring.label)],
      ['Main part began in the window from', history.formed_window === null && ring.size > 1 ? 'Not known' : startOf(history.formed_window)],
      [isWhole ? 'Last grew in the window from' : 'Last listed merge in the window from', startOf(history.merges[0]?.window ?? null)]),
    near && [nearCard(api, ring, near), tagCards(ring, params.tag, near)],
    columns('wide-left', drawingCard(ring, page.members, history.merges, summary), members),
    historyCard(api, ring, history, isWhole, full),
    ownLinksCard(api, ring, user),
  ];
}

function drawingCard(ring, members, merges, summary) {
  const addressFor = (to) => addressOf('path', { from: ring.account, to });
  const drawing = linksToDraw(ring, members, merges).then(async (links) =>
    drawGraph({ links, focus: ring.account, addressFor, newFrom: summary.start, full: await ring.fullAmong(endsOf(links)) }));
  const hint = ring.size > MAX_DRAWN_ACCOUNTS
    ? 'Too large to draw whole: these lead from the account to recent arrivals'
    : 'Choose an account to see why it is linked';
  return card({ name: 'drawing', title: 'The links that joined it', hint }, later('Tracing the links…', drawing));
}

function absent({ account, isRetracted, isKnown, isSeen }, window) {
  const title = `Account not found in window ${window}`;
  const toLatest = [link(addressWith({ window: null }), 'see its ring in the latest window'), '.'];
  if (isRetracted) {
    return message(title, id(account), ' was retracted. ', isSeen && ['A later link names it again: ', toLatest]);
  }
  const otherwise = isKnown ? 'A later one did, and it has been retracted since.' : 'Ids are compared exactly, so 7 and 007 differ.';
  return message(title, 'No link up to this window names ', id(account), '. ', isSeen ? ['A later one does: ', toLatest] : otherwise);
}
