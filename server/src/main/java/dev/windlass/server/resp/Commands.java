package dev.windlass.server.resp;

import dev.windlass.text.Excerpts;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Interprets one connection's commands, and keeps the state that they set, such as the protocol's version. Only the connection's
 * thread may use it.
 */
final class Commands {
    static final int MAX_KEYS = 1_000;

    private static final byte[] NIL_2 = Replies.bytesOf("$-1\r\n");
    private static final byte[] NIL_3 = Replies.bytesOf("_\r\n");
    private static final int MAX_TOKEN_BYTES = 1_024;

    /** What a command needs of its connection. */
    interface Effects {
        /** Returns the {@link Burst} to which the present command's reply is to be added. */
        Burst burst();

        /** Tells whether the connection has a token that was valid when it was given, or needs none. */
        boolean isSignedIn();

        /**
         * Checks a token, and takes no further command until that is done. If the token is valid, the connection keeps it, and
         * replies with {@code onSuccess}.
         */
        void signIn(String token, Supplier<byte[]> onSuccess);

        /** Returns the id of the node's cluster, unless it has yet to learn that. */
        Optional<String> clusterId();

        /** Sends a last reply, and then closes the connection. */
        void end(byte[] reply);
    }

    private final CommandReader command;
    private final Effects connection;
    private int protocol = 2;

    Commands(CommandReader command, Effects connection) {
        this.command = command;
        this.connection = connection;
    }

    /** Carries out the command that the reader has just parsed. */
    void take() {
        boolean isMany = command.is(0, "MGET");
        byte[] reply = isMany || command.is(0, "GET") ? lookUp(isMany) : answerOther();
        if (reply != null) {
            connection.burst().addReply(reply);
        }
    }

    /**
     * Adds a {@code GET} or {@code MGET} to the burst, and returns null since its reply comes later. If the command is not valid, it
     * returns the error. The token is checked once for the whole burst.
     */
    private byte @Nullable [] lookUp(boolean isMany) {
        int count = command.count() - 1;
        if (count == 0 || (!isMany && count > 1)) {
            return wrongCount();
        }
        if (count > MAX_KEYS) {
            return Replies.error("ERR", "MGET takes at most " + MAX_KEYS + " ids, not " + count);
        }
        Burst burst = connection.burst();
        int from = burst.keys.size();
        // The guard will refuse and audit a lookup without a token, so its keys need no memory.
        int kept = connection.isSignedIn() ? count : 0;
        try {
            for (int key = 1; key <= kept; key++) {
                burst.keys.add(command.bytes(), command.offset(key), command.length(key));
            }
        } catch (IllegalArgumentException e) {
            burst.keys.truncate(from);
            return Replies.error("ERR", String.valueOf(e.getMessage()));
        }
        burst.addLookup(from, isMany, protocol == 3 ? NIL_3 : NIL_2);
        return null;
    }

    private byte @Nullable [] answerOther() {
        int count = command.count();
        if (command.is(0, "QUIT")) {
            connection.end(Replies.OK);
            return null;
        }
        if (command.is(0, "AUTH")) {
            return count == 2 || count == 3 ? signIn(count - 1, () -> Replies.OK) : wrongCount();
        }
        if (command.is(0, "HELLO")) {
            return hello();
        }
        if (!connection.isSignedIn()) {
            return Replies.NEEDS_TOKEN;
        }
        if (command.is(0, "PING")) {
            return count == 1 ? Replies.PONG : echo();
        }
        if (command.is(0, "ECHO")) {
            return echo();
        }
        if (command.is(0, "SELECT")) {
            return count != 2
                    ? wrongCount()
                    : command.text(1).equals("0") ? Replies.OK : Replies.error("ERR", "DB index is out of range");
        }
        if (command.is(0, "CLIENT") && (command.is(1, "SETINFO") || command.is(1, "SETNAME"))) {
            return Replies.OK;
        }
        if (command.is(0, "COMMAND")) {
            return command.is(1, "COUNT") ? Replies.ZERO : Replies.NO_ITEMS;
        }
        return Replies.error(
                "ERR",
                "unknown command " + Excerpts.quote(command.text(0)) + ". Only GET and MGET read, and nothing writes");
    }

    /**
     * Handles {@code HELLO [VERSION [AUTH NAME TOKEN] [SETNAME NAME]]}. Returns the reply, or null if that has to wait for the
     * token's check.
     */
    private byte @Nullable [] hello() {
        int count = command.count();
        String version = count == 1 ? Integer.toString(protocol) : command.text(1);
        if (!version.equals("2") && !version.equals("3")) {
            return Replies.error("NOPROTO", "unsupported protocol version");
        }
        int token = 0;
        int next = 2;
        while (next < Math.min(count, CommandReader.MAX_STRINGS - 2)) {
            if (command.is(next, "AUTH")) {
                token = next + 2;
                next += 3;
            } else if (command.is(next, "SETNAME")) {
                next += 2;
            } else {
                break;
            }
        }
        if (count > 1 && next != count) {
            return Replies.error("ERR", "HELLO takes a version, and then AUTH NAME TOKEN or SETNAME NAME");
        }
        Supplier<byte[]> greet = () -> {
            protocol = Integer.parseInt(version);
            return Replies.hello(protocol, connection.clusterId());
        };
        if (token > 0) {
            return signIn(token, greet);
        }
        return connection.isSignedIn() ? greet.get() : Replies.NEEDS_TOKEN;
    }

    /**
     * Starts to check the token in the command's string number {@code token}. A user name before it is ignored, since the token
     * identifies its user.
     */
    private byte @Nullable [] signIn(int token, Supplier<byte[]> onSuccess) {
        connection.signIn(command.length(token) > MAX_TOKEN_BYTES ? "" : command.text(token), onSuccess);
        return null;
    }

    private byte[] echo() {
        return command.count() == 2
                ? Replies.string(command.bytes(), command.offset(1), command.length(1))
                : wrongCount();
    }

    private byte[] wrongCount() {
        return Replies.error("ERR", "wrong number of arguments for " + Excerpts.quote(command.text(0)));
    }
}
