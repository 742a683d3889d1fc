package dev.windlass.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import tools.jackson.core.io.NumberOutput;

/**
 * One connection to a node by the Redis protocol. Sending never blocks: commands that come during one write are sent together in the
 * next.
 */
final class RespLine implements AutoCloseable {
    private static final int PORT_OFFSET = 7;
    private static final int CONNECT_MILLIS = 2_000;
    private static final int READ_BYTES = 64 << 10;

    /** Limits on the number of items in a reply, and on the length of one. A node's replies never exceed them. */
    private static final int MAX_ITEMS = 1_000;

    private static final int MAX_TEXT_BYTES = 32 << 10;

    private static final byte[] MISSING = "null ".getBytes(UTF_8);

    /** The most bytes that the protocol adds around one text: a type character, the length, and two line ends. */
    private static final int MOST_FRAMING_BYTES = 16;

    /** Receives the replies in the order of their commands, on the connection's reading thread. */
    interface Listener {
        /**
         * Receives a reply's values as JSON texts, one after the other, with {@code null} for a missing one. The array is reused
         * after the call.
         */
        void onValues(byte[] values, int length);

        /** Receives the connection's first reply, unless that is an error. It has the id of the node's cluster. */
        void onGreeting(String cluster);

        /** Receives an error reply. Its text begins with a code, such as {@code TRYAGAIN}. */
        void onError(String text);

        /** Is called exactly once when the connection has ended, also if {@link RespLine#close} has ended it. */
        void onEnd(String reason);
    }

    private final URI node;
    private final Login login;
    private final Listener listener;
    private final Socket plain = new Socket();
    private final byte[] buffer = new byte[READ_BYTES];
    private byte[] values = new byte[READ_BYTES];
    private int valueBytes;
    private int position;
    private int end;
    private ByteArrayOutputStream unsent = new ByteArrayOutputStream();

    /** {@code node} is the node's HTTP address, from which the port of the Redis protocol is derived. */
    RespLine(URI node, Login login, Listener listener) {
        this.node = node;
        this.login = login;
        this.listener = listener;
    }

    static byte[] command(String name, List<byte[]> arguments) {
        int bytes = 2 * MOST_FRAMING_BYTES + name.length();
        for (byte[] argument : arguments) {
            bytes += MOST_FRAMING_BYTES + argument.length;
        }
        ByteBuffer out = ByteBuffer.allocate(bytes);
        writeHead('*', 1 + arguments.size(), out);
        writeString(name.getBytes(UTF_8), out);
        arguments.forEach(argument -> writeString(argument, out));
        return Arrays.copyOf(out.array(), out.position());
    }

    /** Connects and greets, with the token if there is one. Call it before {@link #send}. */
    void start() {
        String token = login.token();
        List<String> words = token == null ? List.of("2") : List.of("2", "AUTH", "default", token);
        send(command("HELLO", words.stream().map(word -> word.getBytes(UTF_8)).toList()));
        Thread.ofPlatform().name("windlass-lookups-in").daemon().start(this::run);
    }

    synchronized void send(byte[] command) {
        if (unsent.size() == 0) {
            notifyAll();
        }
        unsent.writeBytes(command);
    }

    @Override
    public void close() {
        try {
            // Close the plain socket under any TLS. Closing TLS itself writes to the node, and would block if that is
            // paused.
            plain.close();
        } catch (IOException _) {
            // The socket is closed even if this throws.
        }
        synchronized (this) {
            notifyAll();
        }
    }

    private void run() {
        String reason = "the client has failed";
        try {
            Socket socket = connect();
            InputStream in = socket.getInputStream();
            OutputStream out = socket.getOutputStream();
            Thread.ofPlatform().name("windlass-lookups-out").daemon().start(() -> keepWriting(out));
            readGreeting(in);
            while (true) {
                readReply(in);
            }
        } catch (IOException | NoSuchAlgorithmException | RuntimeException e) {
            reason = e.toString();
        } finally {
            close();
            listener.onEnd(reason);
        }
    }

    private Socket connect() throws IOException, NoSuchAlgorithmException {
        boolean isSecure = "https".equalsIgnoreCase(node.getScheme());
        int port = (node.getPort() >= 0 ? node.getPort() : isSecure ? 443 : 80) + PORT_OFFSET;
        plain.setTcpNoDelay(true);
        plain.setKeepAlive(true);
        plain.connect(new InetSocketAddress(node.getHost(), port), CONNECT_MILLIS);
        if (!isSecure) {
            return plain;
        }
        SSLContext trust = login.tls() != null ? login.tls() : SSLContext.getDefault();
        SSLSocket secure = (SSLSocket) trust.getSocketFactory().createSocket(plain, node.getHost(), port, true);
        SSLParameters parameters = secure.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        secure.setSSLParameters(parameters);
        secure.startHandshake();
        return secure;
    }

    private void keepWriting(OutputStream out) {
        try {
            while (!plain.isClosed()) {
                takeUnsent().writeTo(out);
            }
        } catch (IOException | InterruptedException _) {
            close();
        }
    }

    private synchronized ByteArrayOutputStream takeUnsent() throws InterruptedException {
        while (unsent.size() == 0 && !plain.isClosed()) {
            wait();
        }
        ByteArrayOutputStream due = unsent;
        unsent = new ByteArrayOutputStream(Math.min(due.size(), READ_BYTES));
        return due;
    }

    private void readGreeting(InputStream in) throws IOException {
        switch (readByte(in)) {
            case '-' -> listener.onError(readLine(in));
            case '*' -> listener.onGreeting(readClusterId(in));
            default -> throw notOfANode();
        }
    }

    /** Reads the names and values with which a node answers {@code HELLO}. Each is one line, or a length and then one line. */
    private String readClusterId(InputStream in) throws IOException {
        List<String> items = new ArrayList<>();
        for (int left = readLength(in, MAX_ITEMS); left > 0; left--) {
            String first = readLine(in);
            items.add(first.startsWith("$") ? readLine(in) : first);
        }
        int name = items.indexOf("cluster");
        if (name < 0 || name + 1 == items.size()) {
            throw new IOException(
                    "the node does not name its cluster: it has yet to join one, or is older than this client");
        }
        return items.get(name + 1);
    }

    private void readReply(InputStream in) throws IOException {
        switch (readByte(in)) {
            case '-' -> listener.onError(readLine(in));
            case '*' -> {
                valueBytes = 0;
                for (int left = readLength(in, MAX_ITEMS); left > 0; left--) {
                    readValue(in);
                }
                listener.onValues(values, valueBytes);
                values = values.length > READ_BYTES ? new byte[READ_BYTES] : values;
            }
            default -> throw notOfANode();
        }
    }

    private void readValue(InputStream in) throws IOException {
        if (readByte(in) != '$') {
            throw notOfANode();
        }
        int length = readLength(in, MAX_TEXT_BYTES);
        if (length < 0) {
            addToValues(MISSING, 0, MISSING.length);
        } else {
            require(length + 2, in);
            addToValues(buffer, position, length + 2);
            position += length + 2;
        }
    }

    private void addToValues(byte[] bytes, int offset, int length) {
        if (length > values.length - valueBytes) {
            values = Arrays.copyOf(values, 2 * (valueBytes + length));
        }
        System.arraycopy(bytes, offset, values, valueBytes, length);
        valueBytes += length;
    }

    private int readLength(InputStream in, int most) throws IOException {
        int length = Integer.parseInt(readLine(in));
        if (length > most) {
            throw notOfANode();
        }
        return length;
    }

    private String readLine(InputStream in) throws IOException {
        int length = 0;
        require(2, in);
        while (buffer[position + length] != '\r') {
            if (++length > MAX_TEXT_BYTES) {
                throw notOfANode();
            }
            require(length + 2, in);
        }
        position += length + 2;
        return new String(buffer, position - length - 2, length, UTF_8);
    }

    private int readByte(InputStream in) throws IOException {
        require(1, in);
        return buffer[position++];
    }

    /** Reads from the socket until the buffer has at least {@code bytes} unread bytes. */
    private void require(int bytes, InputStream in) throws IOException {
        while (end - position < bytes) {
            System.arraycopy(buffer, position, buffer, 0, end - position);
            end -= position;
            position = 0;
            int read = in.read(buffer, end, buffer.length - end);
            if (read < 0) {
                throw new EOFException("the node has closed the connection");
            }
            end += read;
        }
    }

    private static IOException notOfANode() {
        return new IOException("the reply is not that of a Windlass node");
    }

    private static void writeString(byte[] text, ByteBuffer out) {
        writeHead('$', text.length, out);
        out.put(text).put((byte) '\r').put((byte) '\n');
    }

    private static void writeHead(char sign, int number, ByteBuffer out) {
        out.put((byte) sign);
        int start = out.arrayOffset();
        out.position(NumberOutput.outputInt(number, out.array(), start + out.position()) - start);
        out.put((byte) '\r').put((byte) '\n');
    }
}
