// The cluster's status as the page last read it, and what follows from that.

import { Api, pause, Problem } from './api.js';
import { showUser } from './token.js';

const POLL_MS = 5000;

/** A window usually takes a fraction of this, and a failover not much more than a second or two. */
export const TOLERATED_DELAY_MS = 5000;

let status = null;
let readAt = 0;
let problem = null;
let clusterId = null;

/** A node that has lost the coordinator names no window, so the page keeps the latest that it has heard of. */
let latestWindow = null;

/** On the manual clock no time is due, so a delay counts from when the page first saw a closed window waiting. */
let waitingSince = null;

export async function readStatus(api) {
  const answer = await api.get('v1/status');
  requireSameCluster(answer.cluster_id);
  [status, readAt, problem] = [answer, Date.now(), null];
  showUser(status.user);
  notePublished(status.published);
  const isWaiting = status.clock === 'manual' && status.first_open_window > (latestWindow ?? -1) + 1;
  waitingSince = isWaiting ? (waitingSince ?? readAt) : null;
  return answer;
}

/** Nothing that the page has read holds for another cluster that has taken the address. A node that is starting names none. */
function requireSameCluster(id) {
  clusterId ??= id;
  if (id !== null && id !== clusterId) {
    location.reload();
    throw new Problem(0, 'Another cluster now serves this address.');
  }
}

/** Resolves to the last status, for what seldom changes: the settings and the user. */
export async function knownStatus(api) {
  return status ?? readStatus(api);
}

export function notePublished(window) {
  if (window !== null && window > (latestWindow ?? -1)) {
    [latestWindow, waitingSince] = [window, null];
  }
}

/** Returns the last `status` and the `problem` if the node has not answered since, or neither if it has not been asked of late. */
export function lastHeard() {
  return { status: problem === null && isStale() ? null : status, problem };
}

/** A hidden tab does not ask. */
function isStale() {
  return Date.now() - readAt > 3 * POLL_MS;
}

/** Returns how long ago a window ended, by default the latest, or null on the manual clock, whose times are not the present's. */
export function dataAge(window = latestWindow) {
  if (status?.clock !== 'wall' || window === null) {
    return null;
  }
  // The node's clock, since the browser's may be minutes off.
  return Math.max(0, status.time + (Date.now() - readAt) - (window + 1) * status.window_ms);
}

/** Returns by how much the next window is overdue, or null if that is too little to mention or not known. */
export function delay() {
  const age = dataAge();
  const overdue = age === null ? Date.now() - (waitingSince ?? Infinity) : age - status.window_ms - status.grace_ms;
  return overdue > TOLERATED_DELAY_MS && !isStale() ? overdue : null;
}

/** Reads the status, or notes why it cannot be read. */
export async function checkStatus() {
  // A node that is paused or cut off refuses nothing, and would otherwise keep its last status for ever.
  await readStatus(new Api().within(POLL_MS)).catch((error) => {
    problem = error;
  });
}

export async function pollStatus(onNews) {
  while (true) {
    if (document.hidden) {
      await new Promise((resolve) => document.addEventListener('visibilitychange', resolve, { once: true }));
    }
    await checkStatus();
    onNews();
    await pause(POLL_MS);
  }
}
