package dev.windlass.kafka.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.client.Batch;
import dev.windlass.client.Turn;
import dev.windlass.client.WindlassClient;
import dev.windlass.kafka.source.ModelCluster.Held;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import tools.jackson.databind.json.JsonMapper;

/**
 * Goes on from what each release's own source has left in Kafka and in the cluster. It had read records of which every other one is
 * invalid, and was killed before it heard the verdict on ten more.
 */
class StoredGroupsTest extends SourceFixture {
    private static final Path SAMPLES = Path.of("src/test/resources/stored");

    /** Their rejections fill more than a page. */
    private static final int SETTLED = 300;

    private static final int DENIED = 305;
    private static final int SENT = 310;
    private static final int ALL = 320;

    record Sample(long offset, String metadata, List<Held> batches) {}

    @Test
    void aGroupOfRelease7GoesOnAndKnowsItsRejectionsAfterAReset() throws Exception {
        assertThatItGoesOnAndKnowsItsRejections("0.7.0");
    }

    @Test
    void oneOfRelease7GoesOnWithoutItsCommit() throws Exception {
        assertThatItGoesOnAfterAReset("0.7.0");
    }

    @Test
    void aGroupOfRelease6GoesOnAndKnowsItsRejectionsAfterAReset() throws Exception {
        assertThatItGoesOnAndKnowsItsRejections("0.6.0");
    }

    @Test
    void oneOfRelease6GoesOnWithoutItsCommit() throws Exception {
        assertThatItGoesOnAfterAReset("0.6.0");
    }

    @Test
    void aGroupOfRelease5GoesOnAndKnowsItsRejectionsAfterAReset() throws Exception {
        assertThatItGoesOnAndKnowsItsRejections("0.5.0");
    }

    private void assertThatItGoesOnAndKnowsItsRejections(String release) throws Exception {
        assertThatItGoesOn(release);

        commit(0, "");
        readUpTo(ALL);

        assertThatEachLinkCountsOnce();
        assertThat(letterCount()).isEqualTo(1 + SETTLED / 2 + 1);
    }

    @Test
    void oneOfRelease5GoesOnWithoutItsCommit() throws Exception {
        assertThatItGoesOnAfterAReset("0.5.0");
    }

    @Test
    void aGroupOfRelease4GoesOn() throws Exception {
        assertThatItGoesOn("0.4.0");
    }

    @Test
    void oneOfRelease4GoesOnWithoutItsCommit() throws Exception {
        assertThatItGoesOnAfterAReset("0.4.0");
    }

    @Test
    void oneOfRelease4HasItsBacklogRestamped() throws Exception {
        load("0.4.0");
        cluster.closeBefore(5);
        restamps = true;

        readUpTo(ALL);

        assertThatEachLinkCountsOnce();
    }

    @Test
    void aGroupOfRelease3StopsUntilTheRemedyIsApplied() throws Exception {
        assertThatItNeedsTheRemedy("0.3.0");
    }

    @Test
    void aGroupOfTheLaterRelease2StopsUntilTheRemedyIsApplied() throws Exception {
        assertThatItNeedsTheRemedy("0.2.0-d7ed311");
    }

    @Test
    void aGroupOfRelease2StopsUntilTheRemedyIsApplied() throws Exception {
        assertThatItNeedsTheRemedy("0.2.0");
    }

    @Test
    void aGroupOfRelease1StopsUntilTheRemedyIsApplied() throws Exception {
        assertThatItNeedsTheRemedy("0.1.0");
    }

    private void assertThatItGoesOn(String release) throws Exception {
        load(release);

        readUpTo(ALL);

        assertThatEachLinkCountsOnce();
        assertThat(deadLetters(1)).containsExactly("denied " + topic + "/0/" + DENIED + " " + valueAt(DENIED));
    }

    /** Only the stored checksum then tells that this is the log that was read. */
    private void assertThatItGoesOnAfterAReset(String release) throws Exception {
        load(release);
        commit(0, "");

        readUpTo(ALL);

        assertThatEachLinkCountsOnce();
    }

    private void assertThatItNeedsTheRemedy(String release) throws Exception {
        load(release);

        assertThatSourcesAskUntilResetTo(SENT, "offset " + SETTLED, "let it run once more", "--from offsets");
        believesOffsets = true;
        readUpTo(ALL);

        assertThatEachLinkCountsOnce();
    }

    private void assertThatEachLinkCountsOnce() {
        assertThat(cluster.accepted()).containsExactlyInAnyOrderElementsOf(linksBefore(ALL));
    }

    private void load(String release) throws Exception {
        cluster.id = UUID.randomUUID().toString();
        write(0, ALL);
        String text = Files.readString(SAMPLES.resolve(release + ".json"))
                .replace("TOPIC_ID", commits().topicId())
                .replace("CLUSTER_ID", cluster.id)
                .replace("READER", reader());
        Sample sample = JsonMapper.shared().readValue(text, Sample.class);
        try (WindlassClient client = new WindlassClient(cluster.url())) {
            for (Held held : sample.batches()) {
                Batch batch = Batch.ofCsv(held.key(), held.body().getBytes(UTF_8));
                var _ = client.send(held.turn() == 0 ? batch : batch.inTurn(new Turn(held.turn(), held.memo())));
            }
        }
        commit(sample.offset(), sample.metadata());
    }

    /** Adds a release's sample: see docs/formats.md. */
    @Test
    @EnabledIfSystemProperty(named = "windlass.sample", matches = ".+")
    void store() throws Exception {
        cluster.id = UUID.randomUUID().toString();
        write(0, SETTLED);
        Process source = new ProcessBuilder(
                        System.getProperty("windlass.sampleLauncher", "../windlass"),
                        "kafka",
                        topic,
                        "--group=" + group,
                        "--brokers=" + broker.bootstrapServers(),
                        "--url=" + cluster.url())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        try {
            await(() -> committedOffsets() == SETTLED);
            cluster.losesReply = () -> true;
            write(SETTLED, SENT);
            await(() -> cluster.accepted().equals(linksBefore(SENT)));
        } finally {
            source.destroyForcibly().waitFor();
        }
        String text = JsonMapper.shared()
                .writerWithDefaultPrettyPrinter()
                .writeValueAsString(
                        new Sample(firstCommit().offset(), firstCommit().metadata(), cluster.held()))
                .replace(commits().topicId(), "TOPIC_ID")
                .replace(cluster.id, "CLUSTER_ID")
                .replace(reader(), "READER");
        Path file = SAMPLES.resolve(System.getProperty("windlass.sample") + ".json");
        Files.writeString(file, text + "\n", StandardOpenOption.CREATE_NEW);
    }

    private String reader() throws Exception {
        return UUID.nameUUIDFromBytes((commits().topicId() + " " + group).getBytes(UTF_8))
                .toString();
    }

    /** A checksum covers the timestamp too. */
    private void write(int from, int until) {
        for (int offset = from; offset < until; offset++) {
            var _ = producer.send(new ProducerRecord<>(topic, 0, 1_000L, null, valueAt(offset)));
        }
        producer.flush();
    }

    private static String valueAt(int offset) {
        if (offset == DENIED) {
            return "{\"src\": \"denied\", \"dst\": \"hub\", \"time\": 500}";
        }
        return counts(offset) ? link(offset, 500) : "no link";
    }

    private static boolean counts(int offset) {
        return offset < SETTLED ? offset % 2 == 0 : offset != DENIED;
    }

    private static List<String> linksBefore(int offset) {
        return IntStream.range(0, offset)
                .filter(StoredGroupsTest::counts)
                .mapToObj(Integer::toString)
                .toList();
    }
}
