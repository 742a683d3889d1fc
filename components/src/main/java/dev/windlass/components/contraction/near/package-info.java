/**
 * The breadth-first search over the link store, which finds what is near an account, and shortest paths. It changes nothing.
 *
 * <pre>
 * NearSearch, ShortestPath   decide which accounts to visit next, and note in a Reached how they got there
 * NeighbourReads             completes the Visits of one distance, with one question to each partition in each round
 * NeighbourQuery             is that question's layout, and a NeighbourScan answers it
 * </pre>
 */
package dev.windlass.components.contraction.near;
