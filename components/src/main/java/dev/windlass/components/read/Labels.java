package dev.windlass.components.read;

import dev.windlass.components.link.AccountIds;

/**
 * Accounts with the label and size of their components, in three columns of one length.
 *
 * @param sizes 0 for an account that the window has not seen, whose label then means nothing
 */
public record Labels(AccountIds accounts, AccountIds labels, long[] sizes) {}
