/**
 * The breadth-first search over the link store, which finds what is near an account, shortest paths, and what a retraction would leave. It changes nothing.
 *
 * <pre>
 * NearSearch, ShortestPath   decide which accounts to visit next, and note in a Reached how they got there
 * RetractionPreview          finds the links that would go, and has a PieceSearch go round them
 * NeighbourReads             completes the Visits of one distance, with one question to each partition in each round
 * NeighbourQuery             is that question's layout, and a NeighbourScan answers it
 * </pre>
 */
package dev.windlass.components.contraction.near;
