package dev.windlass.engine.wire;

import dev.windlass.engine.EngineException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;

/**
 * A frame's content. Its bytes are a protocol version, the kind, the type, the call's number and the body.
 *
 * @param type identifies the message's class; an answer has its request's
 */
record Envelope(Kind kind, int type, long call, Record body) {
    private static final byte PROTOCOL_VERSION = 3;
    private static final int HEADER_BYTES = 2 + Integer.BYTES + Long.BYTES;
    private static final List<Kind> KINDS = List.of(Kind.values());

    enum Kind {
        NOTICE,
        REQUEST,
        ANSWER,
        REFUSAL
    }

    /** An {@link EngineException} on the wire. */
    record Refusal(EngineException.Reason reason, String message) {}

    static int typeOf(Class<?> messageClass) {
        return messageClass.getSimpleName().hashCode();
    }

    byte[] encode() {
        Codec codec = Codec.of(body.getClass());
        byte[] frame = new byte[Math.toIntExact(HEADER_BYTES + codec.size(body))];
        ByteBuffer out = ByteBuffer.wrap(frame).order(ByteOrder.LITTLE_ENDIAN);
        codec.write(
                body,
                out.put(PROTOCOL_VERSION)
                        .put((byte) KINDS.indexOf(kind))
                        .putInt(type)
                        .putLong(call));
        return frame;
    }

    /** Decodes a frame, unless it is in another protocol or {@code bodyClass} does not know its kind and type. */
    static Optional<Envelope> decode(byte[] frame, BiFunction<Kind, Integer, Optional<Class<?>>> bodyClass) {
        ByteBuffer in = ByteBuffer.wrap(frame).order(ByteOrder.LITTLE_ENDIAN);
        if (in.get() != PROTOCOL_VERSION) {
            return Optional.empty();
        }
        Kind kind = KINDS.get(in.get());
        int type = in.getInt();
        long call = in.getLong();
        return bodyClass
                .apply(kind, type)
                .map(found -> new Envelope(kind, type, call, (Record)
                        Objects.requireNonNull(Codec.of(found).read(in))));
    }
}
