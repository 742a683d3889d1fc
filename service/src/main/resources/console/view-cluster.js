// How the cluster is doing: lag, what the next window waits for, and each node.

import { html } from './dom.js';
import { bytes, count, duration, time } from './format.js';
import { ageFigure, healthBadges, isRunning, waitsFor } from './health.js';
import { whileCurrent } from './liveness.js';
import { readStatus } from './status.js';
import { badge, card, figures, heading, note, table } from './widgets.js';
import { recentWindows, windowChart } from './window-chart.js';

export const title = 'Cluster';
export const live = true;

const SHOWN_NODES = 100;
const TONES = { up: 'good', recovering: 'warning', excluded: 'warning', retiring: 'warning', down: 'bad', unknown: '' };

export async function render({ api }) {
  const status = await readStatus(api);
  const isReadable = (status.ready || Boolean(status.short_of)) && status.published !== null;
  // The nodes matter most when windows cannot be read, so the view goes on without the lag.
  const recent = isReadable ? await readRecent(api, status.published).catch(() => []) : [];
  const running = status.nodes.filter(isRunning).length;
  const ifKnown = (text) => (status.coordinator === null ? '–' : text);
  const clock = status.clock === 'manual' && status.first_open_window === null ? '' : ` on the ${status.clock} clock`;
  const settings = `Windows of ${duration(status.window_ms)}${clock}, by ${status.job}`;
  return [
    heading([title, ' ', whileCurrent(healthBadges(status))], html('span', { class: 'hint' }, settings)),
    figures(
      ['Nodes running', ifKnown(`${count(running)} of ${count(status.nodes.length)}`)],
      ['Copies', ifKnown(status.fully_replicated ? 'Complete' : 'Not complete')],
      ['Partitions without a standby', ifKnown(count(status.partitions_without_standby))],
      ['Latest window', status.published ?? '–'],
      ['Its publish lag', recent.length > 0 ? duration(lagOf(recent.at(-1))) : '–'],
      ageFigure(status.published),
      ['Backlog', ifKnown(bytes(status.backlog_bytes))]),
    card({ name: 'next-window', title: 'What the next window waits for' }, note(waitsFor(status))),
    status.budgets.length > 0 && budgetsCard(status),
    recent.length > 0 && card(
      { name: 'lag', title: 'Publish lag', hint: 'From when a window was due to close until it was published' },
      windowChart(recent, lagOf, duration)),
    status.coordinator !== null && status.nodes.some((node) => node.zone) && zonesCard(status),
    nodesCard(status),
    status.coordinator !== null && failuresCard(status.failures),
  ];
}

async function readRecent(api, latest) {
  return recentWindows(api, await api.get(`v1/windows/${latest}`));
}

function lagOf(summary) {
  return summary.published_at - summary.due_at;
}

function budgetsCard(status) {
  const amount = (budget, value) => (budget.resource === 'rows' ? count(value) : bytes(value));
  const layout = [
    { title: 'Resource', cell: (budget) => budget.resource },
    { title: 'Needed', numeric: true, cell: (budget) => amount(budget, budget.needed_bytes) },
    { title: 'Limit', numeric: true, cell: (budget) => amount(budget, budget.limit_bytes) },
    { title: 'Fullest node', numeric: true, cell: (budget) => budget.node },
  ];
  const hint = 'After losing a node: the memory of the fullest node, and all disks together';
  return card({ name: 'budgets', title: 'Memory and disk', hint },
    table(layout, status.budgets), ...status.budgets.map((budget) => budget.warning && note(budget.warning)));
}

function failuresCard(failures) {
  const ifKnown = (millis) => (millis === null ? '–' : duration(millis));
  const lasted = (failure) =>
    (failure.ended_at === null ? badge('warning', 'Not over') : duration(failure.ended_at - failure.began_at));
  const layout = [
    { title: 'Began (UTC)', cell: (failure) => time(failure.began_at - (failure.began_at % 1000)) },
    { title: 'What happened', cell: (failure) => failure.detail },
    { title: 'Partitions', numeric: true, cell: (failure) => count(failure.partitions) },
    { title: 'Recovered in', numeric: true, cell: (failure) => ifKnown(failure.recovery_ms) },
    { title: 'Worst lag', numeric: true, cell: (failure) => ifKnown(failure.worst_lag_ms) },
    { title: 'Lasted', numeric: true, cell: lasted },
  ];
  return card({ name: 'failures', title: 'Failures', hint: 'With planned stops, newest first' },
    failures.length > 0 ? table(layout, failures) : note('There have been none.'));
}

function zonesCard(status) {
  const zones = [...Map.groupBy(status.nodes, (node) => node.zone ?? '–')].toSorted(([a], [b]) => a.localeCompare(b));
  const layout = [
    { title: 'Zone', cell: ([zone]) => zone },
    { title: 'Nodes running', numeric: true, cell: ([, nodes]) => `${count(nodes.filter(isRunning).length)} of ${count(nodes.length)}` },
    { title: 'Partitions', numeric: true, cell: ([, nodes]) => count(nodes.reduce((sum, node) => sum + node.partitions, 0)) },
  ];
  return card({ name: 'zones', title: 'Zones' }, table(layout, zones));
}

/** Only a coordinator knows the states, but a node that answers is plainly there. */
function stateWithoutCoordinator(node, status) {
  if (node.id === status.node) {
    return badge('warning', 'has no coordinator');
  }
  if (isRunning(node)) {
    return badge('warning', 'running');
  }
  return node.detail ? badge('bad', 'no answer') : badge(TONES.unknown, 'unknown');
}

function nodesCard(status) {
  const stateOf = (node) => (node.state === 'unknown' ? stateWithoutCoordinator(node, status) : badge(TONES[node.state], node.state));
  const roles = (node) =>
    [node.id === status.coordinator && 'coordinator', node.id === status.node && 'serves this page'].filter(Boolean);
  const layout = [
    { title: 'Node', cell: (node) => node.id },
    { title: 'State', cell: stateOf },
    ...(status.nodes.some((node) => node.zone) ? [{ title: 'Zone', cell: (node) => node.zone ?? '–' }] : []),
    { title: 'Address', cell: (node) => node.url },
    { title: 'Release', cell: (node) => node.release ?? '–' },
    { title: 'Role', cell: (node) => roles(node).join(', ') },
    { title: 'Partitions', numeric: true, cell: (node) => (node.state === 'unknown' ? '–' : count(node.partitions)) },
    { title: 'Doing', cell: (node) => node.detail },
  ];
  const troubledFirst = status.nodes.toSorted((a, b) => isRunning(a) - isRunning(b) || (a.state === 'up') - (b.state === 'up'));
  const hint = status.nodes.length > SHOWN_NODES && `The first ${SHOWN_NODES}, starting with those that are not up`;
  return card({ name: 'nodes', title: 'Nodes', hint }, table(layout, troubledFirst.slice(0, SHOWN_NODES)));
}
