package dev.windlass.engine.replica;

import dev.windlass.engine.protocol.InputMark;
import dev.windlass.engine.state.Version;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** Where in one partition's input each pass over the latest window stopped. Any thread may use it. */
public final class PassMarks {
    private final NavigableMap<Version, InputMark> byVersion = new TreeMap<>();

    /** Notes how much input a record's pass had taken, if it says so, as the record is added to the journal. */
    public synchronized void add(StateRecord record) {
        InputMark taken = record.taken();
        if (taken != null) {
            byVersion.headMap(Version.endOf(taken.window() - 1)).clear();
            byVersion.put(Version.afterPass(taken.window(), record.pass()), taken);
        }
    }

    /**
     * Returns how much of its own window's input a version has taken. The version must name a pass, and not the end of
     * that window.
     */
    public synchronized InputMark at(Version version) {
        return Optional.ofNullable(byVersion.floorEntry(version))
                .map(Map.Entry::getValue)
                .filter(mark -> mark.window() == version.window())
                .orElse(InputMark.startOf(version.window()));
    }

    synchronized void dropAfter(Version version) {
        byVersion.tailMap(version, false).clear();
    }
}
