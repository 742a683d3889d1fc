/**
 * Example jobs. The graph jobs take each window's edges as a graph, and follow the definitions of LDBC Graphalytics.
 * K-means carries its centres from window to window.
 */
package dev.windlass.examples;
