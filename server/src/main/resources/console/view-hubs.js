// The accounts with the most links in a window, and the deny-list that stops a junk one from joining more rings.

import { reloadIfIn } from './address.js';
import { Api } from './api.js';
import { exportButton } from './csv.js';
import { count } from './format.js';
import { changeList } from './list-change.js';
import { accountMeantBy } from './typed-id.js';
import { accountLink, badge, button, card, columns, form, heading, idInput, later, table, toast } from './widgets.js';

export const title = 'Hubs';
export const readsWindow = true;

const SHOWN_ACCOUNTS = 100;

export async function render({ api, summary: { window } }) {
  const { accounts: denied } = await api.get('v1/deny-list');
  // The deny-list belongs to the present, whichever window the view reads.
  const deniedRows = await api.lookUp(denied);

  const busiest = api.get(`v1/windows/${window}/busiest`, { limit: SHOWN_ACCOUNTS });
  const busiestTable = ({ accounts, links: total }) => table([
    { title: 'Account', cell: (row) => accountLink(row.account) },
    { title: 'Links', numeric: true, cell: (row) => count(row.links) },
    { title: 'Share', numeric: true, cell: (row) => `${((100 * row.links) / total).toFixed(2)}%` },
    {
      title: '',
      numeric: true,
      cell: ({ account }) => (denied.includes(account) ? badge('bad', 'denied') : button('Deny', () => deny({ account }))),
    },
  ], accounts, 'This window has no links.');
  const actions = exportButton(`busiest-window-${window}`, ['account', 'links'], async () =>
    (await busiest).accounts.map((row) => [row.account, row.links]));

  return [
    heading(title),
    columns('even',
      card({ name: 'busiest', title: 'Busiest accounts', hint: 'One shared test card can join every ring', actions },
        later('Counting the links…', busiest.then(busiestTable))),
      card({ name: 'deny-list', title: 'Deny-list', hint: 'Applies from now on. Published windows never change.' },
        form('Add', async ({ account }) => deny(await accountMeantBy(new Api(), account)), idInput('account', 'Account')),
        table([
          { title: 'Account', cell: ({ account }) => accountLink(account) },
          { title: '', cell: ({ label }) => label === null && 'not seen yet' },
          { title: '', numeric: true, cell: ({ account }) => button('Allow', () => change('remove', account, 'allowed')) },
        ], deniedRows, 'No account is denied.'))),
  ];
}

async function deny({ account, isSeen = true }) {
  const doubt = isSeen ? '' : '\n\nNo link names it yet, so check its spelling.';
  if (confirm(`Reject every new link that names “${account}”? They cannot be brought back.${doubt}`)) {
    await change('add', account, 'denied');
  }
}

async function change(how, account, outcome) {
  toast('Waiting until every node knows. This takes a few seconds.');
  await changeList('POST', `v1/deny-list/${how}`, [account]);
  toast(`${account} is ${outcome} from now on.`);
  reloadIfIn('hubs');
}
