// Finds the account that a user means by a typed or pasted id.

import { addressWith } from './address.js';
import { Problem } from './api.js';

const PADDING = /^[\s\p{Cf}]+|[\s\p{Cf}]+$/gu;
const MAX_ID_BYTES = 128;
const FIRST_SYMBOL = 0x2400;

export const ID_RULE = `An id is exact, and has at most ${MAX_ID_BYTES} bytes.`;

/** Returns an id without the spaces and invisible characters at its ends, which pasting often adds. */
function unpadded(id) {
  return id.replace(PADDING, '');
}

/** Returns an id with a symbol for each control character. A page would hide those, and a field drops line ends. */
export function visible(id) {
  return id.replace(/[\0-\x1f]/g, (control) => String.fromCharCode(FIRST_SYMBOL + control.charCodeAt(0)));
}

function withControls(text) {
  return text.replace(/[\u2400-\u241f]/g, (symbol) => String.fromCharCode(symbol.charCodeAt(0) - FIRST_SYMBOL));
}

/** Tells whether an id, once it is `visible`, has spaces at its ends that only quotes would show. */
export function needsQuotes(id) {
  return unpadded(visible(id)) !== visible(id);
}

/** Spells an id where there is only plain text, as the widget `id` shows it. */
export function spelled(id) {
  return needsQuotes(id) ? `“${visible(id)}”` : visible(id);
}

/**
 * Resolves to an `account` with its `label` and `size` in the latest window. Padding, the symbols of `visible`, and the
 * apostrophe that an export puts first belong to the id only if some link has named it so.
 */
export async function accountMeantBy(api, text) {
  const asPasted = [text, unpadded(text)];
  const readings = [...asPasted, ...asPasted.map((id) => id.replace(/^'/, ''))]
    .flatMap((id) => [id, withControls(id)]).filter(isValid);
  if (readings.length === 0) {
    throw new Problem(400, `That is too long. ${ID_RULE}`);
  }
  const results = await api.lookUp(readings);
  return results.find(({ label }) => label !== null) ?? results.at(-1);
}

/**
 * Resolves to the account that a parameter of the address names, with its `label` and `size` in a window, and whether it
 * `isSeen` by now. The window has no say in which account that is. The address gets the exact id, so later links have none either.
 */
export async function accountInAddress(api, params, name, window) {
  const { account, label } = await accountMeantBy(api, params[name]);
  const [found] = await api.lookUp([account], window);
  if (label !== null && account !== params[name]) {
    history.replaceState(null, '', addressWith({ [name]: account }));
  }
  return { ...found, isSeen: label !== null };
}

/** No lookup can tell what is meant by a prefix, so it always loses its padding and an export's apostrophe. */
export function prefixMeantBy(text) {
  return withControls(unpadded(text).replace(/^'/, ''));
}

function isValid(id) {
  return id !== '' && new TextEncoder().encode(id).length <= MAX_ID_BYTES;
}
