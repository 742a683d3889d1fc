package dev.windlass.engine.released;

import static dev.windlass.engine.Verdict.READING_OF_FIRST_RELEASES;

import dev.windlass.api.Rows;
import java.util.ArrayList;
import java.util.List;

/** The layouts of what releases 0.1.0 and 0.2.0 stored in the ledgers, and in the pages of backups. */
final class JournalRecords {
    private JournalRecords() {}

    record InputRecord(Decision decision, List<WindowRows> accepted) implements Released.Outdated {
        /** How many windows keep a part of their own, and how many share each later part. */
        private static final int BUNDLE_WINDOWS = 64;

        /**
         * Converts the record. Later windows share parts, since sparse history would fill the memory with a part for
         * each.
         */
        @Override
        public Record upgrade() {
            List<Part> parts = new ArrayList<>();
            for (int first = 0, end; first < accepted.size(); first = end) {
                end = Math.min(first + (first < BUNDLE_WINDOWS ? 1 : BUNDLE_WINDOWS), accepted.size());
                parts.add(Part.of(accepted.subList(first, end)));
            }
            return new UpgradedInput(decision.upgrade(), parts);
        }
    }

    record Decision(String key, long fingerprint, long decidedAt, long lastWindow, Verdict verdict) {
        UpgradedDecision upgrade() {
            var marked = new UpgradedVerdict(
                    verdict.fromTime(), verdict.untilTime(), verdict.note(), READING_OF_FIRST_RELEASES);
            return new UpgradedDecision(key, fingerprint, decidedAt, lastWindow, marked);
        }
    }

    record Verdict(long fromTime, long untilTime, byte[] note) {}

    record WindowRows(long window, Rows rows) {}

    record DeniedNote(Rows accounts) {}

    record InputCheckpoint(long position, List<Decision> decisions, List<Extent> extents) implements Released.Outdated {
        @Override
        public Record upgrade() {
            return new UpgradedCheckpoint(
                    position, decisions.stream().map(Decision::upgrade).toList(), extents);
        }
    }

    record Extent(long window, Span span, long bytes) {}

    record Span(long start, long end) {}

    record StateRecord(long after, List<WindowChanges> windows) implements Released.Outdated {
        @Override
        public Record upgrade() {
            return new UpgradedState(Version.endOf(after), windows);
        }
    }

    record WindowChanges(long window, List<TableChanges> tables, List<ArchiveChanges> archives) {}

    record TableChanges(String name, Rows added, Rows updated) {}

    record ArchiveChanges(String name, Rows added) {}

    sealed interface CutPart {
        record Header(Position position, long[] totals) implements CutPart {}

        record Carried(WindowChanges changes) implements CutPart {}

        record LoopRows(String name, boolean keyed, Rows rows) implements CutPart {}

        record Feedback(int channel, Rows messages) implements CutPart {}

        record Input(Rows rows) implements CutPart {}
    }

    record Position(int stage, int superstep, int barriers, long[] aggregated) {}

    record BackupPage(long window, int partition, long position, long next, WindowChanges rows) {}

    record UpgradedDecision(String key, long fingerprint, long decidedAt, long lastWindow, UpgradedVerdict verdict) {}

    record UpgradedVerdict(long fromTime, long untilTime, byte[] note, int reading) {}

    private record UpgradedCheckpoint(long position, List<UpgradedDecision> decisions, List<Extent> extents) {}

    private record UpgradedInput(UpgradedDecision decision, List<Part> accepted) {}

    private record Part(long firstWindow, long lastWindow, Rows rows) {
        static Part of(List<WindowRows> windows) {
            Rows rows = new Rows(windows.getFirst().rows().width());
            windows.forEach(
                    window -> rows.addRange(window.rows(), 0, window.rows().size()));
            return new Part(windows.getFirst().window(), windows.getLast().window(), rows);
        }
    }

    private record UpgradedState(Version after, List<WindowChanges> windows) {}
}
