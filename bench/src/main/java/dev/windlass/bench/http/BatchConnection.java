package dev.windlass.bench.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.windlass.client.Login;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import javax.net.SocketFactory;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;

/** One HTTP/1.1 connection that sends one batch at a time. The JDK's client takes more processor time for a small one than the nodes do. */
public final class BatchConnection implements AutoCloseable {
    private static final int REPLY_CHARS = 512;

    private final Socket socket;
    private final BufferedReader replies;
    private final String commonHeaders;

    public BatchConnection(URI node, Login login) throws IOException {
        socket = factoryFor(node, login).createSocket(node.getHost(), node.getPort());
        if (socket instanceof SSLSocket secured) {
            SSLParameters parameters = secured.getSSLParameters();
            parameters.setEndpointIdentificationAlgorithm("HTTPS");
            secured.setSSLParameters(parameters);
        }
        socket.setTcpNoDelay(true);
        socket.setSoTimeout((int) Nodes.TIMEOUT.toMillis());
        replies = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1), REPLY_CHARS);
        commonHeaders = "POST /v1/links HTTP/1.1\r\nHost: " + node.getAuthority()
                + (login.token() == null ? "" : "\r\nAuthorization: Bearer " + login.token());
    }

    /** Throws unless the reply says that every link is accepted. The connection is then of no further use. */
    public void send(Batch batch) throws IOException {
        byte[] head = (commonHeaders + "\r\nIdempotency-Key: " + batch.idempotencyKey() + "\r\nContent-Type: "
                        + batch.contentType() + "\r\nContent-Length: " + batch.body().length + "\r\n\r\n")
                .getBytes(ISO_8859_1);
        socket.getOutputStream()
                .write(ByteBuffer.allocate(head.length + batch.body().length)
                        .put(head)
                        .put(batch.body())
                        .array());
        String status = nextLine();
        if (!status.startsWith("HTTP/1.1 200")) {
            throw new IOException(status);
        }
        while (!nextLine().isEmpty()) {
            // A verdict is one line, so no header matters.
        }
        String verdict = nextLine();
        if (!verdict.equals("{\"accepted\":" + batch.links() + ",\"rejected\":[]}")) {
            throw new IOException(verdict);
        }
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    private String nextLine() throws IOException {
        String line = replies.readLine();
        if (line == null) {
            throw new EOFException();
        }
        return line;
    }

    private static SocketFactory factoryFor(URI node, Login login) {
        if (!node.getScheme().equals("https")) {
            return SocketFactory.getDefault();
        }
        return login.tls() == null ? SSLSocketFactory.getDefault() : login.tls().getSocketFactory();
    }
}
