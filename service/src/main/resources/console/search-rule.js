// Which links a search follows. An address has that as `kinds=card,device` and `max_degree=10`.

import { count } from './format.js';
import { id } from './widgets.js';

/** Returns the parameters of a call. */
export function ruleIn({ kinds = '', max_degree: maxDegree }, defaultDegree) {
  return { kind: kinds.trim() === '' ? [] : kinds.split(',').map((kind) => kind.trim()), max_degree: maxDegree ?? defaultDegree };
}

/** Returns the parameters of an address. */
export function paramsOf({ kind, max_degree: maxDegree }) {
  return { kinds: kind.length > 0 ? kind.join(',') : null, max_degree: maxDegree };
}

export function describeRule({ kind, max_degree: maxDegree }) {
  const kinds = kind.map((each, index) => [index > 0 && ' or ', each === '' ? 'none' : id(each)]);
  return [kind.length > 0 ? ['links of the kind ', kinds] : 'links of any kind',
    `, through no account with over ${count(Number(maxDegree))} neighbours`];
}
