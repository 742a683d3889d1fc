// Named lists of accounts, and what happens to their rings.

import { addressOf, go, reload } from './address.js';
import { exportButton } from './csv.js';
import { html } from './dom.js';
import { count } from './format.js';
import { changesCard } from './watchlist-changes.js';
import { accountLink, button, card, columns, form, heading, id, idInput, link, table } from './widgets.js';

export const title = 'Watchlists';
export const readsWindow = true;

const SHOWN_ACCOUNTS = 1000;

export function render(context) {
  return context.params.name ? renderOne(context) : renderAll(context);
}

async function renderAll({ api, params }) {
  const { watchlists } = await api.get('v1/watchlists');
  const nameInput = html('input', {
    name: 'name', placeholder: 'List, old or new', 'aria-label': 'List', list: 'list-names',
    required: true, autocomplete: 'off',
  });
  async function watch({ name, account }) {
    await api.send('POST', `${pathOf(name)}/add`, { accounts: [account] });
    go(addressOf('watchlists', { name }));
  }
  return [
    heading(title),
    card({ name: 'watchlists', title: 'All lists', hint: 'Everyone who uses this cluster shares them' },
      form('Watch', watch, idInput('account', 'Account', params.account), nameInput,
        html('datalist', { id: 'list-names' }, watchlists.map(({ name }) => html('option', { value: name })))),
      table([
        { title: 'List', cell: ({ name }) => link(addressOf('watchlists', { name }), name) },
        { title: 'Accounts', numeric: true, cell: ({ size }) => count(size) },
      ], watchlists, 'There are none yet. Name an account and a list to start one.')),
  ];
}

async function renderOne({ api, signal, params: { name }, summary: { window } }) {
  const path = pathOf(name);
  const { accounts } = await api.get(path);
  const results = await api.lookUp(accounts, window);

  async function change(how, account) {
    await api.send('POST', `${path}/${how}`, { accounts: [account] });
    reload();
  }

  async function deleteList() {
    if (confirm(`Delete the list ${name} for everyone?`)) {
      await api.send('DELETE', path);
      go(addressOf('watchlists'));
    }
  }

  const actions = exportButton(`${name}-window-${window}`, ['account', 'label', 'size'], () =>
    results.map(({ account, label, size }) => [account, label ?? '', size]));
  const hint = results.length > SHOWN_ACCOUNTS && `The first ${count(SHOWN_ACCOUNTS)}. The export has all.`;
  return [
    heading(['Watchlist ', id(name)], button('Delete this list', deleteList)),
    columns('even',
      card({ name: 'watched', title: 'Accounts', hint, actions },
        form('Watch', ({ account }) => change('add', account), idInput('account', 'Account')),
        table([
          { title: 'Account', cell: ({ account }) => accountLink(account) },
          { title: 'Ring', cell: ({ label }) => (label === null ? 'not seen yet' : id(label)) },
          { title: 'Size', numeric: true, cell: ({ size }) => count(size) },
          { title: '', numeric: true, cell: ({ account }) => button('Remove', () => change('remove', account)) },
        ], results.slice(0, SHOWN_ACCOUNTS), 'The list is empty.')),
      changesCard(path, window, signal)),
  ];
}

function pathOf(name) {
  return `v1/watchlists/${encodeURIComponent(name)}`;
}
