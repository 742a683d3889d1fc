package dev.windlass.bench.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.client.Login;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.PrematureChannelClosureException;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * One HTTP/1.1 connection that makes one lookup at a time. The JDK's client takes several times as much processor time for a
 * lookup as a node does. All methods but {@link #open} are for the connection's event loop.
 */
public final class LookupConnection {
    private static final int MAX_REPLY_BYTES = 64 << 10;

    private final URI node;
    private final String headers;
    private final Listener listener;
    private final ChannelFuture connecting;
    private List<String> accounts = List.of();

    /** Is told how each lookup ends. */
    public interface Listener {
        void onAnswer(LookupConnection connection, List<Lookup> answers);

        /** The node has answered 429 or 503. */
        void onRefusal(LookupConnection connection);

        /** The connection is made, and can take its first lookup. */
        void onOpen(LookupConnection connection);

        /** The connection has ended, or could not be made. */
        void onLoss(LookupConnection connection);

        void onFailure(RequestFailure failure);
    }

    private LookupConnection(URI node, Login login, EventLoop thread, Listener listener) {
        this.node = node;
        this.listener = listener;
        this.headers = " HTTP/1.1\r\nHost: " + node.getAuthority()
                + (login.token() == null ? "" : "\r\nAuthorization: Bearer " + login.token()) + "\r\n";
        this.connecting = new Bootstrap()
                .group(thread)
                .channel(NioSocketChannel.class)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) throws NoSuchAlgorithmException {
                        if (node.getScheme().equals("https")) {
                            channel.pipeline().addLast(new SslHandler(tlsEngine(node, login.tls())));
                        }
                        channel.pipeline()
                                .addLast(
                                        new HttpResponseDecoder(),
                                        new HttpObjectAggregator(MAX_REPLY_BYTES),
                                        new Replies());
                    }
                })
                .connect(node.getHost(), node.getPort());
    }

    /** Begins to connect. The connection ends with its thread. */
    public static void open(URI node, Login login, EventLoop thread, Listener listener) {
        LookupConnection connection = new LookupConnection(node, login, thread, listener);
        var _ = connection.connecting.addListener(made -> {
            if (made.isSuccess()) {
                listener.onOpen(connection);
            } else {
                listener.onLoss(connection);
            }
        });
    }

    public boolean isOpen() {
        return connecting.channel().isActive();
    }

    public URI node() {
        return node;
    }

    /** Asks for accounts in the latest window, by GET if it is only one. The previous lookup must have ended. */
    public void lookUp(List<String> next) {
        accounts = next;
        Channel channel = connecting.channel();
        byte[] request = (next.size() == 1
                        ? "GET /v1/accounts/" + URLEncoder.encode(next.getFirst(), UTF_8) + headers + "\r\n"
                        : post(next))
                .getBytes(UTF_8);
        var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(request), channel.voidPromise());
    }

    private String post(List<String> ids) {
        String body = JsonMapper.shared().writeValueAsString(Map.of("accounts", ids));
        return "POST /v1/lookup" + headers + "Content-Length: " + body.getBytes(UTF_8).length + "\r\n\r\n" + body;
    }

    private static SSLEngine tlsEngine(URI node, @Nullable SSLContext trust) throws NoSuchAlgorithmException {
        SSLEngine engine =
                (trust == null ? SSLContext.getDefault() : trust).createSSLEngine(node.getHost(), node.getPort());
        engine.setUseClientMode(true);
        SSLParameters parameters = engine.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        engine.setSSLParameters(parameters);
        return engine;
    }

    private final class Replies extends SimpleChannelInboundHandler<FullHttpResponse> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpResponse reply) {
            if (reply.decoderResult().isFailure()) {
                var _ = context.close();
                return;
            }
            int status = reply.status().code();
            if (status == 429 || status == 503) {
                listener.onRefusal(LookupConnection.this);
                return;
            }
            JsonNode body = JsonMapper.shared().readTree(ByteBufUtil.getBytes(reply.content()));
            if (status == 200) {
                listener.onAnswer(
                        LookupConnection.this,
                        IntStream.range(0, accounts.size())
                                .mapToObj(index -> ClusterClient.lookup(
                                        body,
                                        accounts.size() == 1
                                                ? body
                                                : body.required("results").required(index),
                                        accounts.get(index)))
                                .toList());
            } else if (status == 404 && body.has("window")) {
                listener.onAnswer(
                        LookupConnection.this,
                        List.of(new Lookup(body.required("window").asLong(), accounts.getFirst(), null, 0)));
            } else {
                fail("gave " + status + " " + body);
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            listener.onLoss(LookupConnection.this);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            if (cause instanceof IOException || cause instanceof PrematureChannelClosureException) {
                var _ = context.close();
            } else {
                fail("failed: " + cause);
            }
        }

        private void fail(String how) {
            listener.onFailure(new RequestFailure("a lookup of " + accounts + " on " + node + " " + how));
        }
    }
}
