package dev.windlass.kafka.source;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.client.Link;
import dev.windlass.kafka.source.parsing.LinkParser;
import dev.windlass.kafka.source.parsing.NamedField;
import dev.windlass.kafka.source.parsing.RecordParser;
import dev.windlass.knownbugs.KnownBug;
import dev.windlass.server.backup.SavedTurns;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A source sends no link without a kind until it knows that it looks for kinds in the right field. */
class FieldSearchTest extends SourceFixture {
    private record Kinds(NamedField field) implements LinkParser {
        Kinds() {
            this(new NamedField("--kind", "kind"));
        }

        @Override
        public List<Link> parse(byte[] value, @Nullable Long timestamp) {
            List<Link> links = SourceFixture.parse(value, timestamp);
            if (links.getFirst().kind() != null) {
                field.noteSeen();
            }
            field.requireSeen();
            return links;
        }

        @Override
        public List<NamedField> namedFields() {
            return List.of(field);
        }
    }

    @Test
    void aRunningSourceStopsAtRecordsThatAllLackTheFieldAndLosesNone() throws Exception {
        parser = new Kinds();
        Running running = start(NEVER, NEVER);
        await(() -> running.source().stats().partitions() == PARTITIONS);
        produce(0, 0, 3, 0);

        assertThatItStops(running).hasMessageContainingAll("'kind' of --kind", "--rare-fields");

        assertThat(cluster.accepted()).isEmpty();
        parser = SourceFixture::parse;
        readUpTo(3);
        assertThat(cluster.accepted()).isEqualTo(ids(3));
    }

    @Test
    void recordsThatAParserExcusesAreCountedOverAllPartitions() throws Exception {
        NamedField field = new NamedField("--link", "crad");
        parser = new LinkParser() {
            @Override
            public List<Link> parse(byte[] value, @Nullable Long timestamp) {
                return SourceFixture.parse(value, timestamp);
            }

            @Override
            public List<NamedField> namedFields() {
                return List.of(field);
            }
        };
        for (int partition = 0; partition < PARTITIONS; partition++) {
            produce(partition, 0, 400, 0);
        }

        assertThatItStops(start(NEVER, NEVER)).hasMessageContaining("'crad' of --link");

        assertThat(cluster.accepted()).isEmpty();
    }

    /** Each of these fields links its value to the hub. */
    private record Spokes(List<NamedField> namedFields) implements LinkParser {
        Spokes(String... names) {
            this(Stream.of(names).map(name -> new NamedField("--link", name)).toList());
        }

        @Override
        public List<Link> parse(byte[] value, @Nullable Long timestamp) {
            JsonNode fields = JsonMapper.shared().readTree(value);
            List<NamedField> present = namedFields.stream()
                    .filter(field -> fields.has(field.name()))
                    .toList();
            present.forEach(NamedField::noteSeen);
            return present.stream()
                    .map(field -> new Link(
                            fields.get(field.name()).asString(),
                            "hub",
                            fields.path("time").asLong(0)))
                    .toList();
        }

        @Override
        public Map<String, RecordParser> parts() {
            return namedFields.stream().collect(toMap(NamedField::name, field -> new Spokes(List.of(field))));
        }
    }

    @Test
    void linksThatAMistypedNameLeftOutGetLettersOnceItIsCorrected() throws Exception {
        write("{'payee': 'a', 'card': 'c'}", "{'payee': 'b'}", "{'card': 'd'}", "{'payee': 'denied', 'card': 'e'}");
        parser = new Spokes("payee", "crad");
        readUpTo(4);

        parser = new Spokes("payee", "card");
        write("{'payee': 'f', 'card': 'g'}");
        readUpTo(5);

        assertThat(letterCount()).isEqualTo(3);
        for (var letter : letters(3)) {
            producer.send(new ProducerRecord<>(topic, 0, letter.key(), letter.value(), letter.headers()))
                    .get();
        }
        readUpTo(8);
        assertThat(cluster.accepted()).containsExactlyInAnyOrder("a", "b", "c", "d", "e", "f", "g");
    }

    @Test
    void soTheyDoAfterTwoRestores() throws Exception {
        write("{'payee': 'a', 'card': 'c'}", "{'payee': 'b'}");
        parser = new Spokes("payee", "crad");
        readUpTo(2);
        restore(0, cluster.backUp(0), 0);
        write("{'payee': 'late'}");
        readUpTo(3);
        restore(1, cluster.backUp(1), 3);

        for (int records = 4; records <= 5; records++) {
            parser = new Spokes("payee", "card");
            write("{'payee': 'late'}");
            readUpTo(records);
        }

        assertThat(deadLetters((int) letterCount()))
                .filteredOn(letter -> letter.startsWith("partial"))
                .singleElement()
                .asString()
                .contains(topic + "/0/0 ");
    }

    @Test
    void aRecordThatTheReplaySendsWholeGetsNoLetter() throws Exception {
        write("{'payee': 'a', 'card': 'c', 'time': 1500}");
        parser = new Spokes("payee", "crad");
        readUpTo(1);
        restore(0, cluster.backUp(0), 0);

        parser = new Spokes("payee", "card");
        readUpTo(1);

        assertThat(cluster.accepted()).containsExactly("a", "c");
        assertThat(letterCount()).isZero();
    }

    @Test
    void aBackupWithoutTheListsStopsASourceWithAFieldThatItsGroupHadNotSeen() throws Exception {
        write("{'payee': 'a', 'card': 'c'}");
        parser = new Spokes("payee", "crad");
        readUpTo(1);
        var turns =
                cluster.backUp(0).turns().stream().filter(saved -> !saved.name().endsWith("-parts"));
        restore(0, new SavedTurns(true, turns.toList()), 1);
        write("{'payee': 'f', 'card': 'g'}");

        parser = new Spokes("payee", "card");
        Running running = start(NEVER, NEVER);
        sources.remove(running);
        await(() -> running.task().isDone() || committedOffsets() == 2);
        running.source().stop();

        assertThatItStops(running).hasMessageContainingAll("'card' of --link", "--from offsets");
        believesOffsets = true;
        readUpTo(2);
    }

    private void restore(long window, SavedTurns backup, long resetTo) throws Exception {
        cluster.restore(window, backup);
        admin.deleteConsumerGroups(List.of(group)).all().get();
        commit(resetTo, "");
    }

    /** Like a source of release 0.5.0, the first parser leaves no list of its fields. */
    @Test
    @KnownBug(fails = "the letters")
    @SuppressWarnings("UnnecessaryMethodReference") // The reference is what hides the list.
    void soDoThoseThatASourceOfRelease5LeftOut() throws Exception {
        write("{'payee': 'a', 'card': 'c'}");
        Spokes mistyped = new Spokes("payee", "crad");
        parser = mistyped::parse;
        readUpTo(1);

        parser = new Spokes("payee", "card");
        write("{'payee': 'f', 'card': 'g'}");
        readUpTo(2);

        assertThat(letterCount()).as("the letters").isEqualTo(1);
    }

    @Test
    void eachLinkCountsOnceHoweverOftenTheNamesChange() throws Exception {
        List<String> expected = new ArrayList<>();
        int records = 0;
        for (String names : List.of("p c d", "p x y", "p c y", "p", "p c d")) {
            write("{'p': 'pN', 'c': 'cN', 'd': 'dN'}".replace("N", Integer.toString(records)));
            for (String field : names.equals("p") ? List.of("p") : List.of("p", "c", "d")) {
                expected.add(field + records);
            }
            parser = new Spokes(names.split(" ", -1));
            readUpTo(++records);
        }

        for (var letter : letters((int) letterCount())) {
            producer.send(new ProducerRecord<>(topic, 0, letter.key(), letter.value(), letter.headers()))
                    .get();
        }
        readUpTo(endOf(topic));

        assertThat(cluster.accepted()).containsExactlyInAnyOrderElementsOf(expected);
    }

    @Test
    void aLinkThatIsAddedToProvenOnesIsOnlyForLaterRecords() throws Exception {
        write("{'payee': 'a', 'card': 'c'}");
        parser = new Spokes("payee");
        readUpTo(1);

        parser = new Spokes("payee", "card");
        write("{'payee': 'f', 'card': 'g'}");
        readUpTo(2);

        assertThat(letterCount()).isZero();
    }

    private void write(String... values) throws Exception {
        for (String value : values) {
            producer.send(new ProducerRecord<>(topic, 0, null, value.replace('\'', '"')))
                    .get();
        }
    }

    @Test
    void oneRecordInAnyPartitionIsProofForGood() throws Exception {
        produce(0, 0, 2, 0);
        producer.send(new ProducerRecord<>(topic, 2, null, link(2, 0).replace("}", ", \"kind\": \"card\"}")))
                .get();
        parser = new Kinds();
        readUpTo(3);
        admin.deleteRecords(Map.of(new TopicPartition(topic, 2), RecordsToDelete.beforeOffset(1)))
                .all()
                .get();
        produce(0, 3, 4, 0);

        parser = new Kinds();
        readUpTo(4);

        assertThat(cluster.accepted()).containsExactlyInAnyOrderElementsOf(ids(4));

        cluster.closeBefore(1);
        cluster.restore(0, cluster.backUp(0));
        admin.deleteConsumerGroups(List.of(group)).all().get();
        produce(0, 4, 5, 1_000);
        parser = new Kinds();
        readUpTo(5);

        assertThat(cluster.accepted()).containsExactly("4");
    }
}
