// How many of a ring's accounts have each tag, and which those are.

import { addressOf, addressWith } from './address.js';
import { exportButton, MAX_ROWS } from './csv.js';
import { count, distance } from './format.js';
import { markedLink } from './marks.js';
import { paramsOf } from './search-rule.js';
import { card, columns, later, link, note, table } from './widgets.js';

const SHOWN_MEMBERS = 200;

/**
 * Returns nothing for a ring without tags. `chosen` names the tag whose accounts are listed. By default it is that of the nearest other
 * account in the `near` search, or else the rarest.
 */
export function tagCards(ring, chosen, near) {
  const counts = new Map(Object.entries(ring.tags));
  const names = [...counts.keys()].toSorted((one, other) => counts.get(one) - counts.get(other));
  if (names.length === 0) {
    return null;
  }
  const layout = [
    { title: 'Tag', cell: (tag) => link(addressWith({ tag }), tag) },
    { title: 'Accounts', numeric: true, cell: (tag) => count(counts.get(tag)) },
  ];
  // The card of that search says why it failed.
  const members = near.reply.then(({ accounts }) => accounts, () => null).then((reached) => {
    const tag = chosen ?? reached?.slice(1).flatMap(({ tags = [] }) => tags).find((each) => counts.has(each)) ?? names[0];
    return counts.has(tag)
      ? taggedCard(ring, tag, counts.get(tag), reached, near.rule)
      : card({ name: 'tagged', title: `Members with the tag ${tag}` }, note(`None has it in window ${ring.window}.`));
  });
  return columns('even', card({ name: 'tags', title: 'Tags in its ring' }, table(layout, names)), later('Finding them…', members));
}

/** `reached` has the accounts that a search by `rule` has found, nearest first, or is null if it failed. */
async function taggedCard(ring, tag, total, reached, rule) {
  const distances = new Map(reached?.map(({ account, hops }) => [account, hops]));
  const distanceOf = (member) => distances.get(member) ?? Number.MAX_SAFE_INTEGER;
  const nearest = total > SHOWN_MEMBERS && reached !== null
    ? await ring.membersAmong(reached.filter(({ tags }) => tags?.includes(tag)).map(({ account }) => account))
    : [];
  const members = [...new Set([...nearest, ...await ring.tagged(tag, SHOWN_MEMBERS)])]
    .toSorted((one, other) => distanceOf(one) - distanceOf(other)).slice(0, SHOWN_MEMBERS);
  const full = await ring.fullAmong(members);
  const why = (member) => member !== ring.account
    && link(addressOf('path', { from: ring.account, to: member, ...distances.has(member) && paramsOf(rule) }), 'Why?');
  const unreached = reached === null ? 'Not known: the search failed' : 'Not reached';
  const layout = [
    { title: 'Account', cell: (member) => markedLink(member, full) },
    { title: 'Distance', cell: (member) => (distances.has(member) ? distance(distances.get(member)) : unreached) },
    { title: 'Path', numeric: true, cell: why },
  ];
  const actions = exportButton(`${tag}-members-window-${ring.window}`, ['account', 'label'], async () => {
    if (total > MAX_ROWS) {
      throw new Error(`A spreadsheet holds only ${count(MAX_ROWS)} rows. The command "windlass members --tag" exports any number.`);
    }
    return (await ring.tagged(tag, total)).map((member) => [member, ring.label]);
  });
  const hint = total > SHOWN_MEMBERS && `${nearest.length >= SHOWN_MEMBERS ? 'The nearest' : 'Any'} ${count(SHOWN_MEMBERS)} of ${count(total)}`;
  return card({ name: 'tagged', title: `Members with the tag ${tag}`, hint, actions }, table(layout, members));
}
