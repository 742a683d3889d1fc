// The reads of one account's ring in one window.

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
    // The id is not in the path, where a browser rewrites "." and ".." however they are escaped.
    return this.#api.get(`v1/components/${what}`, { account: this.account, ...params, window: this.window });
  }
}
