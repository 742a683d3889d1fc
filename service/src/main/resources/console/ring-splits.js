// The splits of an account's ring. The cluster keeps no list of them, so this compares the ring before and after windows with retractions.

import { addressWith } from './address.js';
import { html } from './dom.js';
import { count, plural } from './format.js';
import { describeLink } from './links.js';
import { accountLink, button, later, link, note } from './widgets.js';

const WINDOWS_AT_A_TIME = 16;
const MAX_COMPARED_ACCOUNTS = 2000;
const MAX_NAMED_ACCOUNTS = 10;

/** Lists the splits in the latest windows with retractions, and says what it has not searched. */
export function splitNotes(api, ring) {
  const search = new SplitSearch(api, ring);
  const body = html('div');

  async function searchFurther() {
    await search.goOn();
    body.replaceChildren(html('div', {},
      search.findings.filter(isSplit).map(splitNote),
      doubtNote(search.findings.filter((finding) => finding.left === null && !isSplit(finding))),
      search.hasMetExpired && note('Splits in windows that are no longer kept cannot be shown.'),
      search.hasMore() && note('Older retractions have not been searched for splits. ', button('Search further', searchFurther))));
    return body;
  }

  return later('Looking for splits…', searchFurther());
}

/** Goes through the windows in which retractions took effect, from the latest retraction back. */
class SplitSearch {
  /** Each has a `window`, the ring's size `before` and `after` it, and the accounts that `left`, or null if it was too large to compare. It may have a `lostLink`. */
  findings = [];
  hasMetExpired = false;

  #api;
  #ring;
  #cursor = null;
  #isListed = false;
  #listed = new Set();
  #unsearched = [];

  constructor(api, ring) {
    this.#api = api;
    this.#ring = ring;
  }

  hasMore() {
    return this.#unsearched.length > 0 || !this.#isListed;
  }

  async goOn() {
    if (this.#unsearched.length < WINDOWS_AT_A_TIME && !this.#isListed) {
      await this.#listMore();
    }
    // A window stays in the list until it has been searched, so a failed step can be repeated.
    for (const window of this.#unsearched.slice(0, WINDOWS_AT_A_TIME)) {
      const finding = await this.#compareAround(window).catch((error) => this.#noteMissing(error));
      this.findings.push(...(finding === null ? [] : [finding]));
      this.#unsearched.shift();
    }
    this.findings.sort((one, other) => other.window - one.window);
  }

  async #listMore() {
    const { retractions, next } = await this.#api.get('v1/retractions', { cursor: this.#cursor });
    [this.#cursor, this.#isListed] = [next, next === null];
    for (const { window } of retractions) {
      if (window > 0 && window <= this.#ring.window && !this.#listed.has(window)) {
        this.#listed.add(window);
        this.#unsearched.push(window);
      }
    }
  }

  async #compareAround(window) {
    const { account } = this.#ring;
    const old = await this.#api.get('v1/components/members', { account, window: window - 1, limit: MAX_COMPARED_ACCOUNTS });
    const isWhole = old.members.length === old.size;
    const [own, ...others] = await this.#api.lookUp([account, ...(isWhole ? old.members.filter((member) => member !== account) : [])], window);
    const left = others.filter(({ label }) => label === null || label !== own.label).map((other) => other.account);
    const lostLink = left.length > 0 && own.label !== null ? await this.#linkLostIn(window, new Set(left)) : undefined;
    return { window, before: old.size, after: own.size, left: isWhole ? left.toSorted() : null, lostLink };
  }

  /** The cluster lists no retraction's ids. But a path to an account that has left must have lost the link by which it leaves the ring. */
  async #linkLostIn(window, left) {
    const { links } = await this.#api.get('v1/path', { from: this.#ring.account, to: [...left][0], window: window - 1 });
    return links.find(({ src, dst }) => left.has(src) !== left.has(dst));
  }

  /** An account that a window lacks has no ring there that could split. */
  #noteMissing(error) {
    if (error.status !== 404 && error.status !== 410) {
      throw error;
    }
    this.hasMetExpired ||= error.status === 410;
    return null;
  }
}

function isSplit({ before, after, left }) {
  return left === null ? after < before : left.length > 0;
}

function doubtNote(doubtful) {
  return doubtful.length > 0 && note(`In ${plural(doubtful.length, 'window')} with retractions, its ring did not shrink, but was too large `
    + 'to compare account by account. It may have lost accounts there and gained as many.');
}

function splitNote({ window, before, after, left, lostLink }) {
  const sizes = [`Its ring had ${plural(before, 'account')} in `, link(addressWith({ window: window - 1 }), `window ${window - 1}`),
    `, and ${count(after)} after the retractions of window ${window}. `];
  if (left === null) {
    return note(sizes);
  }
  const named = left.slice(0, MAX_NAMED_ACCOUNTS).map((account, index) => [index > 0 && ', ', accountLink(account, { window })]);
  return note(sizes, `${plural(left.length, 'account')} left it: `, named, left.length > MAX_NAMED_ACCOUNTS ? ' and others.' : '.',
    lostLink && [' Among the links that it lost is the one ', describeLink(lostLink), '.']);
}
