package dev.windlass.engine.released;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The layouts of what releases 0.1.0 and 0.2.0 stored in the metadata store. */
final class MetadataRecords {
    private MetadataRecords() {}

    record Control1(
            long term,
            int coordinator,
            long aliveAt,
            Plan plan,
            Watermark watermark,
            History history,
            Attachment.@Nullable Cut cut)
            implements Released.Outdated {
        /**
         * Converts the record without its saved loop, because 0.1.0's loops kept other things in their state and
         * messages. That window runs again.
         */
        @Override
        public Record upgrade() {
            return new Control2(
                            term, coordinator, aliveAt, 0, plan, watermark, history, null, new Holds(List.of()), null)
                    .upgrade();
        }
    }

    record Control2(
            long term,
            int coordinator,
            long aliveAt,
            long calmUntil,
            Plan plan,
            Watermark watermark,
            History history,
            Attachment.@Nullable Cut cut,
            Holds holds,
            @Nullable Origin origin)
            implements Released.Outdated {
        /**
         * Converts the record. It takes the last published window as the last with input, since these releases did not
         * store that.
         */
        @Override
        public Record upgrade() {
            return new UpgradedControl(
                    term,
                    coordinator,
                    aliveAt,
                    plan.upgrade(),
                    watermark,
                    history,
                    history.published(),
                    new Underway(cut),
                    holds,
                    origin);
        }
    }

    record Plan(
            long epoch,
            Shape shape,
            List<Member> members,
            int[] owners,
            long[] ownedSince,
            boolean grid,
            long base,
            Attachment.@Nullable Cut resume) {
        UpgradedPlan upgrade() {
            return new UpgradedPlan(epoch, shape, members, owners, ownedSince, grid, Version.endOf(base), resume);
        }
    }

    record Shape(int partitions, long windowMillis, int inputWidth, List<String> state) {}

    record Member(int node, long incarnation) {}

    record Watermark(ClockMode clock, long firstOpen, List<Closing> closings) {}

    enum ClockMode {
        WALL,
        MANUAL
    }

    record Closing(long below, long watermarkAt, long closedAt) {}

    record History(long firstPage, long nextPage, List<Commit> recent) {
        long published() {
            return recent.isEmpty() ? -1 : recent.getLast().last();
        }
    }

    record Commit(
            long first,
            long last,
            long records,
            int supersteps,
            List<Total> totals,
            long watermarkAt,
            long closedAt,
            long publishedAt) {}

    record Total(String name, long value) {}

    record Holds(List<Hold> all) {}

    record Hold(String name, long firstOpen, long leftMillis) {}

    record Origin(long backup, long window, boolean empty) {}

    record HistoryPage(List<Commit> commits) {}

    record Manifest(long epoch, List<Segment> segments, List<Attached> attachments, List<Long> garbage) {}

    record Segment(int number, long ledgerId, int entries) {}

    record Attached(Attachment attachment, long ledgerId, int entries) {}

    sealed interface Attachment {
        record Checkpoint(long window) implements Attachment {}

        record Cut(long epoch, long window, int barriers) implements Attachment {}
    }

    record NodeList(long cluster, int version, int voterChanges, List<Entry> entries, Step step) {}

    record Entry(Address address, State state) {}

    record Address(String host, int basePort) {}

    enum State {
        MEMBER,
        RETIRING,
        RETIRED
    }

    record Step(List<Newcomer> newcomers, List<Integer> leavers) {}

    record Newcomer(int id, Address address) {}

    record DenyList(List<String> accounts) {}

    record Watchlists(List<Watchlist> lists) {}

    record Watchlist(String name, List<Watched> accounts) {}

    record Watched(String account, long fromWindow) {}

    private record UpgradedControl(
            long term,
            int coordinator,
            long aliveAt,
            UpgradedPlan plan,
            Watermark watermark,
            History history,
            long lastWithInput,
            Underway underway,
            Holds holds,
            @Nullable Origin origin) {}

    record UpgradedPlan(
            long epoch,
            Shape shape,
            List<Member> members,
            int[] owners,
            long[] ownedSince,
            boolean grid,
            Version base,
            Attachment.@Nullable Cut resume) {}

    private record Underway(Attachment.@Nullable Cut cut) {}
}
