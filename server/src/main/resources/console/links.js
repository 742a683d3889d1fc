// How a link is shown in tables and exports.

import { html } from './dom.js';
import { time } from './format.js';
import { accountLink } from './widgets.js';

const KIND_COLOURS = 6;

/** The kinds that most data has get colours that differ for sure. */
const COMMON_KINDS = ['transfer', 'card', 'device', 'phone', 'address', 'email'];

export const LINK_HEADER = ['src', 'dst', 'time', 'kind'];

export function linkRow(link) {
  return [link.src, link.dst, new Date(link.time), link.kind];
}

/** Returns the columns for the link that `linkOf` finds in a row. */
export function linkColumns(linkOf) {
  return [
    { title: 'From', cell: (row) => accountLink(linkOf(row).src) },
    { title: 'To', cell: (row) => accountLink(linkOf(row).dst) },
    { title: 'Kind', cell: (row) => linkOf(row).kind !== '' && kindTag(linkOf(row).kind) },
    { title: 'Time (UTC)', cell: (row) => time(linkOf(row).time) },
  ];
}

/** Says what the times in a path or a history mean, given the reply's `earliest`. */
export function aboutTimes(earliest) {
  return earliest
    ? 'Each pair is shown with its earliest link.'
    : 'Some links are from windows of release 0.2.0 or older: their pairs may have earlier ones.';
}

export function kindTag(kind) {
  return html('bdi', { class: `kind ${kindClass(kind)}` }, kind);
}

/** Returns the CSS class that gives a kind the same colour in every view. */
export function kindClass(kind) {
  if (kind === '') {
    return '';
  }
  const hash = [...kind].reduce((sum, letter) => sum + letter.codePointAt(0), 0);
  return `kind-${COMMON_KINDS.includes(kind) ? COMMON_KINDS.indexOf(kind) : hash % KIND_COLOURS}`;
}
