// Gathers the links to draw for a ring. Merges and paths all come from one spanning forest, so they add up to a tree.

import { Tree } from './tree.js';

export const MAX_DRAWN_ACCOUNTS = 250;

const MAX_EXCERPT_ACCOUNTS = 120;
const MAX_EXCERPT_PATHS = 24;
const PATHS_AT_ONCE = 4;
const MAX_TRACING_MS = 3000;

/** Returns the links of a whole ring or, for a larger one, those that lead from the account to arrivals of the latest windows. */
export function linksToDraw(ring, members, merges) {
  return ring.size <= MAX_DRAWN_ACCOUNTS ? whole(ring, members, merges) : excerpt(ring.within(MAX_TRACING_MS), merges);
}

/** The history leaves out the links inside each ring that joined. Paths fill those in, also from windows that are gone. */
async function whole(ring, members, merges) {
  const links = merges.map((merge) => merge.link);
  const asked = new Set();
  while (true) {
    const tree = new Tree(ring.account, links);
    const missing = members.filter((member) => !tree.has(member) && !asked.has(member)).slice(0, PATHS_AT_ONCE);
    if (missing.length === 0) {
      return tree.links();
    }
    missing.forEach((member) => asked.add(member));
    links.push(...(await Promise.all(missing.map((member) => ring.pathTo(member)))).flat());
  }
}

/** In a giant, a path can take seconds to find and then be too long to send. The first that is slow or too long to draw ends the tracing. */
async function excerpt(ring, merges) {
  const recent = merges.slice(0, MAX_EXCERPT_PATHS);
  const arrivals = recent.map((merge) => merge.label);
  const links = [];
  let tree = new Tree(ring.account, links);
  while (arrivals.length > 0 && tree.nodes.length < MAX_EXCERPT_ACCOUNTS) {
    const paths = await Promise.all(arrivals.splice(0, PATHS_AT_ONCE).map((arrival) => ring.pathTo(arrival).catch(ifSlow)));
    links.push(...paths.flatMap((path) => path ?? []));
    tree = new Tree(ring.account, links);
    if (paths.includes(null) || tree.nodes.length > MAX_DRAWN_ACCOUNTS) {
      return withShortcuts(ring.account, tree.links().slice(0, MAX_EXCERPT_ACCOUNTS), recent);
    }
  }
  return tree.links();
}

function ifSlow(error) {
  if (error.name !== 'TimeoutError' && error.name !== 'AbortError') {
    throw error;
  }
  return null;
}

/** Adds the links by which arrivals joined. Where no traced path reaches one, a link that `isUntraced` stands for its path. */
function withShortcuts(account, traced, merges) {
  const links = [...traced, ...merges.map((merge) => merge.link)];
  for (const { label, link } of merges) {
    if (!new Tree(account, links).has(link.src)) {
      links.push({ src: account, dst: link.src === label ? link.dst : link.src, kind: '', isUntraced: true });
    }
  }
  // A path that was cut off would seem to end at an account that is neither an arrival nor on the way to one.
  const ends = new Set(merges.flatMap(({ label, link }) => [label, link.src, link.dst]));
  return new Tree(account, links).linksTowards(ends);
}
