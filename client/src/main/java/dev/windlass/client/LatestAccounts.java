package dev.windlass.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one window, which was the latest when they were asked for, says of some accounts.
 *
 * @param window null if it has seen none of them
 * @param accounts in the order asked
 */
public record LatestAccounts(@Nullable Long window, List<WindowReader.Account> accounts) {}
