package dev.windlass.server.endpoints;

import dev.windlass.server.backup.SavedLists;
import dev.windlass.server.http.Call;

/** Saves a service's lists with a backup, and restores them. */
public interface BackedUpLists {
    interface Step {
        void run() throws InterruptedException;
    }

    SavedLists save(long window, Call call);

    /** Checks the lists, and returns the step that stores them once the restore has begun. */
    Step prepareRestore(SavedLists lists, Call call);

    /** Refuses to finish a restore while a list that has a file of its own is missing. */
    void requireRestored(SavedLists lists);
}
