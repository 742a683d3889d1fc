// The accounts that some links connect to a root.

export class Tree {
  /** Nearest first. Each has its `index`, `account`, `degree` and, but for the root, its `parent` and the `link` to it. */
  nodes = [];
  #accounts = new Set();

  constructor(root, links) {
    const ends = links.flatMap((link) => [[link.src, link.dst, link], [link.dst, link.src, link]]);
    const neighbours = Map.groupBy(ends, ([account]) => account);
    this.#add(root, null, null);
    for (const node of this.nodes) {
      for (const [, neighbour, link] of neighbours.get(node.account) ?? []) {
        if (!this.has(neighbour)) {
          this.#add(neighbour, node, link);
          node.degree++;
        }
      }
    }
  }

  has(account) {
    return this.#accounts.has(account);
  }

  links() {
    return this.nodes.slice(1).map((node) => node.link);
  }

  /** Returns the links that lead from the root to any of some accounts. */
  linksTowards(accounts) {
    const onTheWay = new Set();
    for (const node of this.nodes.slice(1).reverse()) {
      if (accounts.has(node.account) || onTheWay.has(node)) {
        onTheWay.add(node).add(node.parent);
      }
    }
    return this.nodes.slice(1).filter((node) => onTheWay.has(node)).map((node) => node.link);
  }

  #add(account, parent, link) {
    this.#accounts.add(account);
    this.nodes.push({ index: this.nodes.length, account, parent, link, degree: parent ? 1 : 0 });
  }
}
