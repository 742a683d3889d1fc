package dev.windlass.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some accounts as of one window, which was the latest when they were looked up.
 *
 * @param window null if none of the accounts exists
 * @param accounts in the order asked
 */
public record LatestAccounts(@Nullable Long window, List<WindowReader.Account> accounts) {}
