// Draws accounts and the links between them.

import { html, setAttributes, svg } from './dom.js';
import { time } from './format.js';
import { Camera } from './graph-camera.js';
import { layOut } from './graph-layout.js';
import { inColourOf, kindTag } from './links.js';
import { oneTabStop } from './tab-stop.js';
import { Tree } from './tree.js';
import { spelled } from './typed-id.js';
import { button } from './widgets.js';

const MAX_NAME_LETTERS = 22;
const LETTER = { width: 6.8, height: 13 };
const MAX_LEGEND_KINDS = 12;
const ZOOM_STEP = 1.6;

/**
 * Draws the tree that `links` form around the account `focus`, and marks a second account if `goal` names one. An
 * account leads to `addressFor(account)`. Links from the time `newFrom` on stand out, and so do the accounts in `full`.
 */
export function drawGraph({ links, focus, goal, addressFor, full, newFrom = Infinity }) {
  const { nodes } = new Tree(focus, links);
  const isMarked = (node) => node.account === focus || node.account === goal;
  const shapes = nodes.map((node) => shapeOf(node, isMarked(node), node.link?.time >= newFrom, addressFor));
  const canvas = oneTabStop(svg('svg', { role: 'group', 'aria-label': 'Accounts and their links' },
    shapes.map((shape) => shape.line), shapes.map((shape) => shape.anchor), shapes.map((shape) => shape.nameOnTop)));
  for (const shape of shapes) {
    shape.anchor.classList.toggle('full', full.has(shape.node.account));
    shape.anchor.addEventListener('pointerenter', () => trace(shape.node, shapes, true));
    shape.anchor.addEventListener('pointerleave', () => trace(shape.node, shapes, false));
  }
  const byImportance = shapes.toSorted((a, b) => isMarked(b.node) - isMarked(a.node) || b.node.degree - a.node.degree);
  const camera = new Camera(canvas, layOut(nodes), (points) => {
    shapes.forEach((shape) => place(shape, points));
    placeNames(byImportance, points, canvas.clientWidth);
  });
  const kinds = [...new Set(links.map((link) => link.kind))].filter(Boolean).sort().slice(0, MAX_LEGEND_KINDS);
  const legend = html('div', { class: 'legend' }, kinds.map(kindTag),
    links.some((link) => link.time >= newFrom) && html('span', { class: 'kind new' }, 'new in this window'),
    links.some((link) => link.binds === false) && html('span', { class: 'kind unbound' }, 'does not bind'),
    full.size > 0 && html('span', { class: 'full' }, 'full id'),
    links.some((link) => link.isUntraced) && html('span', { class: 'kind untraced' }, 'a path that is not drawn'));
  const zoom = html('div', { class: 'joined' },
    button('+', () => camera.zoomBy(ZOOM_STEP)),
    button('−', () => camera.zoomBy(1 / ZOOM_STEP)),
    button('Fit', () => camera.fit()));
  return html('div', { class: 'graph' }, canvas, html('div', { class: 'graph-foot' }, legend, zoom));
}

function shapeOf(node, isMarked, isNew, addressFor) {
  const { account, link } = node;
  const radius = isMarked ? 9 : Math.min(12, 3 + 1.6 * Math.sqrt(node.degree));
  const letters = [...spelled(account)];
  // Long ids often start alike, so a name keeps both ends.
  const cut = letters.length - MAX_NAME_LETTERS;
  const shortName = cut > 0 ? letters.toSpliced(MAX_NAME_LETTERS / 2, cut + 1, '…').join('') : letters.join('');
  const name = svg('text', {}, shortName);
  const anchor = svg('a', { href: addressFor(account), class: isMarked && 'marked' },
    svg('title', {}, spelled(account)), svg('circle', { r: radius }), !isMarked && name);
  const nameOnTop = isMarked && svg('g', { class: 'on-top' }, name);
  const line = link && lineOf(link, isNew);
  return { node, radius, anchor, line, name, nameOnTop, nameWidth: LETTER.width * shortName.length };
}

function lineOf({ src, dst, kind, time: millis, binds, isUntraced }, isNew) {
  if (isUntraced) {
    return svg('line', { class: 'untraced' }, svg('title', {}, `A path leads from ${spelled(src)} to ${spelled(dst)}`));
  }
  const title = svg('title', {}, `${spelled(src)} → ${spelled(dst)}\n${kind} ${time(millis)} UTC`);
  return inColourOf(kind, svg('line', { class: binds === false ? 'unbound' : isNew && 'new' }, title));
}

function place({ node, anchor, line, nameOnTop }, points) {
  const { x, y } = points[node.index];
  [anchor, nameOnTop].filter(Boolean).forEach((part) => setAttributes(part, { transform: `translate(${x} ${y})` }));
  if (line) {
    const parent = points[node.parent.index];
    setAttributes(line, { x1: x, y1: y, x2: parent.x, y2: parent.y });
  }
}

/** Puts each name on the first side of its account that is free, or hides it until there is room or it is pointed at. */
function placeNames(shapes, points, canvasWidth) {
  const boxAt = ({ x, y }, width, height) => ({ x, y, width, height });
  const overlap = (a, b) => 2 * Math.abs(a.x - b.x) < a.width + b.width && 2 * Math.abs(a.y - b.y) < a.height + b.height;
  const taken = shapes.map(({ node, radius }) => boxAt(points[node.index], 2 * radius, 2 * radius));
  // Part of an id would read as another id.
  const isCut = ({ x, width }) => x < width / 2 || x > canvasWidth - width / 2;
  const isFree = (box) => !isCut(box) && !taken.some((other) => overlap(box, other));
  shapes.forEach(({ node, radius, name, nameWidth }, rank) => {
    const { x, y } = points[node.index];
    const [across, down] = [radius + nameWidth / 2 + 4, radius + LETTER.height / 2 + 3];
    const sides = [[0, down], [0, -down], [across, 0], [-across, 0]]
      .map(([dx, dy]) => boxAt({ x: x + dx, y: y + dy }, nameWidth, LETTER.height));
    const box = sides.find(isFree) ?? (rank === 0 ? sides[0] : null);
    name.classList.toggle('crowded', box === null);
    setAttributes(name, { x: (box ?? sides[0]).x - x, y: (box ?? sides[0]).y - y });
    if (box) {
      taken.push(box);
    }
  });
}

/** Lights the way from a node back to the focus. */
function trace(from, shapes, isOn) {
  for (let node = from; node; node = node.parent) {
    shapes[node.index].anchor.classList.toggle('traced', isOn);
    shapes[node.index].line?.classList.toggle('traced', isOn);
  }
}
