package dev.windlass.bench.desk;

import dev.windlass.bench.check.Digest;
import dev.windlass.client.WindowReader;
import java.util.List;

/** One interface to a cluster. Every read is of the latest window. */
public interface Desk {
    int MEMBERS_PER_PAGE = 1_000;
    int TOP_COMPONENTS = 100;

    /** An answer, and the window that it names. */
    record Answer<T>(long window, T value) {}

    String name();

    /** Returns the first page of members. */
    Answer<WindowReader.Members> members(String account) throws InterruptedException;

    Answer<List<WindowReader.Component>> top(WindowReader.Order order) throws InterruptedException;

    Answer<WindowReader.Path> path(String from, String to) throws InterruptedException;

    /** Reads all labels in one stream. */
    Digest labels(long window) throws InterruptedException;
}
