/** Starts a cluster on this machine, and harms its processes and disks. */
package dev.windlass.harness;
