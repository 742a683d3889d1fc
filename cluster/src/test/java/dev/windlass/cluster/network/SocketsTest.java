package dev.windlass.cluster.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.windlass.ports.FreePorts;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.unix.Errors;
import java.net.ConnectException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SocketsTest {
    @Test
    void aClosedPortIsARefusalAndSilenceIsNot() {
        try (Sockets sockets = new Sockets()) {
            Throwable closed = sockets.connector(sockets.nextThread())
                    .handler(new ChannelInboundHandlerAdapter())
                    .connect("127.0.0.1", FreePorts.forNodes(1))
                    .awaitUninterruptibly()
                    .cause();

            assertThat(Sockets.isRefusal(closed)).isTrue();
        }
        assertThat(Sockets.isRefusal(new ConnectTimeoutException("connection timed out")))
                .isFalse();
    }

    /** The kernel refuses an option of TCP for a socket of UDP. */
    @Test
    void aRefusedCongestionControlLeavesTheSocketOpen() {
        assumeTrue(Epoll.isAvailable());
        try (Sockets sockets = new Sockets()) {
            Channel channel = new Bootstrap()
                    .group(sockets.nextThread())
                    .channel(EpollDatagramChannel.class)
                    .handler(new ChannelInboundHandlerAdapter())
                    .bind("127.0.0.1", 0)
                    .syncUninterruptibly()
                    .channel();
            sockets.own(channel);

            CongestionControl.tryPlain(channel.config());

            assertThat(channel.isActive()).isTrue();
        }
    }

    @ParameterizedTest
    @CsvSource({"EPERM, 1", "EAGAIN, 11", "EADDRNOTAVAIL, 99", "ENETDOWN, 100", "ENOBUFS, 105", "ETIMEDOUT, 110"})
    void anErrorOfThisMachineIsNoRefusal(String name, int number) {
        assumeTrue(Epoll.isAvailable());
        Throwable failure = catchThrowable(() -> Errors.handleConnectErrno("connect", -number));

        assertThat(failure).isInstanceOf(ConnectException.class);
        assertThat(Sockets.isRefusal(failure)).as(name).isFalse();
    }
}
