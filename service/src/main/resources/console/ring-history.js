// What merged into a ring, when, and by which link.

import { addressWith } from './address.js';
import { exportButton } from './csv.js';
import { count, plural } from './format.js';
import { LINK_HEADER, aboutTimes, linkColumns, linkRow } from './links.js';
import { splitNotes } from './ring-splits.js';
import { accountLink, card, link, note, table } from './widgets.js';

const EXPORTED_MERGES = 1000;

const layoutFor = (isWhole, full) => [
  { title: 'Window', cell: ({ window }) => link(addressWith({ window }), window) },
  { title: 'What joined', cell: (merge) => joined(merge, isWhole) },
  ...linkColumns((merge) => merge.link, full),
];

/** A history `isWhole` until the cluster's first retraction. */
export function historyCard(api, ring, { merges, more, earliest }, isWhole, full) {
  const header = ['window', 'joined_label', 'joined_size', ...LINK_HEADER];
  let isCut = false;
  // A further row or column would be taken for data, so the file's name says what it lacks.
  const fileName = () =>
    `history-window-${ring.window}${isCut ? '-only-newest' : ''}${isWhole ? '' : '-without-retracted-merges'}`;
  const actions = exportButton(fileName, header, async () => {
    const exported = await ring.history(EXPORTED_MERGES);
    isCut = exported.more;
    return exported.merges.map((merge) => [merge.window, merge.label, merge.size ?? '', ...linkRow(merge.link)]);
  });
  const extent = more
    ? `The newest ${count(merges.length)} merges; the export has up to ${count(EXPORTED_MERGES)}. Step back for more.`
    : 'What joined, and by which link, newest first.';
  const hint = `${extent} ${aboutTimes(earliest)}`;
  return card({ name: 'history', title: 'History', hint, actions },
    !isWhole && [
      note('This history may be incomplete: it leaves out every merge whose link was retracted or has expired.'),
      splitNotes(api, ring),
    ],
    !more && merges.every(({ size }) => size !== null) && shortfall(ring, merges),
    table(layoutFor(isWhole, full), merges, isWhole ? 'Nothing has joined it.' : 'No merge is listed.'));
}

/** The account that a ring began with has no row. */
function shortfall(ring, merges) {
  const listed = merges.reduce((sum, { size }) => sum + size, 1);
  return listed < ring.size && note(`These merges and the first account explain ${count(listed)} of its ${count(ring.size)} accounts.`);
}

/** A ring that joined leads to itself as it was in the window before. After retractions, its size counts only the accounts that are left. */
function joined({ label, size, window }, isWhole) {
  if (size === 1) {
    return accountLink(label);
  }
  const ring = ['ring ', accountLink(label, { window: window - 1 })];
  if (size === null) {
    return ['accounts from ', ring, ', too many to count'];
  }
  return isWhole ? [ring, ` of ${plural(size, 'account')}`] : [`${plural(size, 'account')} from `, ring];
}
