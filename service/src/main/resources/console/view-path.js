// Why two accounts are linked: the real links that lead from one to the other.

import { addressOf, go } from './address.js';
import { exportButton } from './csv.js';
import { count, plural, time } from './format.js';
import { drawGraph } from './graph-drawing.js';
import { LINK_HEADER, aboutTimes, linkColumns, linkRow } from './links.js';
import { accountInAddress } from './typed-id.js';
import { accountLink, card, figures, form, heading, id, idInput, message, table } from './widgets.js';

export const title = 'Path';
export const readsWindow = true;

const MAX_SHORT_LINKS = 23;
const MAX_DRAWN_LINKS = 143;
const MAX_LISTED_LINKS = 1000;

export async function render({ api, params: { from, to }, summary }) {
  const ask = form('Find the path', (ends) => go(addressOf('path', ends)),
    idInput('from', 'From account', from), idInput('to', 'To account', to));
  return [
    heading('Why are they linked?', ask),
    from && to
      ? await answer(api, { from, to }, summary)
      : message('Name two accounts', 'You will see the links that lead from one to the other.'),
  ];
}

async function answer(api, typed, summary) {
  const { window } = summary;
  const ends = await Promise.all(['from', 'to'].map((end) => accountInAddress(api, typed, end, summary)));
  const [from, to] = ends.map(({ account }) => account);
  if (ends.some(({ label }) => label === null)) {
    return message(`Account not found in window ${window}`, ends.map(whereabouts));
  }
  const { connected, links, earliest } = await api.get('v1/path', { from, to, window });
  if (!connected) {
    return message(`Not linked in window ${window}`, ends.map(whereabouts));
  }
  if (links === null) {
    return message('Linked, by a path of over 10,000 links', ends.map(whereabouts));
  }
  if (links.length === 0) {
    return message('That is one account', whereabouts(ends[0]));
  }
  const step = { title: 'Step', cell: (_, index) => index + 1 };
  const hint = aboutTimes(earliest)
    + (links.length > MAX_LISTED_LINKS ? ` Steps 1 to ${count(MAX_LISTED_LINKS)}; the export has all.` : '');
  const actions = exportButton(`path-window-${window}`, LINK_HEADER, () => links.map(linkRow));
  return [
    figures(
      ['Path', plural(links.length, 'link')],
      [earliest ? 'First linked (UTC)' : 'Linked at the latest by (UTC)', time(Math.max(...links.map((link) => link.time)))],
      ['Ring', accountLink(ends[0].label)],
      ['Accounts in the ring', count(ends[0].size)]),
    links.length <= MAX_DRAWN_LINKS && card(
      { name: links.length > MAX_SHORT_LINKS ? 'drawing' : 'short-drawing', title: 'Path',
        hint: 'A shorter one may exist.' },
      drawGraph({ links, focus: from, goal: to, addressFor: (account) => addressOf('ring', { account }) })),
    card({ name: 'steps', title: 'Links, in order', hint, actions },
      table([step, ...linkColumns((link) => link)], links.slice(0, MAX_LISTED_LINKS))),
  ];
}

function whereabouts({ account, label, size, isRetracted }) {
  if (isRetracted) {
    return [id(account), ' was retracted. '];
  }
  return label === null
    ? ['No link up to this window names ', id(account), '. ']
    : [accountLink(account), ' is in ring ', id(label), ` of ${plural(size, 'account')}. `];
}
