package dev.windlass.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class HostNamesTest {
    private static final InetAddress ADDRESS = InetAddress.getLoopbackAddress();

    private final Semaphore slowAnswers = new Semaphore(0);
    private final AtomicInteger slowLookUps = new AtomicInteger();
    private final HostNames names = new HostNames(
            host -> {
                if (host.equals("slow")) {
                    slowLookUps.incrementAndGet();
                    slowAnswers.acquireUninterruptibly();
                }
                return ADDRESS;
            },
            Duration.ofMillis(500));

    @Test
    void aSlowNameHoldsUpNeitherItsCallerNorAnotherNameAndIsAskedForOnce() {
        var first = names.find("slow");
        var second = names.find("slow");

        assertThat(names.find("quick").join()).isEqualTo(ADDRESS);
        assertThatThrownBy(first::join).hasCauseInstanceOf(TimeoutException.class);
        assertThatThrownBy(second::join).hasCauseInstanceOf(TimeoutException.class);
        assertThat(slowLookUps).hasValue(1);
    }

    @Test
    void theLastAddressStandsInWhileTheNameServerIsSlow() {
        slowAnswers.release();
        names.find("slow").join();

        assertThat(names.find("slow").join()).isEqualTo(ADDRESS);
        assertThat(slowLookUps).hasValue(2);
    }
}
