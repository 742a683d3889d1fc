package dev.windlass.engine.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.api.HeapGate;
import dev.windlass.api.Rows;
import java.io.IOException;
import java.nio.ByteBuffer;

/** The codecs of what a schema calls {@code string} and {@code bytes}. */
final class Blobs {
    static final Codec BYTES = new Bytes();
    static final Codec TEXT = new Text();
    static final Codec ROWS = new PlainRows();
    static final Codec PACKED_ROWS = new PackedRows();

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

    /** The codec of unpacked rows, which are copied straight between their own arrays and the message's. */
    private static final class PlainRows extends RowsCodec {
        @Override
        long measureContent(Object value, Output out) {
            return ((Rows) value).encodedBytes();
        }

        @Override
        void writeContent(Object value, Output out) {
            ((Rows) value).writeTo(out.takeContent());
        }
    }

    /**
     * The codec of packed rows. It packs them when it is asked for their size, since measuring would be most of that
     * work.
     */
    private static final class PackedRows extends RowsCodec {
        /**
         * The most unused bytes that a buffer of packed rows may keep. It is sized for rows that do not pack at all,
         * and all of a record's buffers stay until that is written.
         */
        private static final int MAX_SPARE_BYTES = 1 << 20;

        @Override
        long measureContent(Object value, Output out) {
            ByteBuffer packed = ((Rows) value).packedTightly();
            if (packed.capacity() - packed.limit() > MAX_SPARE_BYTES) {
                packed = ByteBuffer.wrap(HeapGate.newBytes(packed.limit()))
                        .put(packed)
                        .flip();
            }
            out.encodedParts().add(packed);
            return packed.remaining();
        }

        @Override
        void writeContent(Object value, Output out) {
            out.takeContent().put(out.encodedParts().remove());
        }
    }

    private abstract static class RowsCodec extends Delimited {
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
