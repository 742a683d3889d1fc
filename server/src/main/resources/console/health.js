// The cluster's health in a word, and the badge that shows it on every view.

import { Api, pause } from './api.js';
import { badge } from './widgets.js';

const POLL_MS = 5000;

export function healthBadge(status) {
  if (status.short_of) {
    return badge('bad', `Short of ${status.short_of}`);
  }
  if (!status.ready) {
    return badge('bad', 'Not taking links');
  }
  if (status.fully_replicated && status.budgets.some((budget) => budget.warning)) {
    return badge('warning', 'Nearly full');
  }
  return status.fully_replicated ? badge('good', 'Healthy') : badge('warning', 'Degraded');
}

export async function watchHealth(element) {
  while (true) {
    if (document.hidden) {
      element.replaceChildren();
    } else {
      // A node that is paused or cut off refuses nothing, and would otherwise keep its last badge for ever.
      const api = new Api(AbortSignal.timeout(POLL_MS));
      const failed = (problem) => badge('bad', problem.status === 401 ? 'Signed out' : 'No answer');
      element.replaceChildren(await api.get('v1/status').then(healthBadge, failed));
    }
    await pause(POLL_MS);
  }
}
