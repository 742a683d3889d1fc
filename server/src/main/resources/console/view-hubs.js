// The accounts with the most links in a window, and the deny-list that stops a junk one from joining more rings.

import { reload } from './address.js';
import { exportButton } from './csv.js';
import { count } from './format.js';
import { accountLink, badge, button, card, columns, form, heading, idInput, later, table, toast } from './widgets.js';

export const title = 'Hubs';
export const readsWindow = true;

const SHOWN_ACCOUNTS = 100;

export async function render({ api, summary: { window } }) {
  const { accounts: denied } = await api.get('v1/deny-list');

  async function change(how, account) {
    toast('Waiting until every node knows. This takes a few seconds.');
    await api.send('POST', `v1/deny-list/${how}`, { accounts: [account] });
    toast('The deny-list has changed.');
    reload();
  }

  const deny = (account) =>
    confirm(`Reject every new link that names ${account}? They cannot be brought back.`) && change('add', account);

  const busiest = api.get(`v1/windows/${window}/busiest`, { limit: SHOWN_ACCOUNTS });
  const busiestTable = ({ accounts, links: total }) => table([
    { title: 'Account', cell: (row) => accountLink(row.account) },
    { title: 'Links', numeric: true, cell: (row) => count(row.links) },
    { title: 'Share', numeric: true, cell: (row) => `${((100 * row.links) / total).toFixed(2)}%` },
    {
      title: '',
      numeric: true,
      cell: ({ account }) => (denied.includes(account) ? badge('bad', 'denied') : button('Deny', () => deny(account))),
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
        form('Add', ({ account }) => deny(account), idInput('account', 'Account')),
        table([
          { title: 'Account', cell: (account) => accountLink(account) },
          { title: '', numeric: true, cell: (account) => button('Allow', () => change('remove', account)) },
        ], denied, 'No account is denied.'))),
  ];
}
