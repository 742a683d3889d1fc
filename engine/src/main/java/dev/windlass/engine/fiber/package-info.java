/**
 * Waiting, cancelling and forking for {@linkplain dev.windlass.engine.platform.Scheduler fibers}.
 *
 * <p>Between two waits a fiber is alone on its node, so it needs no locks. After any wait the world may have changed.
 * Unless a class says otherwise, everything in the engine outside {@code loop} and {@code state} runs on fibers.
 */
package dev.windlass.engine.fiber;
