// The reads of one account's ring in one window.

import { fullAmong } from './marks.js';

const MAX_PAGE = 100_000;

export class Ring {
  #api;

  /** Takes a result of `Api.lookUp` for an account that has been seen. */
  constructor(api, { account, label, size, tags }, window) {
    this.#api = api;
    Object.assign(this, { account, label, size, tags, window });
  }

  /** Returns the same ring, whose reads are given up after a time. */
  within(millis) {
    return new Ring(this.#api.within(millis), this, this.window);
  }

  members(limit, cursor) {
    return this.#read('members', { limit, cursor });
  }

  /** Returns up to `limit` members that have a tag. A page may be short although more follow. */
  async tagged(tag, limit) {
    const members = [];
    let cursor = null;
    do {
      const page = await this.#read('members', { tag, limit: Math.min(limit - members.length, MAX_PAGE), cursor });
      page.members.forEach((member) => members.push(member));
      cursor = page.next;
    } while (cursor !== null && members.length < limit);
    return members;
  }

  async membersAmong(accounts) {
    const found = accounts.length > 0 ? await this.#api.lookUp(accounts, this.window) : [];
    return accounts.filter((_, index) => found[index].label === this.label);
  }

  fullAmong(accounts) {
    return fullAmong(this.#api, accounts, this.window);
  }

  history(limit) {
    return this.#read('history', { limit });
  }

  /** Returns the links from the account to another member, or null if there are too many. */
  async pathTo(member) {
    return (await this.#api.get('v1/path', { from: this.account, to: member, window: this.window })).links;
  }

  #read(what, params) {
    // The id is not in the path, where a browser rewrites "." and ".." however they are escaped.
    return this.#api.get(`v1/components/${what}`, { account: this.account, ...params, window: this.window });
  }
}
