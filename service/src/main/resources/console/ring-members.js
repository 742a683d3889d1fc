// A ring's members, a page at a time, so that a giant costs no more than a small ring.

import { addressOf } from './address.js';
import { exportButton, MAX_ROWS } from './csv.js';
import { html } from './dom.js';
import { count } from './format.js';
import { markedLink } from './marks.js';
import { button, card, link, table, toast } from './widgets.js';

const EXPORT_PAGE = 100_000;
const BY_ID = new Intl.Collator('en', { numeric: true }).compare;

export async function membersCard(ring, firstPage) {
  const pageSize = firstPage.members.length;
  const why = (member) => member !== ring.account && link(addressOf('path', { from: ring.account, to: member }), 'Why?');
  const layoutFor = (full) =>
    [{ title: 'Account', cell: (member) => markedLink(member, full) }, { title: 'Path', numeric: true, cell: why }];
  const body = html('div', { class: 'paged' });
  const pages = [firstPage];

  async function show(index) {
    pages[index] ??= await ring.members(pageSize, pages[index - 1].next);
    const { members, next } = pages[index];
    // Sorting one page of many would suggest that the ids between its rows are no members.
    const listed = members.length === ring.size ? members.toSorted(BY_ID) : members;
    const before = pages.slice(0, index).reduce((sum, page) => sum + page.members.length, 0);
    body.replaceChildren(table(layoutFor(await ring.fullAmong(members)), listed, 'There are no more.'), html('div', { class: 'pager' },
      html('span', { class: 'hint' }, `${count(before + 1)}–${count(before + members.length)} of ${count(ring.size)}`),
      index > 0 && button('Previous', () => show(index - 1)),
      next !== null && button('Next', () => show(index + 1))));
  }

  await show(0);
  const actions = exportButton(`members-window-${ring.window}`, ['account', 'label'], () => allRows(ring));
  return card({ name: 'members', title: 'Members', actions }, body);
}

async function allRows(ring) {
  if (ring.size > MAX_ROWS) {
    throw new Error(`A spreadsheet holds only ${count(MAX_ROWS)} rows. The command "windlass members" exports any ring.`);
  }
  const rows = [];
  let cursor = null;
  do {
    const page = await ring.members(EXPORT_PAGE, cursor);
    page.members.forEach((member) => rows.push([member, ring.label]));
    toast(`Read ${count(rows.length)} of ${count(ring.size)} members.`);
    cursor = page.next;
  } while (cursor !== null);
  return rows;
}
