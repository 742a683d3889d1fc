package dev.windlass.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LinkWriterTest {
    @Test
    void sendsEachLinkOfManyThreadsOnce() {
        Queue<String> sent = new ConcurrentLinkedQueue<>();
        LinkWriter writer = new LinkWriter(
                () -> (batch, _) -> {
                    sent.addAll(lines(batch));
                    return new Verdict(lines(batch).size(), List.of());
                },
                (_, _) -> {});

        IntStream.range(0, 100_000).parallel().forEach(time -> writer.write(new Link("1", "2", time)));
        writer.close();

        assertThat(writer.accepted()).isEqualTo(100_000);
        assertThat(sent).hasSize(100_000);
        assertThat(sent.stream().distinct().count()).isEqualTo(100_000);
    }

    @Test
    void aLoneLinkLeavesByItselfAndItsRejectionComesBack() {
        CompletableFuture<String> heard = new CompletableFuture<>();
        try (LinkWriter writer = new LinkWriter(
                () -> (_, _) -> new Verdict(0, List.of(new Verdict.Rejection(0, "late", null))),
                (link, rejection) -> heard.complete(link.src() + " " + rejection.reason()))) {
            writer.write(new Link("ann", "bob", 0));

            assertThat(heard.join()).isEqualTo("ann late");
        }
    }

    @Test
    void afterAFailureItKeepsEveryLinkUnderItsKey() {
        Queue<String> triedKeys = new ConcurrentLinkedQueue<>();
        LinkWriter writer = new LinkWriter(
                () -> (batch, _) -> {
                    triedKeys.add(batch.headers().get("Idempotency-Key"));
                    throw new WindlassException(WindlassException.NO_ANSWER, "down", null);
                },
                (_, _) -> {});
        List<Link> written = new ArrayList<>();

        assertThatThrownBy(() -> {
                    while (true) {
                        Link link = new Link("1", "2", written.size());
                        writer.write(link);
                        written.add(link);
                    }
                })
                .hasMessageContaining("down");
        assertThatThrownBy(writer::close).isInstanceOf(WindlassException.class);

        assertThat(writer.unconfirmed()).extracting(Batch::key).containsAll(triedKeys);
        assertThat(writer.unconfirmed().stream()
                        .mapToInt(batch -> lines(batch.call()).size())
                        .sum())
                .isEqualTo(written.size());
    }

    @Test
    void aReusedKeyIsAFailureAndNoVerdict() {
        LinkWriter writer = new LinkWriter(
                () -> (_, _) -> {
                    throw new WindlassException(422, "The key was used for another body", null);
                },
                (_, _) -> {});
        writer.write(new Link("ann", "bob", 0));

        assertThatThrownBy(writer::close).hasMessageContaining("another body");
        assertThat(writer.accepted()).isZero();
        assertThat(writer.unconfirmed()).hasSize(1);
    }

    private static List<String> lines(Call batch) {
        return new String(batch.body(), UTF_8).lines().toList();
    }
}
