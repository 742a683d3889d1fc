/** Does what the coordinator directs: restores partitions, runs windows over them, and makes their changes durable. */
package dev.windlass.engine.worker;
