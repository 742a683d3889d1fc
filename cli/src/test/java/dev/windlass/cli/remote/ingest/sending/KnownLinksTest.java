package dev.windlass.cli.remote.ingest.sending;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.EOFException;
import java.io.UncheckedIOException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class KnownLinksTest {
    @Test
    void anExportThatBreaksOffIsReadAgain() {
        AtomicInteger reads = new AtomicInteger();

        boolean isRead = KnownLinks.tryToRead(() -> {
            if (reads.incrementAndGet() < 3) {
                throw new UncheckedIOException(new EOFException());
            }
        });

        assertThat(isRead).isTrue();
        assertThat(reads).hasValue(3);
    }
}
