// Gathers the links to draw for a ring. Merges and paths all come from one spanning forest, so they add up to a tree.

import { Tree } from './tree.js';

export const MAX_DRAWN_ACCOUNTS = 250;

const MAX_EXCERPT_ACCOUNTS = 120;
const MAX_EXCERPT_PATHS = 24;
const PATHS_AT_ONCE = 4;

/** Returns the links of a whole ring or, for a larger one, those that lead from the account to arrivals of the latest windows. */
export function linksToDraw(ring, members, merges) {
  return ring.size <= MAX_DRAWN_ACCOUNTS ? whole(ring, members, merges) : excerpt(ring, merges);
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
    links.push(...await pathsTo(ring, missing));
  }
}

async function excerpt(ring, merges) {
  const arrivals = merges.slice(0, MAX_EXCERPT_PATHS).map((merge) => merge.label);
  const links = [];
  let tree = new Tree(ring.account, links);
  while (arrivals.length > 0 && tree.nodes.length < MAX_EXCERPT_ACCOUNTS) {
    links.push(...await pathsTo(ring, arrivals.splice(0, PATHS_AT_ONCE)));
    tree = new Tree(ring.account, links);
  }
  return tree.links().slice(0, MAX_DRAWN_ACCOUNTS - 1);
}

async function pathsTo(ring, members) {
  const paths = await Promise.all(members.map((member) => ring.pathTo(member)));
  return paths.flatMap((links) => links ?? []);
}
