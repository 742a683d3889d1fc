/**
 * Memory outside the heap, in pages of one size.
 *
 * <p>Pages hold offsets and never addresses, so they mean the same wherever they are read back. What is built on them
 * grows a page at a time, is counted exactly, and gives the garbage collector nothing to trace.
 */
package dev.windlass.engine.page;
