// Ties the console's retractions to their accounts and links. The cluster lists no ids, so the reason and the key each carry them.

const QUOTED = String.raw`"(?:[^"\\\0-\x1f]|\\["\\bfnrt]|\\u[0-9a-f]{4})*"`;
const NAMED_ACCOUNT = new RegExp(`^Account (${QUOTED})(?:: (.*))?$`, 's');
const NAMED_LINK = new RegExp(`^Link (${QUOTED}) (${QUOTED}) (${QUOTED})(?:: (.*))?$`, 's');

const FNV_OFFSET = 0x6c62272e07bb014262b821756295c58dn;
const FNV_PRIME = 0x1000000000000000000013bn;

export function reasonNaming(account, reason) {
  return withReason(`Account ${JSON.stringify(account)}`, reason);
}

export function reasonNamingLink(link, reason) {
  return withReason(nameOf(link), reason);
}

function nameOf({ src, dst, kind }) {
  return `Link ${[src, dst, kind].map((part) => JSON.stringify(part)).join(' ')}`;
}

function withReason(name, reason) {
  return reason === '' ? name : `${name}: ${reason}`;
}

/** Returns the `account` and the `link` that a retraction's reason names, or nulls, and the rest of the `reason`. */
export function partsOf({ named_accounts: accounts, named_links: pairs, seen, reason }) {
  const [, ...parts] = (accounts + pairs === 1 && seen === undefined && reason.match(accounts === 1 ? NAMED_ACCOUNT : NAMED_LINK)) || [];
  if (parts.length === 0) {
    return { account: null, link: null, reason };
  }
  const rest = parts.pop() ?? '';
  const [src, dst, kind] = parts.map((part) => JSON.parse(part));
  return accounts === 1 ? { account: src, link: null, reason: rest } : { account: null, link: { src, dst, kind }, reason: rest };
}

export function retractionsOf(api, account) {
  return retractionsNaming(api, (parts) => parts.account === account);
}

export function retractionsOfLink(api, link) {
  return retractionsNaming(api, (parts) => parts.link !== null && nameOf(parts.link) === nameOf(link));
}

async function retractionsNaming(api, isWanted) {
  const found = [];
  let cursor = null;
  do {
    const page = await api.get('v1/retractions', { cursor });
    found.push(...page.retractions.filter((each) => isWanted(partsOf(each))));
    cursor = page.next;
  } while (cursor !== null);
  return found;
}

/** Returns the idempotency key of the retraction that follows so many `earlier` ones of an account. Every tab, on every node, comes to the same one. */
export function keyOf(account, earlier) {
  return `console-${hashOf(account)}-${earlier}`;
}

export function keyOfLink(link, earlier) {
  return `console-link-${hashOf(nameOf(link))}-${earlier}`;
}

/** An id is too long for a key, and a page without TLS has no hash of the browser's, so this is FNV-1a. */
function hashOf(text) {
  return new TextEncoder().encode(text)
    .reduce((sum, byte) => BigInt.asUintN(128, (sum ^ BigInt(byte)) * FNV_PRIME), FNV_OFFSET).toString(16);
}
