// What merged into a ring, when, and by which link.

import { addressWith } from './address.js';
import { exportButton } from './csv.js';
import { count, plural } from './format.js';
import { LINK_HEADER, aboutTimes, linkColumns, linkRow } from './links.js';
import { accountLink, card, link, table } from './widgets.js';

const EXPORTED_MERGES = 1000;

const LAYOUT = [
  { title: 'Window', cell: ({ window }) => link(addressWith({ window }), window) },
  { title: 'What joined', cell: joined },
  ...linkColumns((merge) => merge.link),
];

export function historyCard(ring, { merges, more, earliest }) {
  const header = ['window', 'joined_label', 'joined_size', ...LINK_HEADER];
  const actions = exportButton(`history-window-${ring.window}`, header, async () =>
    (await ring.history(EXPORTED_MERGES)).merges.map((merge) =>
      [merge.window, merge.label, merge.size, ...linkRow(merge.link)]));
  const extent = more
    ? `The newest ${count(merges.length)} merges; the export has up to ${count(EXPORTED_MERGES)}. Step back for more.`
    : 'What joined, and by which link, newest first.';
  const hint = `${extent} ${aboutTimes(earliest)}`;
  return card({ name: 'history', title: 'History', hint, actions }, table(LAYOUT, merges, 'Nothing has joined it.'));
}

/** A ring that joined leads to itself as it was in the window before. */
function joined({ label, size, window }) {
  return size === 1
    ? accountLink(label)
    : ['ring ', accountLink(label, { window: window - 1 }), ` of ${plural(size, 'account')}`];
}
