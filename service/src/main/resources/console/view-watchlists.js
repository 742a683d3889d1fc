// Named lists of accounts, and what happens to their rings.

import { addressOf, currentAddress, go, reloadIfIn } from './address.js';
import { Api } from './api.js';
import { exportButton } from './csv.js';
import { html } from './dom.js';
import { count } from './format.js';
import { changeList } from './list-change.js';
import { knownStatus } from './status.js';
import { accountMeantBy, ID_RULE, visible } from './typed-id.js';
import { changesCard } from './watchlist-changes.js';
import {
  accountLink, button, card, columns, form, heading, id, idInput, link, note, refill, rule, table, whyAbsent,
} from './widgets.js';

export const title = 'Watchlists';
export const readsWindow = true;
export const worksWithoutWindow = true;
export const live = true;
export const changesBetweenWindows = true;

const SHOWN_ACCOUNTS = 1000;
const NAME_RULE = 'A list’s name has up to 64 letters from A to Z, digits, - and _.';

export function render(context) {
  return context.params.name ? renderOne(context) : renderAll(context);
}

/** Resolves to a reply's `content`, and to `isCurrent`, which reads it again and renders the view afresh if it has changed. */
async function readChanging(api, path) {
  const content = await api.get(path);
  async function isCurrent() {
    const isSame = JSON.stringify(await api.get(path)) === JSON.stringify(content);
    if (!isSame) {
      reloadIfIn('watchlists');
    }
    return isSame;
  }
  return { content, isCurrent };
}

async function renderAll({ api, params, updateInPlace }) {
  const { content: { watchlists }, isCurrent } = await readChanging(api, 'v1/watchlists');
  updateInPlace(isCurrent);
  const nameInput = html('input', {
    name: 'name', placeholder: 'List, old or new', 'aria-label': 'List', list: 'list-names',
    required: true, autocomplete: 'off', pattern: '[A-Za-z0-9_\\-]{1,64}', title: NAME_RULE,
  });
  async function watchAndOpen({ name, account }) {
    await watch(name, account);
    goIfStillHere(presentOf(name));
  }
  const hasOwners = watchlists.some(({ owner }) => owner !== null);
  const hint = hasOwners
    ? 'Everyone reads them. A list is changed by its owner or an administrator.'
    : 'Everyone who uses this cluster shares them';
  return [
    heading(title),
    card({ name: 'watchlists', title: 'All lists', hint },
      form('Watch', watchAndOpen, idInput('account', 'Account', params.account), nameInput, rule(ID_RULE, ' ', NAME_RULE),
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
  const [list, { user, window_ms: windowMs }] = await Promise.all([readChanging(api, path), knownStatus(api)]);
  const { owner, accounts } = list.content;
  const isOwn = user.is_admin || user.name === owner;
  const [hint, actions, body] = [html('span'), html('span'), html('div')];

  async function add({ account }) {
    await watch(name, account);
    if (currentAddress().params.name === name) {
      goIfStillHere(presentOf(name));
    }
  }

  async function remove(account) {
    if (confirm(`Stop watching “${visible(account)}” on the list ${name}? Its changes so far stay listed.`)) {
      await changeList('POST', `${path}/remove`, { accounts: [account] });
      reloadIfIn('watchlists');
    }
  }

  async function deleteList() {
    if (confirm(`Delete the list ${name} for everyone?`)) {
      await changeList('DELETE', path);
      goIfStillHere(addressOf('watchlists'));
    }
  }

  async function showAccounts(shown) {
    const window = shown?.window;
    const results = await api.lookUp(accounts, window);
    const cut = results.length > SHOWN_ACCOUNTS ? `. The first ${count(SHOWN_ACCOUNTS)}: the export has all.` : '';
    hint.replaceChildren((shown ? `In window ${window}` : 'Before the first window') + cut);
    actions.replaceChildren(exportButton(shown ? `${name}-window-${window}` : name, ['account', 'label', 'size'], () =>
      results.map(({ account, label, size }) => [account, label ?? '', size])));
    refill(body, table([
      { title: 'Account', cell: ({ account }) => accountLink(account) },
      { title: 'Ring', minor: true, cell: ({ label }) => (label === null ? whyAbsent(shown) : id(label)) },
      { title: 'Size', numeric: true, cell: ({ size }) => count(size) },
      { title: '', numeric: true, cell: ({ account }) => isOwn && button('Remove', () => remove(account)) },
    ], results.slice(0, SHOWN_ACCOUNTS), 'The list is empty.'));
  }

  await showAccounts(summary);
  const changes = changesCard(context, path, windowMs);
  let shownWindow = summary?.window;
  // Rendering it all again would read the list's past again.
  updateInPlace(async (latest) => {
    if (await list.isCurrent() && latest !== null && latest.window !== shownWindow) {
      await showAccounts(latest);
      changes.showUpTo(latest.window);
      shownWindow = latest.window;
    }
  });
  const adding = isOwn || owner === null
    ? form('Watch', add, idInput('account', 'Account'), rule(ID_RULE))
    : note(`Only ${owner} or an administrator can change this list.`);
  return [
    heading(['Watchlist ', id(name)], isOwn && button('Delete this list', deleteList)),
    columns('even',
      card({ name: 'watched', title: 'Accounts', hint, actions }, adding, body),
      changes.card),
  ];
}

async function watch(name, text) {
  const { account } = await accountMeantBy(new Api(), text);
  await changeList('POST', `${pathOf(name)}/add`, { accounts: [account] });
}

/** An account is watched from now on, so no past window would ever show what happens to it. */
function presentOf(name) {
  return addressOf('watchlists', { name, window: null });
}

function goIfStillHere(address) {
  if (currentAddress().view === 'watchlists') {
    go(address);
  }
}

function pathOf(name) {
  return `v1/watchlists/${encodeURIComponent(name)}`;
}
