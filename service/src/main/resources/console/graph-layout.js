// Places a tree's nodes so that distances on the page follow distances in the tree. The same tree gives the same picture.

const ROUNDS = 120;

/** A link that stands for a whole path is at least this share as long as the longest drawn way, so that it shows. */
const UNTRACED_SHARE = 1 / 3;
const CHAIN = { perRow: 12, step: 3, rowGap: 1.5 };

/** Returns a point for each node, with the longer side lying flat and the root towards the left. */
export function layOut(nodes) {
  if (nodes.every(({ index, parent, link }) => index === 0 || (parent.index === index - 1 && !link.isUntraced))) {
    return wind(nodes);
  }
  const longest = Math.max(...treeDistances(nodes, 0).map((from) => Math.max(...from)));
  const distances = treeDistances(nodes, UNTRACED_SHARE * longest);
  const points = fanOut(nodes, distances[0]);
  for (let round = 0; round < ROUNDS; round++) {
    points.forEach((point, index) => settle(point, points, distances[index]));
  }
  return layFlat(points);
}

/** A chain runs to and fro in rows, because a long one has no room on one line. */
function wind(nodes) {
  return nodes.map(({ index }) => {
    const [row, place] = [Math.floor(index / CHAIN.perRow), index % CHAIN.perRow];
    return { x: CHAIN.step * (row % 2 === 0 ? place : CHAIN.perRow - 1 - place), y: CHAIN.rowGap * row };
  });
}

/** A hub's links are longer, which leaves room around it for its neighbours. */
function treeDistances(nodes, leastUntraced) {
  const distances = nodes.map(() => new Float64Array(nodes.length));
  for (const { index, parent, degree, link } of nodes.slice(1)) {
    const length = Math.max(Math.sqrt(degree + parent.degree + 4), link.isUntraced ? leastUntraced : 0);
    for (let other = 0; other < index; other++) {
      distances[index][other] = distances[other][index] = distances[parent.index][other] + length;
    }
  }
  return distances;
}

/** The start has no crossings: each subtree gets a slice of the circle in proportion to its size. */
function fanOut(nodes, radii) {
  const sizes = nodes.map(() => 1);
  nodes.slice(1).reverse().forEach((node) => (sizes[node.parent.index] += sizes[node.index]));
  const used = nodes.map(() => 0);
  return nodes.map(({ index, parent }) => {
    if (parent) {
      used[index] = used[parent.index];
      used[parent.index] += sizes[index];
    }
    const angle = (2 * Math.PI * (used[index] + sizes[index] / 2)) / nodes.length;
    return { x: radii[index] * Math.cos(angle), y: radii[index] * Math.sin(angle) };
  });
}

/** One step of stress majorization: a point moves to where the others would have it, the near ones counting most. */
function settle(point, points, distances) {
  let [x, y, total] = [0, 0, 0];
  points.forEach((other, index) => {
    if (other !== point) {
      const [dx, dy] = [point.x - other.x, point.y - other.y];
      const stretch = distances[index] / (Math.sqrt(dx * dx + dy * dy) || 1);
      const weight = 1 / (distances[index] * distances[index]);
      x += weight * (other.x + dx * stretch);
      y += weight * (other.y + dy * stretch);
      total += weight;
    }
  });
  point.x = x / total;
  point.y = y / total;
}

function layFlat(points) {
  const mean = (of) => points.reduce((sum, point) => sum + of(point), 0) / points.length;
  const [centreX, centreY] = [mean(({ x }) => x), mean(({ y }) => y)];
  const covariance = mean(({ x, y }) => (x - centreX) * (y - centreY));
  const angle = Math.atan2(2 * covariance, mean(({ x, y }) => (x - centreX) ** 2 - (y - centreY) ** 2)) / 2;
  const turned = points.map(({ x, y }) => ({
    x: (x - centreX) * Math.cos(angle) + (y - centreY) * Math.sin(angle),
    y: (y - centreY) * Math.cos(angle) - (x - centreX) * Math.sin(angle),
  }));
  return turned[0].x > 0 ? turned.map(({ x, y }) => ({ x: -x, y })) : turned;
}
