// Why two accounts are linked: a shortest path between them, or the links by which their rings joined.

import { addressOf, addressWith, go } from './address.js';
import { exportButton } from './csv.js';
import { count, plural, time } from './format.js';
import { drawGraph } from './graph-drawing.js';
import { LINK_HEADER, aboutTimes, endsOf, linkColumns, linkRow } from './links.js';
import { fullAmong } from './marks.js';
import { retractLinkButton } from './retract.js';
import { describeRule, ruleIn } from './search-rule.js';
import { knownStatus } from './status.js';
import { accountInAddress } from './typed-id.js';
import { accountLink, card, choice, figures, form, heading, id, idInput, link, message, notice, table } from './widgets.js';

export const title = 'Path';
export const readsWindow = true;

const MAX_SHORT_LINKS = 23;
const MAX_DRAWN_LINKS = 143;
const MAX_LISTED_LINKS = 1000;

/** These are the most that the cluster allows. */
const DEFAULT_DEGREE = 10_000;
const MAX_HOPS = 100;
const MAX_REACHED = 10_000;

const WAYS = [[null, 'Shortest'], ['joined', 'As they joined']];

export async function render({ api, params, summary }) {
  const { from, to } = params;
  const ask = form('Find the path', (ends) => go(addressOf('path', { ...ends, by: params.by, kinds: params.kinds, max_degree: params.max_degree })),
    idInput('from', 'From account', from), idInput('to', 'To account', to));
  const content = from && to
    ? await answer(api, params, summary)
    : message('Name two accounts', 'You will see the links that lead from one to the other.');
  return [heading('Why are they linked?', choice('by', params.by, WAYS), ask), content];
}

async function answer(api, params, summary) {
  const { window } = summary;
  const ends = await Promise.all(['from', 'to'].map((end) => accountInAddress(api, params, end, summary)));
  const [from, to] = ends.map(({ account }) => account);
  if (ends.some(({ label }) => label === null)) {
    return message(`Account not found in window ${window}`, ends.map(whereabouts));
  }
  if (from === to) {
    return message('That is one account', whereabouts(ends[0]));
  }
  const rule = ruleIn(params, DEFAULT_DEGREE);
  const shortest = params.by === 'joined' ? {} : await findShortest(api, { from, to, window }, rule);
  if (shortest.links) {
    const hint = ['The shortest by ', describeRule(rule), '.'];
    return [aboutRings(ends, shortest.links), await pathCards(api, window, ends, shortest.links, { title: 'Shortest path', hint })];
  }
  const { connected, links, earliest } = await api.get('v1/path', { from, to, window });
  if (!connected) {
    const { verdict, why } = shortest.foundNone ? await judgeNoPath(api, { from, to, window }, rule) : { verdict: 'Not in one ring' };
    return message(`${verdict} in window ${window}`, ends.map(whereabouts), shortest.whyNone, why);
  }
  if (links === null) {
    return message('Linked, by a path of over 10,000 links', ends.map(whereabouts), shortest.whyNone);
  }
  const since = [earliest ? 'First linked (UTC)' : 'Linked at the latest by (UTC)', time(Math.max(...links.map((each) => each.time)))];
  const hint = `A shorter path may exist. ${aboutTimes(earliest)}`;
  return [
    shortest.whyNone && notice(shortest.whyNone, ' These are the links that put the two into one ring.'),
    await pathCards(api, window, ends, links, { title: 'The links that joined them', hint, since }),
  ];
}

/** Resolves to its `links`, or to `whyNone` there are. */
async function findShortest(api, ends, rule) {
  try {
    const { connected, links } = await api.get('v1/path', { ...ends, ...rule, shortest: true });
    if (connected === null) {
      return { whyNone: 'The search for a shortest path gave up, because too much is in reach.' };
    }
    return connected ? { links } : { foundNone: true, whyNone: ['There is no path by ', describeRule(rule), '.'] };
  } catch (error) {
    // The cluster may lack the links, or the memory.
    if (![409, 413, 429].includes(error.status)) {
      throw error;
    }
    return { whyNone: `No shortest path was searched. ${error.message}` };
  }
}

/** Two accounts of different rings are not linked if every link binds, or if all that either of them can reach was searched. */
async function judgeNoPath(api, { from, to, window }, rule) {
  const { bind_kinds: bindKinds, caps } = await knownStatus(api);
  if (!bindKinds && caps !== undefined && Object.keys(caps).length === 0) {
    return { verdict: 'Not linked' };
  }
  const searches = rule.kind.length > 0 ? [] : await Promise.all([from, to].map((account) =>
    api.get('v1/near', { account, window, ...rule, hops: MAX_HOPS, limit: MAX_REACHED }).catch(() => ({ accounts: [], complete: false }))));
  const busyIn = ({ accounts }) => accounts.find((each) => each.busy);
  if (searches.some((near) => near.complete && !busyIn(near) && near.accounts.at(-1).hops < MAX_HOPS)) {
    return { verdict: 'Not linked' };
  }
  const busy = searches.map(busyIn).find(Boolean);
  return { verdict: 'No path within these limits', why: busy && [' It did not go on from ', accountLink(busy.account), ', which has more.'] };
}

function aboutRings(ends, links) {
  if (ends[0].label !== ends[1].label) {
    return notice('They are in different rings, because a link on this path does not bind. ', ends.map(whereabouts));
  }
  return links.some(({ binds }) => binds === false) && notice('A link on this path does not bind, so it is not why they are in one ring. ',
    link(addressWith({ by: 'joined' }), 'See the links that joined them'), '.');
}

async function pathCards(api, window, [from, to], links, { title: name, hint, since }) {
  const listed = links.slice(0, MAX_LISTED_LINKS);
  const [full, { user }] = await Promise.all([fullAmong(api, endsOf(listed), window), knownStatus(api)]);
  const layout = [
    { title: 'Step', minor: true, cell: (_, index) => index + 1 },
    ...linkColumns((each) => each, full),
    ...user.is_admin ? [{ title: '', numeric: true, cell: retractLinkButton }] : [],
  ];
  const extent = links.length > listed.length && ` Steps 1 to ${count(listed.length)}; the export has all.`;
  const actions = exportButton(`path-window-${window}`, [...LINK_HEADER, 'binds'], () =>
    links.map((each) => [...linkRow(each), each.binds !== false]));
  const isOneRing = from.label === to.label;
  return [
    figures(
      ['Path', plural(links.length, 'link')],
      since,
      isOneRing && ['Ring', accountLink(from.label)],
      isOneRing && ['Accounts in the ring', count(from.size)]),
    links.length <= MAX_DRAWN_LINKS && card({ name: links.length > MAX_SHORT_LINKS ? 'drawing' : 'short-drawing', title: name },
      drawGraph({ links, full, focus: from.account, goal: to.account, addressFor: (account) => addressOf('ring', { account }) })),
    card({ name: 'steps', title: 'Links, in order', hint: [hint, extent], actions }, table(layout, listed)),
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
