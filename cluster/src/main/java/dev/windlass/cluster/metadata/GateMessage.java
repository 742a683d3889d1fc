package dev.windlass.cluster.metadata;

import dev.windlass.engine.schema.Binding;
import dev.windlass.engine.schema.Schema;
import dev.windlass.engine.schema.UnknownCaseException;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.ProtocolException;

/** Writes and reads one kind of message on the {@link GateServer}'s port, each after its length. */
final class GateMessage<T> {
    private final Binding<T> binding;

    GateMessage(Class<T> type, String message) {
        this.binding = Binding.of(type, Schema.CURRENT.message(message));
    }

    void write(DataOutputStream out, T value) throws IOException {
        byte[] bytes = binding.measure(value).toBytes(0);
        out.writeInt(bytes.length);
        out.write(bytes);
    }

    T read(DataInputStream in, int maxBytes) throws IOException {
        int length = in.readInt();
        if (length < 0 || length > maxBytes) {
            throw new ProtocolException("it announced a message of " + length + " bytes");
        }
        byte[] bytes = in.readNBytes(length);
        if (bytes.length < length) {
            throw new EOFException();
        }
        try {
            return binding.decode(bytes, 0);
        } catch (IllegalArgumentException | UnknownCaseException e) {
            throw new ProtocolException("its message cannot be read. " + e.getMessage());
        }
    }
}
