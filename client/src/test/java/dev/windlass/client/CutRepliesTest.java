package dev.windlass.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A proxy may end a reply cleanly although its node has died part way. */
class CutRepliesTest {
    private FakeNode node;
    private WindlassClient client;

    @BeforeEach
    void start() throws IOException {
        node = new FakeNode();
        client = new WindlassClient(node.url());
    }

    @AfterEach
    void stop() {
        client.close();
        node.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "account,label\n", "account,label\n10,10\n", "account,label\n10,10\n11,1"})
    void anExportFailsAndShowsNoHalfRow(String start) {
        node.reply(200, "{\"window\": 7}").cutByProxy(start);
        List<WindowReader.Label> seen = new ArrayList<>();

        assertThatThrownBy(() -> {
                    try (Stream<WindowReader.Label> labels = client.latest().labels()) {
                        labels.forEach(seen::add);
                    }
                })
                .isInstanceOf(UncheckedIOException.class)
                .rootCause()
                .hasMessageContaining("end is missing");
        assertThat(seen).isSubsetOf(new WindowReader.Label("10", "10"));
    }

    @Test
    void aBackupsWatchlistIsAskedForAgain() {
        node.cutByProxy("who").reply(200, "whole");

        assertThat(client.backups().watchlist("case")).asString(UTF_8).isEqualTo("whole");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "{", "{\"window\": 1", "{\"window\": 12, \"more\": tr"})
    void jsonIsAskedForAgain(String start) {
        node.cutByProxy(start).reply(200, "{\"window\": 12}");

        assertThat(client.latest().summary().window()).isEqualTo(12);
    }

    @Test
    void onlyTheMarkAtTheVeryEndIsTakenOffHoweverTheBodyIsRead() throws IOException {
        Random random = new Random(1);
        for (int size : new int[] {0, 1, 36, 37, 38, 65_535, 65_536, 200_000}) {
            byte[] content = new byte[size];
            random.nextBytes(content);
            ByteArrayOutputStream sent = new ByteArrayOutputStream();
            sent.write(content);
            sent.write("the-end\n".getBytes(UTF_8));
            EndMark mark = new EndMark("the-end");

            ByteArrayOutputStream read = new ByteArrayOutputStream();
            InputStream body = mark.checking(new ByteArrayInputStream(sent.toByteArray()));
            for (byte[] some = body.readNBytes(1); some.length > 0; some = body.readNBytes(1 + random.nextInt(9_000))) {
                read.write(some);
            }

            assertThat(read.toByteArray()).isEqualTo(content);
            assertThatIOException()
                    .isThrownBy(
                            mark.checking(new ByteArrayInputStream(sent.toByteArray(), 0, sent.size() - 1))
                                    ::readAllBytes);
        }
    }
}
