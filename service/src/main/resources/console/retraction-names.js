// Ties the console's retractions to their accounts. The cluster lists no ids, so the reason and the key each carry the account.

const NAMED = /^Account ("(?:[^"\\\0-\x1f]|\\["\\bfnrt]|\\u[0-9a-f]{4})+")(?:: (.*))?$/s;

const FNV_OFFSET = 0x6c62272e07bb014262b821756295c58dn;
const FNV_PRIME = 0x1000000000000000000013bn;

export function reasonNaming(account, reason) {
  return `Account ${JSON.stringify(account)}${reason === '' ? '' : `: ${reason}`}`;
}

/** Returns the `account` that a retraction's reason names, or null, and the rest of the `reason`. */
export function partsOf({ named_accounts: accounts, named_links: pairs, seen, reason }) {
  const [, quoted, rest = ''] = (accounts === 1 && pairs === 0 && seen === undefined && reason.match(NAMED)) || [];
  return quoted === undefined ? { account: null, reason } : { account: JSON.parse(quoted), reason: rest };
}

export async function retractionsOf(api, account) {
  const found = [];
  let cursor = null;
  do {
    const page = await api.get('v1/retractions', { cursor });
    found.push(...page.retractions.filter((each) => partsOf(each).account === account));
    cursor = page.next;
  } while (cursor !== null);
  return found;
}

/**
 * Returns the idempotency key of the retraction that follows so many `earlier` ones of an account. Every tab, on every node,
 * comes to the same one. An id is too long for a key, and a page without TLS has no hash of the browser's, so this is FNV-1a.
 */
export function keyOf(account, earlier) {
  const hash = new TextEncoder().encode(account)
    .reduce((sum, byte) => BigInt.asUintN(128, (sum ^ BigInt(byte)) * FNV_PRIME), FNV_OFFSET);
  return `console-${hash.toString(16)}-${earlier}`;
}
