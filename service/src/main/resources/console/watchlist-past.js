// Reads what happened to a watchlist's rings in windows that are already published.

import { eventsOf } from './feed.js';

/** Returns the changes that an event of the stream lists, each with its window. */
export function changesIn({ event, data }) {
  if (event !== undefined || data === undefined) {
    return [];
  }
  const { window, changes } = JSON.parse(data);
  return changes.map((change) => ({ ...change, window }));
}

/** Returns the first window after those that an event says are no longer kept, or null for any other event. */
export function firstKeptBy({ event, data }) {
  return event === 'gap' ? JSON.parse(data).to + 1 : null;
}

/**
 * Yields ever longer spans of windows, back from `last`: each one's `first` window, its `changes`, newest first, and
 * whether it `isCut` by windows that are no longer kept. A stream only runs forwards, and a reader wants the newest.
 */
export async function* spansBack(api, path, last, { length, maxChanges }) {
  for (let end = last, size = length; end >= 0; end -= size, size *= 2) {
    const span = { first: Math.max(0, end - size + 1), changes: [], isCut: false };
    for await (const event of eventsOf(await api.open(`${path}/events?window=${span.first}`))) {
      span.changes = [...changesIn(event).filter(({ window }) => window <= end), ...span.changes].slice(0, maxChanges);
      if (firstKeptBy(event) !== null) {
        Object.assign(span, { first: Math.min(firstKeptBy(event), end + 1), isCut: true });
      }
      if (Number(event.id) >= end) {
        break;
      }
    }
    yield span;
    if (span.isCut) {
      return;
    }
  }
}
