package dev.windlass.client;

import java.util.Collection;
import java.util.List;

/** The body of a call that edits a list, and of its reply. */
record AccountList(List<String> accounts) {
    static Call post(String path, Collection<String> accounts) {
        return Call.postJson(path, new AccountList(List.copyOf(accounts)));
    }
}
