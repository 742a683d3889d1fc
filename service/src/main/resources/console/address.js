// All that a view shows follows from its address, such as #ring?account=007&window=12. A fragment is never sent, so
// the ids in it stay out of proxies' logs.

export function currentAddress() {
  return parseAddress(location.hash);
}

export function parseAddress(address) {
  const [, view, query] = address.match(/^#?([^?]*)\??(.*)$/);
  return { view: view || 'overview', params: Object.fromEntries(new URLSearchParams(query)) };
}

/** Returns the address of a view. It stays in the window that the current address names, unless `params` names one. */
export function addressOf(view, params = {}) {
  const { window = currentAddress().params.window, ...others } = params;
  return `#${view}${queryOf({ ...others, window })}`;
}

/** Returns the current address with some parameters changed. A null removes one. */
export function addressWith(changes) {
  const { view, params } = currentAddress();
  return addressOf(view, { ...params, ...changes });
}

/** Goes to an address, and shows it afresh if it is the current one. */
export function go(address) {
  if (location.hash === address) {
    reload();
  } else {
    location.hash = address;
  }
}

/** Returns a signal that aborts when the user goes to another address. */
export function untilAddressChanges() {
  const address = location.hash;
  const left = new AbortController();
  addEventListener('hashchange', () => location.hash !== address && left.abort(), { signal: left.signal });
  return left.signal;
}

function reload() {
  dispatchEvent(new HashChangeEvent('hashchange'));
}

/** Shows a change that took a while, unless its user has gone on to another view. */
export function reloadIfIn(view) {
  if (currentAddress().view === view) {
    reload();
  }
}

/** A parameter whose value is an array is repeated. */
export function queryOf(params) {
  const given = Object.entries(params).flatMap(([name, values]) => [values ?? []].flat().map((value) => [name, value]));
  return given.length > 0 ? `?${new URLSearchParams(given)}` : '';
}
