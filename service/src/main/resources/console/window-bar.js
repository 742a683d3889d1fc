// The bar that says which window a view reads, and steps through time.

import { addressWith, currentAddress, go } from './address.js';
import { Api } from './api.js';
import { parseTime, plural, time } from './format.js';
import { whileCurrent } from './liveness.js';
import { delay, knownStatus } from './status.js';
import { badge, toast } from './widgets.js';

const bar = document.querySelector('#window-bar');
const part = (name) => bar.querySelector(`#${name}`);
let shown = null;
/** Where the steps so far lead, which is not `shown` until it has been read. */
let wanted = null;
let latest = -1;
let following = false;

export function hideWindowBar() {
  bar.hidden = true;
}

/** Shows a window. One that cannot be read has no `start` or `end`, and the bar still leads away from it. */
export function showWindow({ window, start, end }, isLive) {
  [shown, wanted] = [window, window];
  following = isLive;
  bar.hidden = false;
  fill(part('window-number'), window);
  fill(part('window-time'), start === undefined ? '' : time(start));
  part('window-end').textContent = end === undefined ? '' : `to ${time(end)} UTC`;
  noteLatestWindow(start === undefined ? latest : window);
}

/** While another view is being read, the bar goes on naming the window of the old one, which is no longer kept up to date. */
export function holdWindow() {
  following = false;
  noteLatestWindow(latest);
}

/** A view may arrive while its user is at a field. What is typed there stays, and a selection goes over to the new text. */
function fill(input, text) {
  const isFocused = input === document.activeElement;
  const isTypedIn = isFocused && input.value !== input.defaultValue;
  const isSelected = isFocused && input.selectionStart !== input.selectionEnd;
  input.defaultValue = text;
  if (!isTypedIn && input.value !== String(text)) {
    input.value = text;
  }
  if (!isTypedIn && isSelected) {
    input.select();
  }
}

export function noteLatestWindow(window) {
  latest = Math.max(latest, window);
  part('earlier').disabled = !(wanted > 0);
  part('later').disabled = !(wanted < latest);
  part('latest').hidden = following || (shown === latest && currentAddress().params.window === undefined);
  part('window-age').replaceChildren(age());
}

function age() {
  if (following) {
    return whileCurrent(delay() === null ? badge('good', 'Live') : badge('warning', 'Delayed'));
  }
  if (shown < latest) {
    return badge('warning', `${plural(latest - shown, 'window')} ago`);
  }
  return shown === latest ? whileCurrent(badge('', 'Latest')) : '';
}

/** The fields name the old window until the new one has been read. */
function goTo(window) {
  for (const input of bar.querySelectorAll('input')) {
    input.value = input.defaultValue;
  }
  go(addressWith({ window }));
}

async function goToTime(text) {
  const millis = parseTime(text);
  const status = await knownStatus(new Api());
  goTo(Math.floor(millis / status.window_ms));
}

function onChange(input, action) {
  input.addEventListener('change', () => {
    if (input.reportValidity()) {
      action(input.value);
    }
  });
}

async function copyLink() {
  const url = new URL(addressWith({ window: shown }), location.href).href;
  try {
    await navigator.clipboard.writeText(url);
    toast(`Copied a link to this view in window ${shown}.`);
  } catch {
    goTo(shown);
    toast('The browser gives no access to the clipboard. Copy the link from its address bar.');
  }
}

part('earlier').addEventListener('click', () => goTo(--wanted));
part('later').addEventListener('click', () => goTo(++wanted));
part('latest').addEventListener('click', () => goTo(null));
part('copy-link').addEventListener('click', copyLink);
onChange(part('window-number'), goTo);
onChange(part('window-time'), (text) => goToTime(text).catch((error) => toast(error.message)));

/** Says why a window cannot be read. If the oldest one that can has never had an account, nothing has been lost. */
export async function whyGone(api, window, firstKept) {
  let oldest = null;
  for (let margin = 0; oldest === null && margin < 100; margin = 4 * margin + 1) {
    oldest = await api.get(`v1/windows/${firstKept + margin}`).catch((error) => {
      // The oldest moves on with each window that is published.
      firstKept = error.firstKept ?? firstKept;
      return null;
    });
  }
  return oldest?.accounts === 0 && !oldest.total_retractions
    ? `Window ${window} is from before the cluster’s first link.`
    : `Window ${window} is no longer kept. The oldest is ${firstKept}.`;
}
