// The cluster's health on every view: in a word or two at the top right, and in a sentence when results are held up.

import { html } from './dom.js';
import { seconds, time } from './format.js';
import { dataAge, delay, lastHeard } from './status.js';
import { badge, link } from './widgets.js';

const OFFERED_NODES = 3;

/** Returns a badge for each thing that is wrong, since one trouble must not hide another. */
export function healthBadges(status) {
  const troubles = [
    status.short_of ? badge('bad', `Short of ${status.short_of}`) : !status.ready && badge('bad', 'Not taking links'),
    delay() !== null && badge('warning', 'Delayed'),
    !status.short_of && status.budgets.some((budget) => budget.warning) && badge('warning', 'Nearly full'),
    status.ready && !status.fully_replicated && badge('warning', 'Degraded'),
  ].filter(Boolean);
  return html('span', { class: 'badges' }, troubles.length > 0 ? troubles : badge('good', 'Healthy'));
}

export function isRunning(node) {
  return node.state === 'unknown' ? node.detail.startsWith('answers') : node.state !== 'down';
}

/** Says what the next window waits for, with any time written as the page writes others. */
export function waitsFor(status) {
  return status.blocked_by.replace(/\d{4}-\d\d-\d\dT[\d:.]+Z/g, (iso) => `${time(Date.parse(iso))} UTC`);
}

/** Returns the figure for the age of a window's data, which `showHealth` keeps counting, or null if it has no age. */
export function ageFigure(window) {
  const age = dataAge(window);
  return age === null ? null : ['Age of the data', html('span', { class: 'data-age', 'data-window': window }, seconds(age))];
}

export function showHealth() {
  const { status, problem } = lastHeard();
  const isSignedOut = problem?.status === 401;
  const failure = problem && badge('bad', isSignedOut ? 'Signed out' : 'No answer');
  update(document.querySelector('#health'), failure ?? (status && healthBadges(status)));
  update(document.querySelector('#notice'), status && !isSignedOut && (problem ? otherNodes(status) : whyDelayed(status)));
  for (const figure of document.querySelectorAll('.data-age')) {
    update(figure, seconds(dataAge(Number(figure.dataset.window))));
  }
}

function whyDelayed(status) {
  const age = dataAge() === null ? '' : `The newest data is ${seconds(dataAge())} old. `;
  return delay() !== null && [html('b', {}, `Results are delayed by ${seconds(delay())}. `), age, waitsFor(status)];
}

function otherNodes(status) {
  const others = status.nodes.filter((node) => node.id !== status.node).toSorted((a, b) => isRunning(b) - isRunning(a));
  const offers = others.slice(0, OFFERED_NODES).map((node) => [' ', link(`${node.url}/${location.hash}`, `node ${node.id}`)]);
  return [html('b', {}, `Node ${status.node}, which serves this page, does not answer.`),
    offers.length > 0 && [' Open this view on', offers]];
}

/** Leaves an element alone while it would stay the same. A selected one stops counting, so that its text can be copied. */
function update(element, content) {
  const next = html('span', {}, content);
  const isSelected = !getSelection().isCollapsed && getSelection().containsNode(element, true);
  const gist = ({ innerHTML }) => (isSelected ? innerHTML.replace(/\d+ (s|min)\b/g, '') : innerHTML);
  if (gist(next) !== gist(element)) {
    element.replaceChildren(...next.childNodes);
  }
}
