package dev.windlass.components.read;

import dev.windlass.components.link.AccountIds;
import java.util.Iterator;

/** Reads the components of one published window. Calls block, and pass on whatever the window throws. */
public interface ComponentsReader {
    /** Returns the number of accounts that links have named up to this window. */
    long accounts();

    long components();

    /** Returns the label and size for each account, in the order asked. */
    Labels lookup(AccountIds accounts);

    /**
     * Returns one of {@code parts} disjoint shares of all accounts, numbered from 0, in any order. Each page is fetched
     * when it is asked for, holds a few megabytes at most, and may be empty.
     */
    Iterator<Labels> labels(int part, int parts);
}
