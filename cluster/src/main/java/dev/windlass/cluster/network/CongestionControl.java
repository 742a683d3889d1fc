package dev.windlass.cluster.network;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.unix.RawUnixChannelOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Keeps connections between nodes off BBR. That spaces packets by the rate which it has lately seen, so a connection that has been
 * through a congestion stays slow when that is over. All nodes then wait for its next large frame, while every node looks well. See
 * journal/bugs/cluster/slow-after-a-narrow-link.md.
 */
final class CongestionControl {
    private static final int IPPROTO_TCP = 6;
    private static final int TCP_CONGESTION = 13;

    /** Every kernel lets any user choose it. At short round trips Cubic does the same. */
    private static final String PLAIN = "reno";

    private static final RawUnixChannelOption OPTION =
            new RawUnixChannelOption("TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION, PLAIN.length());

    private static final boolean IS_BBR_USUAL = isBbrUsual();

    private CongestionControl() {}

    /** Any other choice of the machine's stays. It needs epoll. */
    static void avoidPacing(Bootstrap connector) {
        if (IS_BBR_USUAL) {
            connector.option(OPTION, ByteBuffer.wrap(PLAIN.getBytes(US_ASCII)));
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
