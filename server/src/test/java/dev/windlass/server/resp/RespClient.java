package dev.windlass.server.resp;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** A test client of the Redis protocol that can send any bytes, and returns each reply as one line of text. */
final class RespClient implements AutoCloseable {
    final Socket socket;
    private final BufferedReader in;

    RespClient(int port) throws IOException {
        socket = new Socket(InetAddress.getLoopbackAddress(), port);
        in = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
    }

    static String spelled(List<String> command) {
        return command.stream()
                .map(part -> "$" + part.getBytes(UTF_8).length + "\r\n" + part + "\r\n")
                .collect(Collectors.joining("", "*" + command.size() + "\r\n", ""));
    }

    /** Sends a command, given as its words with spaces between them. */
    void send(String command) throws IOException {
        sendRaw(spelled(List.of(command.split(" ", -1))));
    }

    void sendRaw(String bytes) throws IOException {
        socket.getOutputStream().write(bytes.getBytes(UTF_8));
    }

    String ask(String command) throws IOException {
        send(command);
        return reply();
    }

    /** Reads the next reply, or returns null if the server has closed the connection. */
    String reply() throws IOException {
        String line = in.readLine();
        if (line == null || line.equals("$-1") || "*%$".indexOf(line.charAt(0)) < 0) {
            return line;
        }
        if (line.startsWith("$")) {
            return in.readLine();
        }
        List<String> items = new ArrayList<>();
        while (items.size() < Integer.parseInt(line.substring(1)) * (line.startsWith("%") ? 2 : 1)) {
            items.add(reply());
        }
        return items.toString();
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
