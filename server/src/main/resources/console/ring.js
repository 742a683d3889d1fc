// The reads of one account's ring in one window.

import { Problem } from './api.js';

export class Ring {
  #api;

  /** Takes a result of `Api.lookUp` for an account that has been seen. */
  constructor(api, { account, label, size }, window) {
    this.#api = api;
    Object.assign(this, { account, label, size, window });
  }

  /** Returns the same ring, whose reads are given up after a time. */
  within(millis) {
    return new Ring(this.#api.within(millis), this, this.window);
  }

  members(limit, cursor) {
    return this.#read('members', { limit, cursor });
  }

  history(limit) {
    return this.#read('history', { limit });
  }

  /** Returns the links from the account to another member, or null if there are too many. */
  async pathTo(member) {
    return (await this.#api.get('v1/path', { from: this.account, to: member, window: this.window })).links;
  }

  #read(what, params) {
    // A browser rewrites "." and ".." in a path, however they are escaped, and a path cannot hold a NUL.
    const member = [this.account, this.label].find((id) => !/^\.\.?$|\0/.test(id));
    if (member === undefined) {
      throw new Problem(400, 'This id cannot be part of a URL. Search for any other member of its ring.');
    }
    return this.#api.get(`v1/components/${encodeURIComponent(member)}/${what}`, { ...params, window: this.window });
  }
}
