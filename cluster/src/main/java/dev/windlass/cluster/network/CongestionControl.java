package dev.windlass.cluster.network;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelException;
import io.netty.channel.unix.RawUnixChannelOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps connections between nodes from using the congestion control BBR. That spaces packets by the rate which it has
 * lately seen, so a connection that has been through a congestion stays slow when that is over. All nodes then wait for
 * its next large frame, while every node looks well. See journal/bugs/cluster/slow-after-a-narrow-link.md.
 */
final class CongestionControl {
    private static final int IPPROTO_TCP = 6;
    private static final int TCP_CONGESTION = 13;

    /**
     * The congestion control that replaces BBR. Kernels let any user choose it by default, and at short round trips it
     * behaves like Cubic.
     */
    private static final String PLAIN = "reno";

    private static final RawUnixChannelOption OPTION =
            new RawUnixChannelOption("TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION, PLAIN.length());

    private static final boolean IS_BBR_USUAL = isBbrUsual();

    private static final AtomicBoolean HAS_WARNED = new AtomicBoolean();
    private static final Logger LOG = LoggerFactory.getLogger(CongestionControl.class);

    private CongestionControl() {}

    /**
     * Switches a connection away from BBR, if that is the machine's default and the kernel allows it. It needs epoll.
     */
    static void avoidPacing(Channel connection) {
        if (IS_BBR_USUAL) {
            tryPlain(connection.config());
        }
    }

    static void tryPlain(ChannelConfig connection) {
        try {
            var _ = connection.setOption(OPTION, ByteBuffer.wrap(PLAIN.getBytes(US_ASCII)));
        } catch (ChannelException refusal) {
            if (!HAS_WARNED.getAndSet(true)) {
                LOG.warn(
                        "Connections between nodes keep BBR, which may stay slow after a congestion."
                                + " Add reno to net.ipv4.tcp_allowed_congestion_control: {}",
                        refusal.getMessage());
            }
        }
    }

    private static boolean isBbrUsual() {
        try {
            return Files.readAllLines(Path.of("/proc/sys/net/ipv4/tcp_congestion_control")).stream()
                    .anyMatch(name -> name.startsWith("bbr"));
        } catch (IOException _) {
            return false;
        }
    }
}
