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

/** Returns the ids that a text may stand for, the most literal first. */
function readingsOf(text) {
  const asPasted = [text, unpadded(text)];
  const readings = [...asPasted, ...asPasted.map((id) => id.replace(/^'/, ''))].flatMap((id) => [id, withControls(id)]);
  return readings.filter(isValid);
}

/** Tells whether an id, if it were typed, could stand for another. */
export function isAmbiguous(id) {
  return readingsOf(id).some((reading) => reading !== id);
}

/**
 * Resolves to an `account` with its `label` and `size` in the latest window, and whether it `isKnown`: it is there, or was
 * retracted. Padding, the symbols of `visible`, and the apostrophe that an export puts first belong to the id only if it is known so.
 */
export function accountMeantBy(api, text) {
  return firstKnown(api, readingsOf(text));
}

async function firstKnown(api, readings) {
  if (readings.length === 0) {
    throw new Problem(400, `That is too long. ${ID_RULE}`);
  }
  const latest = await api.latestSummary();
  for (const found of await api.lookUp([...new Set(readings)], latest?.window)) {
    if (found.label !== null || (latest?.total_retractions > 0 && await api.isRetracted(found.account, latest.window))) {
      return { ...found, isKnown: true };
    }
  }
  return { account: readings.at(-1), label: null, size: 0, isKnown: false };
}

/**
 * Resolves to the account that a parameter of the address names, with its `label` and `size` in a window, whether it `isRetracted`
 * there, and whether it `isSeen` in the latest or `isKnown`. The window has no say in which account that is. The address gets the
 * exact id, so later links have none either.
 */
export async function accountInAddress(api, params, name, { window, total_retractions: retractions }) {
  const text = params[name];
  const { account, label, isKnown } = await firstKnown(api, params.exact === undefined ? readingsOf(text) : [text].filter(isValid));
  const [found] = await api.lookUp([account], window);
  const isRetracted = found.label === null && retractions > 0 && await api.isRetracted(account, window);
  if (isKnown && account !== text) {
    history.replaceState(null, '', addressWith({ [name]: account }));
  }
  return { ...found, isRetracted, isKnown, isSeen: label !== null };
}

/** No lookup can tell what is meant by a prefix, so it always loses its padding and an export's apostrophe. */
export function prefixMeantBy(text) {
  return withControls(unpadded(text).replace(/^'/, ''));
}

function isValid(id) {
  return id !== '' && new TextEncoder().encode(id).length <= MAX_ID_BYTES;
}
