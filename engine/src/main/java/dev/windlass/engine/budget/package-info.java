/**
 * Memory and disk as budgets. Nodes report their {@link dev.windlass.engine.budget.Usage}, the coordinator forecasts what
 * the loss of a node would need, and it shares out what is left as {@link dev.windlass.engine.budget.Allowance}s of input.
 */
package dev.windlass.engine.budget;
