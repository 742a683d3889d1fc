/** Samples the nodes' processor time, and sorts it into the stages that a link goes through. */
package dev.windlass.bench.profile;
