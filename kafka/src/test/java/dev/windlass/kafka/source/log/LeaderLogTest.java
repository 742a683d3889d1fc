package dev.windlass.kafka.source.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Surveys models of logs, which answer as Kafka's {@code LeaderEpochFileCache} does. */
class LeaderLogTest {
    /** A replica's log: for each offset the place after its record, and where each epoch starts. */
    private static final class Replica {
        final List<Position> records = new ArrayList<>();
        final TreeMap<Integer, Long> starts = new TreeMap<>();

        Replica lead(int epoch, int newRecords) {
            starts.values().removeIf(start -> start == records.size());
            starts.put(epoch, (long) records.size());
            for (int record = 0; record < newRecords; record++) {
                records.add(new Position(records.size() + 1, epoch));
            }
            return this;
        }

        /** Returns a replica that has followed this one up to an offset. */
        Replica upTo(int offset) {
            Replica follower = new Replica();
            follower.records.addAll(records.subList(0, offset));
            follower.records.forEach(record -> follower.starts.putIfAbsent(record.epoch(), record.offset() - 1));
            return follower;
        }

        LeaderLog survey(ReadProgress progress, long logStart) throws LeaderLog.Gap {
            return LeaderLog.survey(progress, logStart, new Position(records.size(), starts.lastKey()), epoch -> {
                Integer floor = starts.floorKey(epoch);
                long end = starts.higherEntry(epoch).getValue();
                return new Position(Math.max(end, logStart), floor == null || end <= logStart ? epoch : floor);
            });
        }
    }

    @Test
    void whateverTheElectionsReadingGoesOnAtTheFirstUnreadRecordAndTakesNoneOfAnotherLog() throws Exception {
        for (int seed = 0; seed < 2_000; seed++) {
            Random random = new Random(seed);
            List<Replica> replicas = new ArrayList<>(List.of(new Replica()));
            Set<Position> read = new HashSet<>();
            ReadProgress progress = ReadProgress.upTo(Position.at(0));
            for (int epoch = 0; epoch < ReadProgress.MAX_EPOCHS; epoch += 1 + random.nextInt(2)) {
                Replica source =
                        replicas.get(random.nextBoolean() ? replicas.size() - 1 : random.nextInt(replicas.size()));
                int length = source.records.size();
                Replica leader = source.upTo(random.nextBoolean() ? length : random.nextInt(length + 1));
                replicas.add(leader.lead(epoch, random.nextInt(5)));
                if (random.nextInt(3) == 0) {
                    continue;
                }

                LeaderLog log = leader.survey(progress, 0);

                int first = Math.toIntExact(log.firstUnread().offset());
                List<Position> unread = leader.records.subList(first, leader.records.size());
                assertThat(leader.records.stream()
                                .filter(record -> !read.contains(record))
                                .toList())
                        .as("seed %d", seed)
                        .isEqualTo(unread);
                assertThat(replicas.stream()
                                .flatMap(replica -> replica.records.stream().skip(first))
                                .filter(log::leadsTo)
                                .distinct()
                                .toList())
                        .as("seed %d", seed)
                        .containsExactlyInAnyOrderElementsOf(unread);
                progress = progress.movedTo(log.firstUnread());
                for (Position record : unread.subList(0, random.nextInt(unread.size() + 1))) {
                    read.add(record);
                    progress = progress.movedTo(record);
                }
            }
        }
    }

    @Test
    void aLogThatGoesBackToAForgottenEpochIsAGap() {
        Replica leader = new Replica();
        for (int epoch = 0; epoch <= ReadProgress.MAX_EPOCHS; epoch++) {
            leader.lead(epoch, 2);
        }
        ReadProgress progress = readAll(leader);

        assertThatExceptionOfType(LeaderLog.Gap.class)
                .isThrownBy(() -> leader.upTo(2).lead(99, 200).survey(progress, 0));
    }

    @Test
    void anOffsetWithoutAnEpochGetsThatOfTheRecordBeforeIt() throws Exception {
        Replica leader = new Replica().lead(1, 5).lead(3, 5).lead(4, 0);

        assertThat(Stream.of(0, 1, 5, 6, 10).map(offset -> firstUnread(leader, offset)))
                .containsExactly(
                        new Position(0, 0),
                        new Position(1, 1),
                        new Position(5, 1),
                        new Position(6, 3),
                        new Position(10, 3));
    }

    @Test
    void retentionIsAGapOnlyIfItHasDeletedUnreadRecords() throws Exception {
        Replica leader = new Replica().lead(1, 5);
        ReadProgress progress = readAll(leader);
        leader.lead(3, 5).lead(4, 5);

        assertThat(leader.survey(progress, 5).firstUnread()).isEqualTo(new Position(5, 1));
        assertThatExceptionOfType(LeaderLog.Gap.class).isThrownBy(() -> leader.survey(progress, 6));
        assertThatExceptionOfType(LeaderLog.Gap.class).isThrownBy(() -> leader.survey(progress, 12));
    }

    private static Position firstUnread(Replica leader, long offset) {
        try {
            return leader.survey(ReadProgress.upTo(Position.at(offset)), 0).firstUnread();
        } catch (LeaderLog.Gap e) {
            throw new AssertionError(e);
        }
    }

    private static ReadProgress readAll(Replica leader) {
        ReadProgress progress = ReadProgress.upTo(Position.at(0));
        for (Position record : leader.records) {
            progress = progress.movedTo(record);
        }
        return progress;
    }
}
