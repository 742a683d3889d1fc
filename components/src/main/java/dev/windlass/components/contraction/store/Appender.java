package dev.windlass.components.contraction.store;

import dev.windlass.api.Archive;
import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;

/** Gathers rows for one append to an archive, and tells at once which number each will get. */
final class Appender {
    private final Archive archive;
    private final int first;
    private final Rows rows;

    Appender(LoopPhase phase, ArchiveSpec spec) {
        archive = phase.archive(spec);
        first = archive.size();
        rows = new Rows(spec.width());
    }

    void reserve(int moreRows) {
        rows.reserve(moreRows);
    }

    int add(long firstField, long secondField) {
        return first + rows.add(firstField, secondField);
    }

    int add(long firstField, long secondField, long thirdField) {
        return first + rows.add(firstField, secondField, thirdField);
    }

    void flush() {
        if (!rows.isEmpty()) {
            archive.append(rows);
        }
    }
}
