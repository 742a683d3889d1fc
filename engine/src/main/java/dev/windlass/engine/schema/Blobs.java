package dev.windlass.engine.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.api.Rows;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;

/** The codecs of what a schema calls {@code string} and {@code bytes}. */
final class Blobs {
    static final Codec BYTES = new Bytes();
    static final Codec TEXT = new Text();
    static final Codec ROWS = new RowsCodec(Rows::encodedBytes, Rows::writeTo);
    static final Codec PACKED_ROWS = new RowsCodec(Rows::packedBytes, Rows::writePackedTo);

    private Blobs() {}

    private static final class Bytes extends Delimited {
        @Override
        long measureContent(Object value, Output out) {
            return ((byte[]) value).length;
        }

        @Override
        void writeContent(Object value, Output out) throws IOException {
            out.stream().writeRawBytes((byte[]) value);
        }

        @Override
        Object readContent(Input in) throws IOException {
            return in.stream().readRawBytes(in.stream().getBytesUntilLimit());
        }

        @Override
        public Object absent() {
            return new byte[0];
        }

        @Override
        public boolean isImplied(Object value) {
            return ((byte[]) value).length == 0;
        }
    }

    private static final class Text extends Delimited {
        @Override
        long measureContent(Object value, Output out) {
            return ((String) value).getBytes(UTF_8).length;
        }

        @Override
        void writeContent(Object value, Output out) throws IOException {
            out.stream().writeRawBytes(((String) value).getBytes(UTF_8));
        }

        @Override
        Object readContent(Input in) throws IOException {
            return new String(in.stream().readRawBytes(in.stream().getBytesUntilLimit()), UTF_8);
        }

        @Override
        public Object absent() {
            return "";
        }

        @Override
        public boolean isImplied(Object value) {
            return ((String) value).isEmpty();
        }
    }

    /** Rows go between their own arrays and the message's in one copy. */
    private static final class RowsCodec extends Delimited {
        private final ToLongFunction<Rows> sizer;
        private final BiConsumer<Rows, ByteBuffer> writer;

        RowsCodec(ToLongFunction<Rows> sizer, BiConsumer<Rows, ByteBuffer> writer) {
            this.sizer = sizer;
            this.writer = writer;
        }

        @Override
        long measureContent(Object value, Output out) {
            return sizer.applyAsLong((Rows) value);
        }

        @Override
        void writeContent(Object value, Output out) {
            writer.accept((Rows) value, out.takeContent());
        }

        @Override
        Object readContent(Input in) throws IOException {
            return Rows.readFrom(in.takeContent());
        }

        @Override
        public Object absent() {
            return new Rows(1);
        }
    }
}
