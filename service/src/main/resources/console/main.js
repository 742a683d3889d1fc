// Shows the view that the address names, and keeps a live one up to date.
//
// A view is a module that exports `title` and `render({ api, signal, params, summary, updateInPlace })`. That resolves
// to its elements. `readsWindow` gives it the window bar and that window's `summary`. If the view `worksWithoutWindow`,
// the summary is null until the first window is published. `live` renders it again as time passes, unless it has handed
// `updateInPlace` a function that takes each later window's summary. If the view `changesBetweenWindows`, that happens
// every few seconds too.

import { addressOf, addressWith, currentAddress, go, parseAddress } from './address.js';
import { Api, pause, Problem } from './api.js';
import { html } from './dom.js';
import { followWindows } from './feed.js';
import { time } from './format.js';
import { showHealth } from './health.js';
import { setDoubt } from './liveness.js';
import { resumeOrders } from './retract-orders.js';
import { checkStatus, lastHeard, notePublished, pollStatus, TOLERATED_DELAY_MS } from './status.js';
import { spelled } from './typed-id.js';
import * as cluster from './view-cluster.js';
import * as hubs from './view-hubs.js';
import * as overview from './view-overview.js';
import * as path from './view-path.js';
import * as retractions from './view-retractions.js';
import * as ring from './view-ring.js';
import * as watchlists from './view-watchlists.js';
import { button, link, mayPass, message, refill } from './widgets.js';
import { hideWindowBar, holdWindow, noteLatestWindow, showWindow, whyGone } from './window-bar.js';

const VIEWS = new Map(Object.entries({ overview, ring, path, watchlists, hubs, retractions, cluster }));
const PROBLEM_TITLES = {
  401: 'Sign in to go on', 403: 'Not allowed', 404: 'Nothing here yet', 410: 'This window is not kept',
};
const REFRESH_MS = 1000;
const REREAD_MS = 4000;

/** A node says at least every 5 s that there is no later window, and a view then has a few seconds to catch up. */
const MAX_AGE_MS = 10_000;
const main = document.querySelector('main');

let rendering = new AbortController();
let isBusy = false;
let hasFailed = false;
let update = null;
let shownAddress = null;
let shownWindow = -1;
let latestWindow = -1;
let isFeedBroken = false;
let triedAt = Date.now();

/** When the view was read, when the node last said which window is the latest, and when the view was last up to date. */
let readAt = Date.now();
let heardAt = Date.now();
let currentAt = Date.now();
/** Stays as it was when the page ceased to be live, although a node that is cut off still tells its own status. */
let notLiveSince = null;
/** Since when there has been a later window than the one shown. */
let overtakenAt = null;

function show() {
  rendering.abort();
  rendering = new AbortController();
  update = null;
  return load(render);
}

/**
 * Runs a step that resolves to new content, or to nothing if it has changed the page itself. The step hands its change of the
 * window bar to `withContent`, so that the bar and the content change at the same moment.
 */
async function load(step) {
  const { signal } = rendering;
  const startedAt = Date.now();
  triedAt = startedAt;
  isBusy = true;
  let changeBar = () => {};
  const withContent = (change) => {
    changeBar = change;
  };
  const outcome = await step(signal, withContent).then((content) => ({ content }), (error) => ({ error }));
  if (outcome.content !== undefined) {
    await untilUnused(signal);
  }
  if (signal.aborted) {
    return;
  }
  isBusy = false;
  hasFailed = 'error' in outcome;
  const content = hasFailed ? explain(outcome.error) : outcome.content;
  changeBar();
  if (content !== undefined) {
    refill(main, html('div', { class: 'view' }, content), { isSameData: shownAddress === location.hash });
    if (subjectOf(shownAddress) !== subjectOf(location.hash)) {
      scrollTo(0, 0);
    }
    if (shownAddress !== null && shownAddress !== location.hash && document.activeElement === document.body) {
      main.focus({ preventScroll: true });
    }
    shownAddress = location.hash;
  }
  main.ariaBusy = 'false';
  if (!hasFailed) {
    readAt = startedAt;
    currentAt = startedAt;
  }
  showState();
}

/** The user may have begun to select, type or click while a live view was being read again. A view that was asked for does not wait. */
async function untilUnused(signal) {
  while (main.ariaBusy !== 'true' && isInUse() && !signal.aborted) {
    await pause(REFRESH_MS / 10);
  }
}

/** Returns what a page is about. Its heading and the window bar say that, so a page about something else starts at its top. */
function subjectOf(address) {
  const { view, params: { account, name, from, to, window } } = parseAddress(address ?? '');
  return JSON.stringify([view, account, name, from, to, window]);
}

async function render(signal, withContent) {
  const api = new Api(signal);
  const { view: name, params } = currentAddress();
  const view = VIEWS.get(name);
  if (!view?.readsWindow) {
    withContent(hideWindowBar);
    return view ? view.render({ api, signal, params }) : message('No such view', link('#overview', 'Go to the overview'));
  }
  if (params.at !== undefined) {
    // A link from another tool may name a time. Every view and every link in it then goes by the window's number.
    const { window } = await api.get('v1/windows/latest', { at: params.at });
    history.replaceState(null, '', addressWith({ at: null, window }));
    return navigate();
  }
  if (params.window !== undefined && !/^[0-9]+$/.test(params.window)) {
    withContent(hideWindowBar);
    return message('No such window', `“${params.window}” is not a window’s number. `, link(addressWith({ window: null }), 'Go to the latest'));
  }
  const summary = await api.get('v1/windows/latest', { window: params.window }).catch(async (error) => {
    if (error.name !== 'AbortError' && params.window !== undefined) {
      withContent(() => showWindow({ window: Number(params.window) }, false));
    }
    if (error.status === 404 && params.window === undefined && view.worksWithoutWindow) {
      return null;
    }
    throw error.status === 410 ? new Problem(410, await whyGone(api, params.window, error.firstKept)) : error;
  });
  withContent(summary === null ? hideWindowBar : () => noteShown(summary));
  const updateInPlace = (updater) => {
    signal.throwIfAborted();
    update = updater;
  };
  return view.render({ api, signal, params, summary, updateInPlace });
}

async function advance(signal, withContent) {
  const summary = await new Api(signal).latestSummary();
  await untilUnused(signal);
  signal.throwIfAborted();
  await update(summary);
  if (summary !== null) {
    withContent(() => noteShown(summary));
  }
}

function noteShown(summary) {
  shownWindow = summary.window;
  overtakenAt = latestWindow > shownWindow ? triedAt : null;
  notePublished(summary.window);
  showWindow(summary, isFollowing());
}

function explain(error) {
  if (error.status === undefined) {
    console.error(error);
  }
  const title = PROBLEM_TITLES[error.status] ?? 'This view cannot be shown';
  return message(title, error.message, mayPass(error) && button('Try again', navigate));
}

function navigate() {
  const { view: current, params } = currentAddress();
  document.title = [params.account && spelled(params.account), VIEWS.get(current)?.title, 'Windlass'].filter(Boolean).join(' · ');
  document.querySelector('nav').replaceChildren(...[...VIEWS].map(([name, view]) =>
    html('a', { href: addressOf(name), 'aria-current': name === current && 'page' }, view.title)));
  main.ariaBusy = 'true';
  holdWindow();
  show();
}

/** Nothing changes under a user who is typing, selecting, clicking or waiting for a button. A form keeps its focus anyway. */
function isInUse() {
  const hasTyped = [...main.querySelectorAll('input')].some((input) => input.value !== input.defaultValue);
  const inUse = 'main :is(:active, :focus-visible:not(form *), [aria-disabled]), #window-bar input:focus, dialog[open]';
  return hasTyped || !getSelection().isCollapsed || document.querySelector(inUse) !== null;
}

function currentView() {
  return VIEWS.get(currentAddress().view);
}

/** Tells whether the view is meant to show the present, and not a window that the address names. */
function isFollowing() {
  const view = currentView();
  return Boolean(view?.live) && (!view.readsWindow || currentAddress().params.window === undefined);
}

function isBehind() {
  const view = currentView();
  const mayHaveChanged = latestWindow > shownWindow || (view?.changesBetweenWindows && Date.now() - triedAt >= REREAD_MS);
  return !view?.readsWindow || (currentAddress().params.window === undefined && mayHaveChanged);
}

/** Returns why the page may not show the present, or null. */
function doubt() {
  const isCutOff = isFeedBroken || lastHeard().problem !== null;
  if (!isCutOff && isFollowing() && isInUse()) {
    return { tone: 'warning', text: `Paused while you select or type. Read at ${clockTime(readAt)}` };
  }
  const knownAt = isFollowing() ? currentAt : heardAt;
  notLiveSince = isCutOff || Date.now() - knownAt > MAX_AGE_MS ? Math.min(knownAt, notLiveSince ?? knownAt) : null;
  if (notLiveSince !== null) {
    return { tone: 'bad', text: `Not live since ${clockTime(notLiveSince)}` };
  }
  const isSlow = isFollowing() && currentView().readsWindow && Date.now() - (overtakenAt ?? Infinity) > TOLERATED_DELAY_MS;
  return isSlow ? { tone: 'warning', text: 'Delayed: a later window is being read' } : null;
}

function clockTime(millis) {
  return `${time(millis - (millis % 1000))} UTC`;
}

function refresh() {
  if (!isBehind() && !isBusy && !hasFailed) {
    currentAt = Math.max(currentAt, heardAt);
  }
  if (currentView() && (isFollowing() || hasFailed) && isBehind() && !isBusy && !document.hidden && !isInUse()) {
    if (update === null || hasFailed) {
      show();
    } else {
      load(advance);
    }
  }
  showState();
}

function showState() {
  setDoubt(doubt());
  showHealth();
  noteLatestWindow(latestWindow);
}

// Somebody who searches is asking about the present, whichever window the last view read.
document.querySelector('#search').addEventListener('submit', (event) => {
  event.preventDefault();
  const input = event.target.elements.account;
  go(addressOf('ring', { account: input.value, window: null }));
  input.value = '';
  input.blur();
});
addEventListener('hashchange', navigate);
setInterval(refresh, REFRESH_MS);
navigate();
pollStatus(() => {
  showState();
  resumeOrders();
});
followWindows({
  onNews(window) {
    [heardAt, latestWindow, isFeedBroken] = [Date.now(), window, false];
    overtakenAt = window > shownWindow ? (overtakenAt ?? heardAt) : null;
    notePublished(window);
    showState();
  },
  onBreak() {
    isFeedBroken = true;
    showState();
    checkStatus().then(showState);
  },
});
