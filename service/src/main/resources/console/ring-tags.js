// How many of a ring's accounts have each tag, and which those are.

import { addressOf, addressWith } from './address.js';
import { exportButton, MAX_ROWS } from './csv.js';
import { count } from './format.js';
import { accountLink, card, columns, later, link, note, table } from './widgets.js';

const SHOWN_MEMBERS = 200;

/** Returns nothing for a ring without tags. `chosen` names the tag whose accounts are listed, by default the rarest. */
export function tagCards(ring, chosen) {
  const counts = new Map(Object.entries(ring.tags));
  const names = [...counts.keys()].toSorted((one, other) => counts.get(one) - counts.get(other));
  if (names.length === 0) {
    return null;
  }
  const layout = [
    { title: 'Tag', cell: (tag) => link(addressWith({ tag }), tag) },
    { title: 'Accounts', numeric: true, cell: (tag) => count(counts.get(tag)) },
  ];
  const tag = chosen ?? names[0];
  const members = counts.has(tag)
    ? taggedCard(ring, tag, counts.get(tag))
    : card({ name: 'tagged', title: `Members with the tag ${tag}` }, note(`None has it in window ${ring.window}.`));
  return columns('even', card({ name: 'tags', title: 'Tags' }, table(layout, names)), members);
}

function taggedCard(ring, tag, total) {
  const why = (member) => member !== ring.account && link(addressOf('path', { from: ring.account, to: member }), 'Why?');
  const layout = [{ title: 'Account', cell: (member) => accountLink(member) }, { title: 'Path', numeric: true, cell: why }];
  const actions = exportButton(`${tag}-members-window-${ring.window}`, ['account', 'label'], async () => {
    if (total > MAX_ROWS) {
      throw new Error(`A spreadsheet holds only ${count(MAX_ROWS)} rows. The command "windlass members --tag" exports any number.`);
    }
    return (await ring.tagged(tag, total)).map((member) => [member, ring.label]);
  });
  const hint = total > SHOWN_MEMBERS && `${count(SHOWN_MEMBERS)} of ${count(total)}`;
  return card({ name: 'tagged', title: `Members with the tag ${tag}`, hint, actions },
    later('Finding them…', ring.tagged(tag, SHOWN_MEMBERS).then((members) => table(layout, members))));
}
