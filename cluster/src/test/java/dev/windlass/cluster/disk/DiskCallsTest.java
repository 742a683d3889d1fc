package dev.windlass.cluster.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.platform.Folder;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class DiskCallsTest {
    private long nanos;
    private final DiskCalls calls = new DiskCalls(() -> nanos);

    @Test
    void aCallHangsFromItsFifthSecondUntilItReturns() {
        try (var _ = calls.begin()) {
            assertThat(isHungAfter(4, Duration.ofSeconds(1))).isFalse();
            assertThat(isHungAfter(1, Duration.ofSeconds(1))).isTrue();
        }
        assertThat(calls.isAnyHung()).isFalse();
    }

    @Test
    void aDiskThatIsAlwaysBusyDoesNotHang() {
        for (int call = 0; call < 20; call++) {
            try (var _ = calls.begin()) {
                assertThat(isHungAfter(2, Duration.ofSeconds(1))).isFalse();
            }
        }
    }

    @Test
    void aPauseOfTheProcessIsNotBlamedOnTheDisk() {
        try (var _ = calls.begin()) {
            assertThat(isHungAfter(1, Duration.ofHours(1))).isFalse();
        }
    }

    @Test
    void aLineOfTheLogIsACallToo() {
        List<Boolean> seen = new ArrayList<>();
        OutputStream slowFile = new ByteArrayOutputStream() {
            @Override
            public synchronized void write(byte[] bytes, int offset, int length) {
                seen.add(isHungAfter(5, Duration.ofSeconds(1)));
            }
        };

        new PrintStream(calls.watching(slowFile), true, StandardCharsets.UTF_8).print("a line");

        assertThat(seen).containsExactly(true);
        assertThat(calls.isAnyHung()).isFalse();
    }

    @Test
    @Timeout(60)
    void aNodesDiskReportsAWriteThatDoesNotReturnThoughItsProbePasses(@TempDir Path root) throws Exception {
        CompletableFuture<Long> room = new CompletableFuture<>();
        LocalDisk disk = new LocalDisk(root, "cluster", "host", room::join, () -> 0, () -> 0);
        try (Folder.File file = disk.folderOf(0).open("links")) {
            Thread writer = Thread.ofPlatform().daemon().start(() -> file.write(0, MemorySegment.ofArray(new byte[1])));

            while (!disk.hasHungCall()) {
                Thread.sleep(100);
            }
            disk.probe(0).join();
            room.complete(Long.MAX_VALUE);
            writer.join();
        }
        assertThat(disk.hasHungCall()).isFalse();
    }

    private boolean isHungAfter(int looks, Duration gap) {
        boolean isHung = false;
        for (int look = 0; look < looks; look++) {
            nanos += gap.toNanos();
            isHung = calls.isAnyHung();
        }
        return isHung;
    }
}
