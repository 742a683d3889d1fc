// The latest retractions, and how far each has come.

import { addressOf } from './address.js';
import { html } from './dom.js';
import { plural, time } from './format.js';
import { describeLink } from './links.js';
import { whileCurrent } from './liveness.js';
import { retractTyped } from './retract.js';
import { partsOf } from './retraction-names.js';
import { knownStatus } from './status.js';
import { ID_RULE } from './typed-id.js';
import { badge, card, form, heading, id, idInput, link, note, rule, table } from './widgets.js';

export const title = 'Retractions';
export const live = true;

const SHOWN = 100;

const LAYOUT = [
  { title: 'Id', minor: true, cell: (each) => html('span', { class: 'id' }, each.id) },
  { title: 'Takes back', cell: scopeOf },
  { title: 'Before (UTC)', minor: true, cell: ({ until }) => time(until) },
  { title: 'Reason', cell: (each) => (each.expiry ? 'Expiry' : html('bdi', {}, partsOf(each).reason)) },
  { title: 'Progress', cell: (each) => (each.state === 'pending' ? whileCurrent(html('span', {}, progressOf(each))) : progressOf(each)) },
];

export async function render({ api }) {
  const [{ retractions, next }, { user }] = await Promise.all([api.get('v1/retractions', { limit: SHOWN }), knownStatus(api)]);
  const retract = ({ account }) => retractTyped(account);
  const hint = `${next === null ? 'The latest first' : `The latest ${SHOWN}`}. Published windows never change.`;
  return [
    heading(title),
    card({ name: 'retractions', title: 'Links that were taken back', hint },
      user.is_admin
        ? form('Retract and deny', retract, idInput('account', 'Account'), rule(ID_RULE, ' You will first see what would come apart. Retract one link from Ring or Path.'))
        : note('Only a token with the role admin can retract links.'),
      table(LAYOUT, retractions, 'Nothing has been retracted.')),
  ];
}

function scopeOf(retraction) {
  const { named_accounts: accounts, named_links: pairs, seen, kind, except_kinds: others } = retraction;
  const { account, link: one } = partsOf(retraction);
  if (one !== null) {
    return ['The link ', describeLink(one)];
  }
  if (account !== null) {
    return ['The account ', id(account)];
  }
  const named = [accounts > 0 && plural(accounts, 'account'), pairs > 0 && plural(pairs, 'pair')].filter(Boolean).join(' and ');
  if (seen === undefined) {
    return named || 'Nothing';
  }
  const kinds = kind === null ? others.length > 0 && ' of other kinds' : kind === '' ? ' without a kind' : [' of the kind ', id(kind)];
  const range = seen.from === 0 ? `before ${time(seen.to)}` : `from ${time(seen.from)} to ${time(seen.to)}`;
  return [named ? `${named}, and links` : 'Links', kinds, ` seen only ${range}`];
}

function progressOf({ stage, percent, window, blocked_by: shortage }) {
  if (shortage !== null) {
    return [badge('bad', 'Waiting for room'), ' ', shortage];
  }
  const share = percent > 0 ? `, about ${percent}%` : '';
  switch (stage) {
    case 'applied':
      return [badge('good', 'Applied'), ' in ', link(addressOf('overview', { window }), `window ${window}`)];
    case 'failed':
      return [badge('bad', 'Failed'), ' The cluster lacks old links.'];
    case 'waiting':
      return badge('warning', 'Waiting for its window');
    default:
      return badge('warning', `${stage === 'removing' ? 'Removing links' : 'Relabelling'}${share}`);
  }
}
