// How a link is shown in tables and exports.

import { html } from './dom.js';
import { time } from './format.js';
import { markedLink, unboundMark } from './marks.js';
import { id } from './widgets.js';

/** The kinds that most data has always get the same colours. Others get the next one when the page first meets them. */
const colours = new Map(Object.entries({
  transfer: '#3b82e6', card: '#e58a12', device: '#12a38a', phone: '#9a5fe0', address: '#de4f7d', email: '#869a1c', ip: '#22c3e0',
}));
const spareColours = ['#a8663a', '#e0392b', '#d9b800', '#d957d0', '#4cc24a'];

/** Steps of this many degrees never come back to a hue. */
const GOLDEN_ANGLE = 137.508;

export const LINK_HEADER = ['src', 'dst', 'time', 'kind'];

export function linkRow(link) {
  return [link.src, link.dst, new Date(link.time), link.kind];
}

/** Returns the columns for the link that `linkOf` finds in a row. `full` has the ids that are. */
export function linkColumns(linkOf, full) {
  return [
    { title: 'From', cell: (row) => markedLink(linkOf(row).src, full) },
    { title: 'To', cell: (row) => markedLink(linkOf(row).dst, full) },
    { title: 'Kind', cell: (row) => markedKind(linkOf(row)) },
    { title: 'Time (UTC)', cell: (row) => time(linkOf(row).time) },
  ];
}

export function markedKind(link) {
  return [link.kind !== '' && kindTag(link.kind), unboundMark(link)];
}

export function endsOf(links) {
  return links.flatMap(({ src, dst }) => [src, dst]);
}

/** Returns the words after "the link". */
export function describeLink({ src, dst, kind }) {
  return [kind === '' ? 'without a kind' : ['of the kind ', id(kind)], ' between ', id(src), ' and ', id(dst)];
}

/** Says what the times in a path or a history mean, given the reply's `earliest`. */
export function aboutTimes(earliest) {
  return earliest
    ? 'Each link is the one that first joined its two sides.'
    : 'Some links were chosen after a retraction, or by a release before 0.3.0: other links may have joined sooner.';
}

export function kindTag(kind) {
  return inColourOf(kind, html('bdi', { class: 'kind' }, kind));
}

/** Gives an element the colour that a kind has in every view, and returns it. */
export function inColourOf(kind, element) {
  if (kind !== '') {
    colours.set(kind, colours.get(kind) ?? spareColours.shift() ?? `oklch(60% 0.12 ${colours.size * GOLDEN_ANGLE})`);
    element.style.setProperty('--kind', colours.get(kind));
  }
  return element;
}
