// One account's ring: its picture, members and history. A case follows an account, because labels change.

import { addressOf, addressWith, go } from './address.js';
import { count, time } from './format.js';
import { drawGraph } from './graph-drawing.js';
import { historyCard } from './ring-history.js';
import { membersCard } from './ring-members.js';
import { linksToDraw, MAX_DRAWN_ACCOUNTS } from './ring-tree.js';
import { Ring } from './ring.js';
import { unpadded } from './typed-id.js';
import {
  accountLink, button, card, columns, figures, form, heading, id, idInput, later, link, message, note,
} from './widgets.js';

export const title = 'Ring';
export const readsWindow = true;

export async function render({ api, params: { account }, summary }) {
  if (!account) {
    return [
      heading(title, form('Show its ring', (params) => go(addressOf('ring', params)), idInput('account', 'Account'))),
      message('Name an account', 'You will see every account that it is linked to, directly or through others.'),
    ];
  }
  const ring = await Ring.of(api, account, summary.window);
  if (ring === null) {
    return unseen(account, summary.window);
  }
  const [page, history] = await Promise.all([ring.members(MAX_DRAWN_ACCOUNTS), ring.history(MAX_DRAWN_ACCOUNTS)]);
  const startOf = (window) =>
    (window === null ? '–' : link(addressWith({ window }), time(window * (summary.end - summary.start))));
  return [
    heading(['Ring of ', id(account)],
      button('Watch', () => go(addressOf('watchlists', { account }))),
      form('Why linked?', ({ to }) => go(addressOf('path', { from: account, to })), idInput('to', 'Another account'))),
    figures(
      ['Accounts', count(ring.size)],
      ['Label', accountLink(ring.label)],
      ['Main part began in the window from', startOf(history.formed_window)],
      ['Last grew in the window from', startOf(history.merges[0]?.window ?? null)]),
    columns('wide-left', drawingCard(ring, page.members, history.merges, summary), membersCard(ring, page)),
    historyCard(ring, history),
  ];
}

function drawingCard(ring, members, merges, summary) {
  const addressFor = (to) => addressOf('path', { from: ring.account, to });
  const drawing = linksToDraw(ring, members, merges).then((links) => (links.length === 0 && ring.size > 1
    ? note('Its recent arrivals are all over 10,000 links away, so there is nothing to draw.')
    : drawGraph({ links, focus: ring.account, addressFor, newFrom: summary.start })));
  const hint = ring.size > MAX_DRAWN_ACCOUNTS
    ? 'Too large to draw whole: these lead from the account to recent arrivals'
    : 'Choose an account to see why it is linked';
  return card({ name: 'drawing', title: 'The links that joined it', hint }, later('Tracing the links…', drawing));
}

function unseen(account, window) {
  const trimmed = unpadded(account);
  return message('Account not found',
    `No link up to window ${window} names `, id(account), '. Ids are compared exactly, so 7 and 007 differ.',
    trimmed !== account && trimmed !== '' && [' Without its spaces, it is ', accountLink(trimmed), '.']);
}
