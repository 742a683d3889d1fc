// The newest changes to a watchlist's rings, however long ago they were, and new ones as they are published.
// An address that names a window ends them there, so that a shared link always shows the same.

import { html } from './dom.js';
import { follow } from './feed.js';
import { count, time } from './format.js';
import { changesIn, firstKeptBy, spansBack } from './watchlist-past.js';
import { accountLink, badge, card, refill, table } from './widgets.js';

const FIRST_SPAN = 30;
const SHOWN_CHANGES = 200;

const layoutFor = (windowMs) => [
  { title: 'Window', cell: ({ window }) => window },
  { title: 'From (UTC)', minor: true, cell: ({ window }) => time(window * windowMs) },
  { title: 'Account', cell: ({ account, window }) => accountLink(account, { window }) },
  { title: 'Size', numeric: true, cell: (change) => `${count(change.previous_size)} → ${count(change.size)}` },
  { title: 'Growth', numeric: true, cell: (change) => growth(change.size - change.previous_size) },
];

function growth(accounts) {
  return accounts > 0 ? badge('growth', `+${count(accounts)}`) : count(accounts);
}

/** Returns the `card`, and `showUpTo`, which moves it on to a later window together with the rest of the page. */
export function changesCard({ api, signal, params, summary }, path, windowMs) {
  const window = summary?.window ?? -1;
  const isLive = params.window === undefined;
  const hint = html('span');
  const body = html('div');

  // Every window from `first` to `last` has been read, and the card claims nothing about any other.
  let first = window + 1;
  let last = window;
  let isCut = false;
  let changes = [];
  let pastFault = null;
  let liveFault = null;

  // The stream runs ahead of a page that is paused, so its events wait here, oldest first.
  const ahead = [];
  let heard = window;
  let pageWindow = window;

  async function readPast() {
    for await (const span of spansBack(api, path, window, { length: FIRST_SPAN, maxChanges: SHOWN_CHANGES })) {
      if (!isCut) {
        ({ first, isCut } = span);
      }
      show({ older: span.changes });
      if (changes.length === SHOWN_CHANGES) {
        return;
      }
    }
  }

  function onEvent(event) {
    liveFault = null;
    heard = Number(event.id ?? heard);
    if (event.data !== undefined) {
      ahead.push({ upTo: heard, firstKept: firstKeptBy(event), found: changesIn(event).slice(0, SHOWN_CHANGES) });
    }
    showUpTo(pageWindow);
  }

  function showUpTo(shown) {
    pageWindow = shown;
    last = Math.min(heard, shown);
    const due = ahead.splice(0, ahead.findLastIndex(({ upTo }) => upTo <= shown) + 1);
    const gap = due.findLast(({ firstKept }) => firstKept !== null);
    if (gap) {
      first = gap.firstKept;
      isCut = true;
    }
    show({ newer: due.toReversed().flatMap(({ found }) => found) });
  }

  function onBreak(error) {
    liveFault = error;
    show();
  }

  function show({ newer = [], older = [] } = {}) {
    changes = [...newer, ...changes, ...older].slice(0, SHOWN_CHANGES);
    // Rows that are left alone keep their user's selection.
    if (changes.length === 0 || newer.length + older.length > 0) {
      refill(body, table(layoutFor(windowMs), changes, whenEmpty()));
    }
    hint.replaceChildren(...(liveFault === null ? [scope()] : [badge('bad', 'Not live'), ' ', liveFault.message]));
  }

  function scope() {
    if (last < pageWindow) {
      return `Reading the changes up to window ${pageWindow}…`;
    }
    if (first === 0 || (changes.length === SHOWN_CHANGES && changes.at(-1).window >= first)) {
      const extent = changes.length === SHOWN_CHANGES ? `The newest ${SHOWN_CHANGES}` : 'While each account was on the list';
      return isLive ? extent : `${extent}, up to window ${window}`;
    }
    if (isCut) {
      return `Complete from window ${first}. Earlier windows are no longer kept.`;
    }
    return `Complete from window ${first}. ${pastFault?.message ?? 'Reading earlier windows…'}`;
  }

  function whenEmpty() {
    if (first > last) {
      return last < 0 ? 'No window is published yet.' : 'No window has been read.';
    }
    return `No ring grew or split while it was watched, ${first === 0 ? 'up to window' : `in windows ${first} to`} ${last}.`;
  }

  show();
  readPast().catch((error) => {
    pastFault = new Error(`Earlier windows could not be read: ${error.message}`);
    show();
  });
  if (isLive) {
    follow({ open: (stream) => stream.open(`${path}/events?window=${heard + 1}`), onEvent, onBreak, signal });
  }
  return { card: card({ name: 'changes', title: 'Changes', hint }, body), showUpTo };
}
