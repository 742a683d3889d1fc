// Named lists of accounts, and what happens to their rings.

import { addressOf, currentAddress, go, reloadIfIn } from './address.js';
import { Api } from './api.js';
import { exportButton } from './csv.js';
import { html } from './dom.js';
import { count } from './format.js';
import { changeList } from './list-change.js';
import { accountMeantBy } from './typed-id.js';
import { changesCard } from './watchlist-changes.js';
import { accountLink, button, card, columns, form, heading, id, idInput, link, refill, table } from './widgets.js';

export const title = 'Watchlists';
export const readsWindow = true;
export const live = true;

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
  async function watchAndOpen({ name, account }) {
    await watch(name, account);
    goIfStillHere(addressOf('watchlists', { name }));
  }
  const hasOwners = watchlists.some(({ owner }) => owner !== null);
  const hint = hasOwners
    ? 'Everyone reads them. A list is changed by its owner or an administrator.'
    : 'Everyone who uses this cluster shares them';
  return [
    heading(title),
    card({ name: 'watchlists', title: 'All lists', hint },
      form('Watch', watchAndOpen, idInput('account', 'Account', params.account), nameInput,
        html('datalist', { id: 'list-names' }, watchlists.map(({ name }) => html('option', { value: name })))),
      table([
        { title: 'List', cell: ({ name }) => link(addressOf('watchlists', { name }), name) },
        hasOwners && { title: 'Owner', cell: ({ owner }) => owner ?? '–' },
        { title: 'Accounts', numeric: true, cell: ({ size }) => count(size) },
      ].filter(Boolean), watchlists, 'There are none yet. Name an account and a list to start one.')),
  ];
}

async function renderOne(context) {
  const { api, params: { name }, summary, updateInPlace } = context;
  const path = pathOf(name);
  const [hint, actions, body] = [html('span'), html('span'), html('div')];

  async function add({ account }) {
    await watch(name, account);
    reloadIfIn('watchlists');
  }

  async function remove(account) {
    await changeList('POST', `${path}/remove`, [account]);
    reloadIfIn('watchlists');
  }

  async function deleteList() {
    if (confirm(`Delete the list ${name} for everyone?`)) {
      await changeList('DELETE', path);
      goIfStillHere(addressOf('watchlists'));
    }
  }

  async function showAccounts({ window }) {
    const results = await api.lookUp((await api.get(path)).accounts, window);
    const cut = results.length > SHOWN_ACCOUNTS ? `. The first ${count(SHOWN_ACCOUNTS)}: the export has all.` : '';
    hint.replaceChildren(`In window ${window}${cut}`);
    actions.replaceChildren(exportButton(`${name}-window-${window}`, ['account', 'label', 'size'], () =>
      results.map(({ account, label, size }) => [account, label ?? '', size])));
    refill(body, table([
      { title: 'Account', cell: ({ account }) => accountLink(account) },
      { title: 'Ring', cell: ({ label }) => (label === null ? 'not seen yet' : id(label)) },
      { title: 'Size', numeric: true, cell: ({ size }) => count(size) },
      { title: '', numeric: true, cell: ({ account }) => button('Remove', () => remove(account)) },
    ], results.slice(0, SHOWN_ACCOUNTS), 'The list is empty.'));
  }

  await showAccounts(summary);
  // Rendering it all again would read the list's past again.
  updateInPlace(showAccounts);
  return [
    heading(['Watchlist ', id(name)], button('Delete this list', deleteList)),
    columns('even',
      card({ name: 'watched', title: 'Accounts', hint, actions }, form('Watch', add, idInput('account', 'Account')), body),
      changesCard(context, path)),
  ];
}

async function watch(name, text) {
  const { account } = await accountMeantBy(new Api(), text);
  await changeList('POST', `${pathOf(name)}/add`, [account]);
}

function goIfStillHere(address) {
  if (currentAddress().view === 'watchlists') {
    go(address);
  }
}

function pathOf(name) {
  return `v1/watchlists/${encodeURIComponent(name)}`;
}
