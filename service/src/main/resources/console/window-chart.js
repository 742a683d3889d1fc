// A bar for each of the last windows, which leads to that window.

import { addressOf } from './address.js';
import { html } from './dom.js';
import { time } from './format.js';
import { oneTabStop } from './tab-stop.js';

const WINDOWS = 40;

/** A published window never changes, so a live chart asks only for the new ones. Null stands for one that is gone. */
let known = new Map();

/** Returns the summaries of the windows up to `last`, oldest first. */
export async function recentWindows(api, last) {
  const numbers = Array.from({ length: WINDOWS }, (_, index) => last.window - WINDOWS + 1 + index);
  known.set(last.window, last);
  const summaries = await Promise.all(numbers.map((window) => (known.has(window) ? known.get(window) : read(api, window))));
  known = new Map(numbers.map((window, index) => [window, summaries[index]]));
  return summaries.filter((summary) => summary !== null);
}

export function windowChart(summaries, valueOf, spell) {
  const highest = Math.max(1, ...summaries.map(valueOf));
  const bars = summaries.map((summary) => {
    const bar = html('span');
    bar.style.height = `${(100 * valueOf(summary)) / highest}%`;
    const title = `Window ${summary.window}, from ${time(summary.start)}: ${spell(valueOf(summary))}`;
    return html('a', { href: addressOf('overview', { window: summary.window }), title, 'aria-label': title }, bar);
  });
  const empty = Array.from({ length: WINDOWS - bars.length }, () => html('i'));
  return html('div', { class: 'chart' },
    html('div', { class: 'hint' }, spell(highest)),
    oneTabStop(html('div', { class: 'bars' }, empty, bars)),
    html('div', { class: 'hint axis' }, `${time(summaries[0].start)} to ${time(summaries.at(-1).end)} UTC`));
}

async function read(api, window) {
  try {
    return window < 0 ? null : await api.get(`v1/windows/${window}`);
  } catch (error) {
    if ([404, 410].includes(error.status)) {
      return null;
    }
    throw error;
  }
}
