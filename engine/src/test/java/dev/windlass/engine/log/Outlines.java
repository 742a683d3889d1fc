package dev.windlass.engine.log;

import java.util.List;

/** Outlines of journals that no owner has written. */
public final class Outlines {
    private Outlines() {}

    public static JournalView.Outline ofOneLedger(int entries) {
        return new JournalView.Outline(List.of(new Manifest.Segment(0, 0, entries)), List.of());
    }
}
