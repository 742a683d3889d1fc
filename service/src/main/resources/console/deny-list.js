// What the deny-list says of an account.

/** Takes the list as the cluster gives it. */
export function denies({ accounts, prefixes }, account) {
  return accounts.includes(account) || prefixes.some((prefix) => account.startsWith(prefix));
}

export async function isDenied(api, account) {
  return denies(await api.get('v1/deny-list'), account);
}
