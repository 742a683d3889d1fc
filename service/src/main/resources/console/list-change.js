// Changes the deny-list, a watchlist or the retractions.

import { Api } from './api.js';

/**
 * Sends a change, and waits for it even if the user leaves the view: the node makes it whether or not anybody waits.
 * For the same reason, no answer does not mean no change.
 */
export async function changeList(method, path, body, headers) {
  try {
    await new Api().send(method, path, body, headers);
  } catch (error) {
    const wasRefused = error.status >= 400 && error.status < 500 && error.status !== 429;
    throw wasRefused ? error : new Error(`The change may or may not have been made, and is safe to repeat. ${error.message}`);
  }
}
