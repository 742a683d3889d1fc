// The recent changes to a watchlist's rings, and new ones as they are published.

import { html } from './dom.js';
import { follow } from './feed.js';
import { count } from './format.js';
import { accountLink, badge, card, table } from './widgets.js';

const PAST_WINDOWS = 30;
const SHOWN_CHANGES = 200;

const LAYOUT = [
  { title: 'Window', cell: ({ window }) => window },
  { title: 'Account', cell: ({ account, window }) => accountLink(account, { window }) },
  { title: 'Size', numeric: true, cell: (change) => `${count(change.previous_size)} → ${count(change.size)}` },
  { title: 'Growth', numeric: true, cell: (change) => badge('growth', `+${count(change.size - change.previous_size)}`) },
];

export function changesCard(path, window, signal) {
  const hint = html('span');
  const body = html('div');
  let changes = [];
  let first = Math.max(0, window - PAST_WINDOWS);

  async function open(api, lastId) {
    const stream = await api.open(`${path}/events?window=${lastId === undefined ? first : Number(lastId) + 1}`);
    hint.replaceChildren(`Since window ${first}, live`);
    return stream;
  }

  function onEvent({ event, data }) {
    if (event === 'gap') {
      first = JSON.parse(data).to + 1;
      hint.replaceChildren(`Complete since window ${first}, live`);
    } else if (data !== undefined) {
      const published = JSON.parse(data);
      const fresh = published.changes.map((change) => ({ ...change, window: published.window }));
      changes = [...fresh, ...changes].slice(0, SHOWN_CHANGES);
      body.replaceChildren(table(LAYOUT, changes));
    }
  }

  function onBreak(error) {
    if (error.status === 410 && first < window) {
      first = window;
    } else {
      hint.replaceChildren(badge('bad', 'Not live'), ' ', error.message);
    }
  }

  body.replaceChildren(table(LAYOUT, changes, 'No watched ring has grown.'));
  follow({ open, onEvent, onBreak, signal });
  return card({ name: 'changes', title: 'Changes', hint }, body);
}
