// Shows the view that the address names, and keeps a live one up to date.
//
// A view is a module that exports `title` and `render({ api, signal, params, summary })`. That resolves to its elements.
// `readsWindow` gives it the window bar and that window's `summary`. `live` renders it again as time passes.

import { addressOf, currentAddress, go } from './address.js';
import { Api } from './api.js';
import { html } from './dom.js';
import { followWindows } from './feed.js';
import { watchHealth } from './health.js';
import * as cluster from './view-cluster.js';
import * as hubs from './view-hubs.js';
import * as overview from './view-overview.js';
import * as path from './view-path.js';
import * as ring from './view-ring.js';
import * as watchlists from './view-watchlists.js';
import { button, link, message } from './widgets.js';
import { hideWindowBar, noteLatestWindow, showWindow } from './window-bar.js';

const VIEWS = new Map(Object.entries({ overview, ring, path, watchlists, hubs, cluster }));
const PROBLEM_TITLES = {
  401: 'Sign in to go on', 403: 'Not allowed', 404: 'Nothing here yet', 410: 'This window is no longer kept',
};
const REFRESH_MS = 1000;
const main = document.querySelector('main');

let rendering = new AbortController();
let isBusy = false;
let hasFailed = false;
let shownWindow = -1;
let latestWindow = -1;

async function show() {
  rendering.abort();
  rendering = new AbortController();
  const { signal } = rendering;
  isBusy = true;
  const outcome = await render(signal).then((content) => ({ content }), (error) => ({ error }));
  if (!signal.aborted) {
    isBusy = false;
    hasFailed = 'error' in outcome;
    replaceKeepingScroll(hasFailed ? explain(outcome.error) : outcome.content);
    main.ariaBusy = 'false';
  }
}

async function render(signal) {
  const api = new Api(signal);
  const { view: name, params } = currentAddress();
  const view = VIEWS.get(name);
  if (!view?.readsWindow) {
    hideWindowBar();
    return view ? view.render({ api, signal, params }) : message('No such view', link('#overview', 'Go to the overview'));
  }
  const summary = await api.get('v1/windows/latest', { window: params.window }).catch((error) => {
    if (error.name !== 'AbortError' && params.window !== undefined) {
      showWindow({ window: Number(params.window) }, false);
    }
    throw error;
  });
  shownWindow = summary.window;
  showWindow(summary, view.live && params.window === undefined);
  return view.render({ api, signal, params, summary });
}

function explain(error) {
  if (error.status === undefined) {
    console.error(error);
  }
  const mayPass = [0, 429, 503].includes(error.status);
  const title = PROBLEM_TITLES[error.status] ?? 'This view cannot be shown';
  return message(title, error.message, mayPass && button('Try again', navigate));
}

function replaceKeepingScroll(content) {
  const scrollers = () => (main.ariaBusy === 'true' ? [] : [...main.querySelectorAll('.scroll')]);
  const positions = scrollers().map((scroller) => scroller.scrollTop);
  main.replaceChildren(html('div', { class: 'view' }, content));
  scrollers().forEach((scroller, index) => scroller.scrollTo(0, positions[index] ?? 0));
}

function navigate() {
  const { view: current, params } = currentAddress();
  document.title = [params.account, VIEWS.get(current)?.title, 'Windlass'].filter(Boolean).join(' · ');
  document.querySelector('nav').replaceChildren(...[...VIEWS].map(([name, view]) =>
    html('a', { href: addressOf(name), 'aria-current': name === current && 'page' }, view.title)));
  main.ariaBusy = 'true';
  show();
}

/** Nothing changes under a user who is typing, selecting, clicking or waiting for a button. */
function isInUse() {
  const hasTyped = [...main.querySelectorAll('input')].some((input) => input.value !== input.defaultValue);
  const inUse = 'main :is(:active, :focus-visible, button:disabled), #window-bar input:focus, dialog[open]';
  return hasTyped || !getSelection().isCollapsed || document.querySelector(inUse) !== null;
}

function refresh() {
  const { view: name, params } = currentAddress();
  const view = VIEWS.get(name);
  const isBehind = !view?.readsWindow || (params.window === undefined && latestWindow > shownWindow);
  if (view && (view.live || hasFailed) && isBehind && !isBusy && !document.hidden && !isInUse()) {
    show();
  }
}

document.querySelector('#search').addEventListener('submit', (event) => {
  event.preventDefault();
  const input = event.target.elements.account;
  go(addressOf('ring', { account: input.value }));
  input.value = '';
  input.blur();
});
addEventListener('hashchange', navigate);
setInterval(refresh, REFRESH_MS);
navigate();
watchHealth(document.querySelector('#health'));
followWindows((window) => {
  latestWindow = window;
  noteLatestWindow(window);
});
