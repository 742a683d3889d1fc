/** The links that the checker sends. They are a pure function of a batch's few numbers, so a history need not hold them. */
package dev.windlass.checker.traffic;
