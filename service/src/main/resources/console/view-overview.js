// What changed in a window: the rings that grew most, the largest, and those that have a tag most often.

import { exportButton } from './csv.js';
import { count, duration, plural } from './format.js';
import { ageFigure } from './health.js';
import { knownStatus } from './status.js';
import { accountLink, badge, card, choice, columns, figures, heading, note, table } from './widgets.js';
import { recentWindows, windowChart } from './window-chart.js';

export const title = 'Overview';
export const readsWindow = true;
export const live = true;

const SHOWN_RINGS = 50;
const EXPORTED_RINGS = 1000;
const SIZES = [[null, 'Any size'], ['10', '≤ 10'], ['100', '≤ 100'], ['1000', '≤ 1,000'], ['100000', '≤ 100,000']];

const RING_COLUMNS = [
  { title: 'Ring', cell: (ring) => accountLink(ring.label) },
  { title: 'Accounts', numeric: true, cell: (ring) => count(ring.size) },
  { title: 'Growth', numeric: true, cell: (ring) => ring.growth > 0 && badge('growth', `+${count(ring.growth)}`) },
];

export async function render({ api, params, summary }) {
  const { window } = summary;
  const top = async (by, limit) =>
    (await api.get('v1/components', { by, limit, window, max_size: params.max_size })).components;

  async function ranking(by, name, whenEmpty) {
    const actions = exportButton(`rings-by-${by}-window-${window}`, ['label', 'size', 'growth'], async () =>
      (await top(by, EXPORTED_RINGS)).map((ring) => [ring.label, ring.size, ring.growth]));
    return card({ name: `by-${by}`, title: name, actions }, table(RING_COLUMNS, await top(by, SHOWN_RINGS), whenEmpty));
  }

  async function tagRanking() {
    const { tags } = await api.get('v1/tags', { window });
    const tag = params.tag ?? tags[0];
    if (tag === undefined) {
      return null;
    }
    const about = { name: 'by-tag', title: 'Rings by tag' };
    const tagChoice = tags.length > 0 && choice('tag', tag, tags.map((name) => [name, name]));
    if (!tags.includes(tag)) {
      return card({ ...about, actions: tagChoice }, note(`No account has the tag ${tag} in window ${window}.`));
    }
    const tagged = { title: `With ${tag}`, numeric: true, cell: (ring) => count(ring.tags[tag]) };
    const actions = [
      tagChoice,
      exportButton(`rings-by-${tag}-window-${window}`, ['label', 'size', 'growth', `tag:${tag}`], async () =>
        (await top(`tag:${tag}`, EXPORTED_RINGS)).map((ring) => [ring.label, ring.size, ring.growth, ring.tags[tag]])),
    ];
    return card({ ...about, actions },
      table([...RING_COLUMNS, tagged], await top(`tag:${tag}`, SHOWN_RINGS), 'No ring has this tag.'));
  }

  const [byTag, growing, largest, recent] = await Promise.all([
    tagRanking(),
    ranking('growth', 'Fastest-growing rings', 'No ring grew in this window.'),
    ranking('size', 'Largest rings', 'There are no rings.'),
    recentWindows(api, summary),
    knownStatus(api),
  ]);
  const lag = ['This window’s publish lag', duration(summary.published_at - summary.due_at)];
  return [
    heading(title, choice('max_size', params.max_size, SIZES)),
    figures(
      ['Links in this window', count(summary.links)],
      ['Accounts', count(summary.accounts)],
      ['Rings', count(summary.components)],
      (params.window === undefined && ageFigure(window)) || lag),
    card({ name: 'activity', title: 'Links in each window', hint: 'Choose a bar to go back to its window' },
      windowChart(recent, (each) => each.links, (links) => plural(links, 'link'))),
    byTag,
    columns('even', growing, largest),
  ];
}
