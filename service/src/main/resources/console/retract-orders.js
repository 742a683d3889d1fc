// Carries a confirmed "Retract and deny" through, and says above every view how far it has come.
//
// The cluster does both steps for one call, and finishes them without this page. An order stays in the browser's storage until its
// retraction is seen, so a later page can tell what became of it. It has the `account`, the `reason`, the number of `earlier`
// retractions of that account, when it was `confirmedAt`, and why it has `stopped`.

import { Api, pause, Problem } from './api.js';
import { isDenied } from './deny-list.js';
import { html } from './dom.js';
import { keyOf, retractionsOf } from './retraction-names.js';
import { lastHeard, readStatus } from './status.js';
import { spelled } from './typed-id.js';
import { button, id, toast } from './widgets.js';

const RETRY_MS = 1000;
const CALL_MS = 30_000;

/** A page that is opened days later must not remove links on a word that nobody remembers. */
const CONSENT_MS = 10 * 60_000;

/** After a 401 the user signs in again. A 422 means that a colleague's retraction has the key, and the next attempt finds that. */
const PASSING_REFUSALS = [401, 408, 422, 429];

const banner = document.querySelector('#orders');

/** By each order's name in the storage: this page's work on it, and why its last attempt failed. */
const runs = new Map();
const faults = new Map();

/** The orders that this page has not sent yet. Only the first call denies, since a later one could undo a colleague's allowing. */
const unsent = new Set();

/** The other orders, if their accounts were not denied at the last look. Another page may still be at work, so this is not stored. */
const notDenied = new Set();

/** Functions that each make a further line for the banner. */
const otherLines = new Set();

/** What the names of the orders start with. Those of another cluster or user at this address are left alone. */
let scope = null;

/** Resolves to whether the retraction was made, once it has been or the order has stopped. */
export async function placeOrder(order) {
  scope ??= scopeOf(await readStatus(new Api()));
  if (scope === null) {
    throw new Error('This node is still starting. Nothing was changed.');
  }
  const name = scope + order.account;
  const confirmedAt = Date.now();
  unsent.add(name);
  notDenied.delete(name);
  localStorage.setItem(name, JSON.stringify({ ...order, confirmedAt, stopped: null }));
  showOrders();
  return run(name);
}

/** Shows a line above every view, which the function `words` fills. Returns a function that takes it away. */
export function showAboveViews(words) {
  const line = () => html('p', {}, words());
  otherLines.add(line);
  showOrders();
  return () => {
    otherLines.delete(line);
    showOrders();
  };
}

export function isUnderWay(account) {
  return scope !== null && stored(scope + account)?.stopped === null && !notDenied.has(scope + account);
}

/** Takes up what an earlier page or another tab has begun. Two that work on one order still make one retraction. */
export function resumeOrders() {
  const { status } = lastHeard();
  scope ??= status && scopeOf(status);
  names().forEach(run);
  showOrders();
}

function scopeOf({ cluster_id: cluster, user }) {
  return cluster === null ? null : `windlass-retract-v1 ${JSON.stringify([cluster, user.name])} `;
}

function names() {
  return scope === null ? [] : Object.keys(localStorage).filter((name) => name.startsWith(scope)).toSorted();
}

function stored(name) {
  return JSON.parse(localStorage.getItem(name));
}

function amend(name, changes) {
  const order = stored(name);
  if (order !== null) {
    localStorage.setItem(name, JSON.stringify({ ...order, ...changes }));
  }
  showOrders();
}

function forget(name) {
  localStorage.removeItem(name);
  showOrders();
}

function run(name) {
  if (!runs.has(name)) {
    runs.set(name, attemptUntilEnded(name).finally(() => [runs, faults, notDenied].forEach((byName) => byName.delete(name))));
  }
  return runs.get(name);
}

async function attemptUntilEnded(name) {
  do {
    try {
      const outcome = await attempt(name, name.slice(scope.length));
      if (outcome !== null) {
        forget(name);
        toast(outcome);
        return true;
      }
    } catch (error) {
      if (isRefusal(error)) {
        amend(name, { stopped: error.message });
      } else {
        faults.set(name, error instanceof Problem ? error.message : 'This node does not answer.');
        showOrders();
        await pause(RETRY_MS);
      }
    }
  } while (stored(name)?.stopped === null);
  return false;
}

function isRefusal({ status }) {
  return status >= 400 && status < 500 && !PASSING_REFUSALS.includes(status);
}

/** Resolves to what to tell the user if the retraction is made, and otherwise to null. */
async function attempt(name, account) {
  const call = () => new Api().within(CALL_MS);
  if (scopeOf(await readStatus(call())) !== scope) {
    throw new Problem(0, 'This node is still starting.');
  }
  // This comes first, since the account may have been allowed again after another page had finished the work.
  const made = await retractionsOf(call(), account);
  const order = stored(name);
  if (order !== null && made.length > order.earlier) {
    return `The retraction of ${spelled(account)} has been made.`;
  }
  if (!mayGoOn(name)) {
    return null;
  }
  const waits = !unsent.has(name) && !await isDenied(call(), account);
  notDenied[waits ? 'add' : 'delete'](name);
  showOrders();
  if (waits || !mayGoOn(name)) {
    await pause(RETRY_MS);
    return null;
  }
  unsent.delete(name);
  const key = { 'Idempotency-Key': keyOf(account, order.earlier) };
  await call().send('POST', 'v1/retractions', { accounts: [account], reason: order.reason, deny: true }, key);
  // If another page was first, this call has denied nothing, and the account may have been allowed since.
  return await isDenied(call(), account)
    ? `${spelled(account)} is denied, and its links are being taken back.`
    : `The retraction of ${spelled(account)} has been made. It is not denied now.`;
}

function mayGoOn(name) {
  const order = stored(name);
  if (order?.stopped === null && Date.now() - order.confirmedAt > CONSENT_MS) {
    amend(name, { stopped: 'You confirmed it over ten minutes ago.' });
  }
  return stored(name)?.stopped === null;
}

function showOrders() {
  const lines = html('div', {}, names().map(lineFor), [...otherLines].map((line) => line()));
  // Buttons that are left alone keep the focus.
  if (lines.innerHTML !== banner.innerHTML) {
    banner.replaceChildren(...lines.childNodes);
  }
}

function lineFor(name) {
  const order = stored(name);
  const title = (state) => html('b', {}, 'Retract and deny of ', id(order.account), ` ${state}. `);
  if (order.stopped === null && !notDenied.has(name)) {
    return html('p', {}, title('is under way'), 'Every node denies it first. Its retraction is not confirmed yet.',
      faults.has(name) && ` This page keeps trying, and it is safe to repeat on another node. The last failure: ${faults.get(name)}`);
  }
  return html('p', {}, title(order.stopped === null ? 'is not done' : 'has stopped'), 'No retraction is confirmed. ',
    order.stopped ?? 'It is not denied now. The request has not arrived, or somebody may have allowed it since.',
    button('Finish it', () => placeOrder(order)), button('Leave it', () => forget(name)));
}
