// The accounts with the most links in a window, and the deny-list that stops a junk one from joining more rings.

import { reloadIfIn } from './address.js';
import { Api, pause } from './api.js';
import { exportButton } from './csv.js';
import { denies } from './deny-list.js';
import { html } from './dom.js';
import { count } from './format.js';
import { changeList } from './list-change.js';
import { fullAmong, markedLink } from './marks.js';
import { retractButton } from './retract.js';
import { knownStatus } from './status.js';
import { accountMeantBy, ID_RULE, prefixMeantBy, spelled, visible } from './typed-id.js';
import {
  accountLink, badge, button, card, columns, form, heading, id, idInput, later, note, rule, table, toast, whyAbsent,
} from './widgets.js';

export const title = 'Hubs';
export const readsWindow = true;
export const worksWithoutWindow = true;

const SHOWN_ACCOUNTS = 100;
const REREAD_MS = 4000;

/** The list shows a change a few seconds before it holds on every node, so the page waits for the replies to its own. */
let changesUnderWay = 0;

export async function render({ api, signal, summary }) {
  const [list, { user }, latest] = await Promise.all([api.get('v1/deny-list'), knownStatus(api), api.latestSummary()]);
  // The deny-list belongs to the present, whichever window the view reads.
  const deniedRows = await api.lookUp(list.accounts, latest?.window);
  const counts = new DeniedCounts();
  const denyList = denyListCard(deniedRows, latest, list, counts, user);
  counts.show(list);
  follow(api, signal, list, counts);
  return [
    heading(title),
    columns('even', busiestCard(api, summary?.window, list, user), denyList),
  ];
}

/** The cells that say how many links each entry has denied. They change in place, so that nothing moves under the user. */
class DeniedCounts {
  #cells = new Map();

  cellFor(entry) {
    this.#cells.set(keyOf(entry), html('span'));
    return this.#cells.get(keyOf(entry));
  }

  show({ denied }) {
    const links = new Map(denied.map((entry) => [keyOf(entry), entry.links]));
    this.#cells.forEach((cell, key) => {
      const text = count(links.get(key) ?? 0);
      if (cell.textContent !== text) {
        cell.textContent = text;
      }
    });
  }
}

function keyOf({ account, prefix }) {
  return JSON.stringify([account, prefix]);
}

/** The busiest accounts stay in their window, but the deny-list goes on denying, and a colleague may change it at any time. */
async function follow(api, signal, shown, counts) {
  const entriesOf = ({ accounts, prefixes }) => JSON.stringify([accounts, prefixes]);
  while (!signal.aborted) {
    await pause(REREAD_MS);
    // The health at the top of the page tells of a node that does not answer.
    const list = document.hidden || signal.aborted ? null : await api.get('v1/deny-list').catch(() => null);
    if (list !== null && !signal.aborted) {
      counts.show(list);
      if (changesUnderWay === 0 && entriesOf(list) !== entriesOf(shown)) {
        reloadIfIn('hubs');
      }
    }
  }
}

function busiestCard(api, window, denyList, user) {
  const top = { name: 'busiest', title: 'Busiest accounts', hint: 'One shared test card can join every ring' };
  if (window === undefined) {
    return card(top, note('No window is published yet.'));
  }
  const offer = ({ account }) =>
    (denies(denyList, account) ? badge('bad', 'denied') : user.is_admin && button('Deny', () => deny({ account })));
  const busiest = api.get(`v1/windows/${window}/busiest`, { limit: SHOWN_ACCOUNTS });
  const busiestTable = ({ accounts, links: total }, full) => table([
    { title: 'Account', cell: (row) => markedLink(row.account, full) },
    { title: 'Links', numeric: true, cell: (row) => count(row.links) },
    { title: 'Share', numeric: true, minor: true, cell: (row) => `${((100 * row.links) / total).toFixed(2)}%` },
    { title: '', numeric: true, cell: offer },
    { title: '', numeric: true, cell: (row) => user.is_admin && retractButton(row.account) },
  ], accounts, 'This window has no links.');
  const actions = exportButton(`busiest-window-${window}`, ['account', 'links'], async () =>
    (await busiest).accounts.map((row) => [row.account, row.links]));
  const listed = busiest.then(async (reply) => busiestTable(reply, await fullAmong(api, reply.accounts.map((row) => row.account), window)));
  return card({ ...top, actions }, later('Counting the links…', listed));
}

function denyListCard(accounts, latest, { prefixes }, counts, user) {
  const add = async ({ account }) => deny(await accountMeantBy(new Api(), account));
  const offer = (entry) => user.is_admin && button('Allow', () => allow(entry));
  return card({ name: 'deny-list', title: 'Deny-list', hint: 'Applies from now on. Published windows never change.' },
    user.is_admin
      ? [form('Add', add, idInput('account', 'Account'), rule(ID_RULE, ' It need not have been seen yet.')),
        form('Add prefix', denyPrefix, idInput('prefix', 'Prefix'), rule('Denies every id that starts so, as ip:10. does.'))]
      : note('Only a token with the role admin can change this list.'),
    table([
      { title: 'Account', cell: ({ account, prefix }) => (prefix === undefined ? accountLink(account) : ['Starts with ', id(prefix)]) },
      { title: '', minor: true, cell: ({ label }) => label === null && whyAbsent(latest) },
      { title: 'Links denied', numeric: true, cell: (entry) => counts.cellFor(entry) },
      { title: '', numeric: true, cell: offer },
      { title: '', cell: ({ size }) => latest !== null && size > 1 && `still in a ring of ${count(size)} in window ${latest.window}` },
    ], [...prefixes.map((prefix) => ({ prefix })), ...accounts], 'No account is denied.'));
}

async function deny({ account, isKnown = true }) {
  const doubt = isKnown ? '' : '\n\nNo link names it yet, so check its spelling.';
  if (confirm(`Reject every new link that names “${visible(account)}”? They cannot be brought back.${doubt}`)) {
    await change('add', { account }, 'denied');
  }
}

async function denyPrefix({ prefix: typed }) {
  const prefix = prefixMeantBy(typed);
  if (confirm(`Reject every new link of every account whose id starts with “${visible(prefix)}”? They cannot be brought back.`)) {
    await change('add', { prefix }, 'denied');
  }
}

async function allow({ account, prefix }) {
  const whose = prefix === undefined ? `“${visible(account)}”` : `accounts whose ids start with “${visible(prefix)}”`;
  if (confirm(`Accept new links of ${whose} again? They will join rings, which only a retraction undoes.`)) {
    await change('remove', { account, prefix }, 'allowed');
  }
}

async function change(how, { account, prefix }, outcome) {
  toast('Waiting until every node knows. This takes a few seconds.');
  changesUnderWay++;
  await changeList('POST', `v1/deny-list/${how}`, prefix === undefined ? { accounts: [account] } : { prefixes: [prefix] })
    .finally(() => changesUnderWay--);
  toast(`${prefix === undefined ? spelled(account) : `The prefix ${spelled(prefix)}`} is ${outcome} from now on.`);
  reloadIfIn('hubs');
}
