// The tagged accounts that are nearest to one account, in its ring or not, and the links that lead to them.

import { addressOf, addressWith, go } from './address.js';
import { exportButton } from './csv.js';
import { html } from './dom.js';
import { count, distance, plural, time } from './format.js';
import { markedKind } from './links.js';
import { fullAmong, markedLink } from './marks.js';
import { describeRule, paramsOf, ruleIn } from './search-rule.js';
import { badge, card, form, later, link, note, table } from './widgets.js';

const DEFAULT_HOPS = 6;
const DEFAULT_DEGREE = 1000;
const MAX_ACCOUNTS = 10_000;

/** A common tag must not crowd out a rare one. */
const SHOWN_FOR_EACH_TAG = 10;

/** A longer way is shown by Path. */
const MAX_SPELLED_LINKS = 8;

/** Starts the search that an address asks for. Its `reply` resolves to that of `v1/near`. */
export function searchNear(api, { account, window }, params) {
  const [hops, rule] = [params.hops ?? DEFAULT_HOPS, ruleIn(params, DEFAULT_DEGREE)];
  return { hops, rule, reply: api.get('v1/near', { account, window, hops, ...rule, limit: MAX_ACCOUNTS }) };
}

export function nearCard(api, ring, { hops, rule, reply }) {
  const field = (name, text, value, more) => html('label', {}, text, html('input', { name, value, autocomplete: 'off', ...more }));
  const number = { inputmode: 'numeric', pattern: '[0-9]+', required: true, class: 'number' };
  const bounds = form('Search', (typed) => go(addressWith({ ...typed, kinds: typed.kinds || null })),
    field('hops', 'Most links', String(hops), number),
    field('kinds', 'Kinds', paramsOf(rule).kinds, { placeholder: 'All, or card,device', spellcheck: 'false', autocapitalize: 'off' }),
    field('max_degree', 'Most neighbours', String(rule.max_degree), number));
  let isCut = false;
  const actions = exportButton(() => `tagged-near-window-${ring.window}${isCut ? '-stopped-early' : ''}`, ['account', 'tag', 'links'], async () => {
    const { accounts, complete } = await reply;
    isCut = !complete;
    return accounts.flatMap(({ account, tags = [], hops: links }) => tags.map((tag) => [account, tag, links]));
  });
  return card({ name: 'near', title: 'Nearest tagged accounts', hint: 'Whether they are in its ring or not', actions },
    bounds, later('Searching…', reply.then((near) => findings(api, ring, near, Number(hops), rule))));
}

async function findings(api, ring, near, hops, rule) {
  const reached = new Map(near.accounts.map((each) => [each.account, each]));
  const rows = nearestOfEachTag(near).map((each) => ({ ...each, way: wayTo(each, reached) }));
  const spelledOut = rows.filter(({ way }) => way.length <= MAX_SPELLED_LINKS).flatMap(({ way }) => way.map(({ account }) => account));
  const [rings, full] = await Promise.all([
    rows.length > 0 ? api.lookUp(rows.map(({ account }) => account), ring.window) : [],
    fullAmong(api, [...spelledOut, ...rows.map(({ account }) => account)], ring.window),
  ]);
  const why = ({ account }) => link(addressOf('path', { from: ring.account, to: account, ...paramsOf(rule) }), 'Why?');
  const layout = [
    { title: 'Account', cell: ({ account }) => markedLink(account, full) },
    { title: 'Tags', cell: ({ tags }) => html('span', { class: 'badges' }, tags.map((tag) => badge('bad', tag))) },
    { title: 'Distance', cell: (row) => distance(row.hops) },
    { title: 'Ring', minor: true, cell: (_, index) => (rings[index].label === ring.label ? 'The same' : 'Another') },
    { title: 'Links to it', minor: true, cell: ({ way }) => way.length <= MAX_SPELLED_LINKS && spell(way, full) },
    { title: 'Path', numeric: true, cell: (row) => row.hops > 0 && why(row) },
  ];
  return html('div', {},
    table(layout, rows, 'The search met no tagged account.'),
    html('div', { class: 'extent' }, Object.entries(near.tags).map(tagCounts), extent(near, hops, rule)));
}

function nearestOfEachTag({ accounts, tags }) {
  const shown = new Set(Object.keys(tags).flatMap((tag) =>
    accounts.filter((each) => each.tags?.includes(tag)).slice(0, SHOWN_FOR_EACH_TAG)));
  return accounts.filter((each) => shown.has(each));
}

/** Returns the accounts after the start, each with the link `via` which it is reached. */
function wayTo(last, reached) {
  const way = [];
  for (let at = last; at.via !== undefined; at = reached.get(at.via.src === at.account ? at.via.dst : at.via.src)) {
    way.unshift(at);
  }
  return way;
}

function spell(way, full) {
  return html('span', { class: 'way' }, way.map(({ account, via }) => html('span', { title: `First seen ${time(via.time)} UTC` },
    markedKind(via), ' → ', markedLink(account, full))));
}

function tagCounts([tag, counts]) {
  const total = counts.reduce((sum, each) => sum + each, 0);
  const parts = counts.flatMap((each, hops) => (each === 0 ? [] : hops === 0 ? 'the account itself' : `${count(each)} at ${plural(hops, 'link')}`));
  return note(html('b', {}, tag), `: ${parts.join(', ')}.`, total > SHOWN_FOR_EACH_TAG && ` The nearest ${SHOWN_FOR_EACH_TAG} are listed, and the export has all.`);
}

/** Says what was not searched, since finding nothing would otherwise read as an all-clear. */
function extent({ accounts, complete }, hops, rule) {
  const busy = accounts.filter((each) => each.busy).length;
  const [start, last] = [accounts[0], accounts.at(-1)];
  return note(`Reached ${plural(accounts.length, 'account')} within ${plural(complete ? hops : last.hops, 'link')}, by `, describeRule(rule), '. ',
    start.busy
      ? html('b', {}, 'This account has more neighbours than that, so nothing was searched.')
      : busy > 0 && `It did not go on from ${plural(busy, 'account')} with more. `,
    !complete && html('b', {}, `The search stopped early, so it may have missed accounts at ${plural(Math.max(1, last.hops), 'link')} or more. `
      + 'Choose fewer kinds or neighbours.'));
}
