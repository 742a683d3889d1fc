// Calls the node that served the page.

import { queryOf } from './address.js';
import { askForToken, authorization, isAskingForToken } from './token.js';

const MAX_ATTEMPTS = 8;
const RETRY_MS = 1000;

/** A refusal, with the server's own words as its message. */
export class Problem extends Error {
  constructor(status, detail) {
    super(detail);
    this.status = status;
  }
}

/** Makes calls until its signal aborts them all, as when the user leaves a view. */
export class Api {
  #signal;

  constructor(signal) {
    this.#signal = signal;
  }

  /** Returns an `Api` whose calls are also given up after a time. */
  within(millis) {
    return new Api(AbortSignal.any([AbortSignal.timeout(millis), this.#signal].filter(Boolean)));
  }

  async get(path, params = {}) {
    return (await this.open(path + queryOf(params))).json();
  }

  async send(method, path, body, moreHeaders = {}) {
    const headers = { 'Content-Type': 'application/json', ...moreHeaders };
    return (await this.open(path, { method, headers, body: JSON.stringify(body) })).json();
  }

  /** Returns each account with its `label` and `size` in a window, or in the latest. An unseen account's label is null. */
  async lookUp(accounts, window) {
    try {
      return (await this.send('POST', `v1/lookup${queryOf({ window })}`, { accounts })).results;
    } catch (error) {
      // Before the first window is published, every account is unseen.
      if (error.status === 404 && window === undefined) {
        return accounts.map((account) => ({ account, label: null, size: 0 }));
      }
      throw error;
    }
  }

  /** Tells whether an account that a window lacks had links until a retraction took them. */
  async isRetracted(account, window) {
    try {
      await this.get('v1/account-links/count', { account, window });
      return false;
    } catch (error) {
      if (error.status !== 404) {
        throw error;
      }
      return error.isRetracted;
    }
  }

  /** Returns the latest window's summary, or null until one is published. */
  async latestSummary() {
    return this.get('v1/windows/latest').catch((error) => {
      if (error.status !== 404) {
        throw error;
      }
      return null;
    });
  }

  /** Returns a successful response. It asks again while the cluster says "not now", as it does during a failover. */
  async open(path, request = {}) {
    for (let attempt = 1; ; attempt++) {
      const response = await this.#fetch(path, request);
      if (response.ok) {
        return response;
      }
      const problem = await problemOf(response);
      if (problem.status === 401) {
        askForToken();
      }
      if (![429, 503].includes(problem.status) || attempt === MAX_ATTEMPTS) {
        throw problem;
      }
      await pause(RETRY_MS);
    }
  }

  async #fetch(path, request) {
    // Each refusal is a line in the audit log, so the page does not poll until it has a token.
    if (isAskingForToken()) {
      throw new Problem(401, 'This cluster needs a token.');
    }
    const headers = { ...request.headers, ...authorization() };
    try {
      return await fetch(path, { ...request, headers, signal: this.#signal });
    } catch {
      this.#signal?.throwIfAborted();
      throw new Problem(0, 'This node does not answer.');
    }
  }
}

export function pause(millis) {
  return new Promise((resolve) => setTimeout(resolve, millis));
}

async function problemOf(response) {
  const isOurs = response.headers.get('Content-Type') === 'application/problem+json';
  const body = isOurs ? await response.json() : { detail: `HTTP status ${response.status}` };
  return Object.assign(new Problem(response.status, body.detail), { firstKept: body.first_kept, isRetracted: body.retracted === true });
}
