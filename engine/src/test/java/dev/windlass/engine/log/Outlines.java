package dev.windlass.engine.log;

import java.util.List;
import java.util.stream.IntStream;

/** Outlines of journals that no owner has written. */
public final class Outlines {
    private Outlines() {}

    /** The segments have these stamps and numbers of entries, and their ledgers are numbered as they are. */
    public static JournalView.Outline of(List<Long> stamps, List<Integer> entries) {
        return new JournalView.Outline(
                IntStream.range(0, stamps.size())
                        .mapToObj(
                                number -> new Manifest.Segment(number, number, entries.get(number), stamps.get(number)))
                        .toList(),
                List.of());
    }
}
