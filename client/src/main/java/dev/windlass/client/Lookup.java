package dev.windlass.client;

import java.util.List;

/**
 * Accounts as one window shows them, in the order asked.
 *
 * @param asOf the window's end, in milliseconds since 1970. Every accepted link before that time counts, and no other.
 */
public record Lookup(long window, long asOf, List<WindowReader.Account> results) {}
