// An account's own links, a page at a time.

import { exportButton } from './csv.js';
import { html } from './dom.js';
import { time } from './format.js';
import { markedKind } from './links.js';
import { fullAmong, markedLink } from './marks.js';
import { retractLinkButton } from './retract.js';
import { button, card, later, note, table } from './widgets.js';

const PAGE = 100;
const EXPORTED = 100_000;

const layoutFor = (full, user) => [
  { title: 'Linked to', cell: ({ dst }) => markedLink(dst, full) },
  { title: 'Kind', cell: markedKind },
  { title: 'First seen (UTC)', minor: true, cell: (link) => time(link.time) },
  { title: 'Last seen (UTC)', minor: true, cell: (link) => (link.last_time === null ? 'Also later' : time(link.last_time)) },
  ...user.is_admin ? [{ title: '', numeric: true, cell: retractLinkButton }] : [],
];

export function ownLinksCard(api, { account, window }, user) {
  const read = (limit, cursor) => api.get('v1/account-links', { account, window, limit, cursor });
  const body = html('div', { class: 'paged' });
  const pages = [];

  async function show(index) {
    pages[index] ??= await read(PAGE, pages[index - 1]?.next);
    const { links, next, complete } = pages[index];
    const full = await fullAmong(api, links.map(({ dst }) => dst), window);
    body.replaceChildren(table(layoutFor(full, user), links, 'It has no links left.'), html('div', { class: 'pager' },
      !complete && note('This cluster lacks the links from before it had a link store.'),
      index > 0 && button('Previous', () => show(index - 1)),
      next !== null && button('Next', () => show(index + 1))));
    return body;
  }

  async function allRows() {
    const { links, next } = await read(EXPORTED);
    if (next !== null) {
      throw new Error('These are too many links. The command "windlass links ID" exports any number.');
    }
    return links.map((link) =>
      [link.src, link.dst, link.kind, new Date(link.time), link.last_time === null ? '' : new Date(link.last_time), link.binds !== false]);
  }

  const actions = exportButton(`own-links-window-${window}`, ['src', 'dst', 'kind', 'time', 'last_time', 'binds'], allRows);
  return card({ name: 'own-links', title: 'Direct links', actions }, later('Reading the links…', show(0)));
}
