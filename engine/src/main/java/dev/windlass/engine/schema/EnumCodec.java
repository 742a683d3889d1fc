package dev.windlass.engine.schema;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;

/** An enum. A constant that only a later release has is taken for the one with the number 0. */
final class EnumCodec implements Codec {
    private final int[] numbersByOrdinal;
    private final Object[] constantsByNumber;

    @SuppressWarnings("EnumOrdinal") // It only indexes a table that is made here.
    EnumCodec(Map<Enum<?>, Integer> numbers) {
        numbersByOrdinal = new int[numbers.size()];
        constantsByNumber = new Object[numbers.values().stream().reduce(0, Math::max) + 1];
        numbers.forEach((constant, number) -> {
            numbersByOrdinal[constant.ordinal()] = number;
            constantsByNumber[number] = constant;
        });
        Arrays.setAll(
                constantsByNumber,
                number -> Objects.requireNonNullElse(constantsByNumber[number], constantsByNumber[0]));
    }

    @Override
    public int wireType() {
        return WireFormat.WIRETYPE_VARINT;
    }

    @Override
    public long measure(Object value, Output out) {
        return CodedOutputStream.computeEnumSizeNoTag(numberOf(value));
    }

    @Override
    public void write(Object value, Output out) throws IOException {
        out.stream().writeEnumNoTag(numberOf(value));
    }

    @Override
    public Object read(Input in) throws IOException {
        int number = in.stream().readEnum();
        return number >= 0 && number < constantsByNumber.length ? constantsByNumber[number] : absent();
    }

    @Override
    public Object absent() {
        return constantsByNumber[0];
    }

    @Override
    public boolean isImplied(Object value) {
        return numberOf(value) == 0;
    }

    @SuppressWarnings("EnumOrdinal")
    private int numberOf(Object constant) {
        return numbersByOrdinal[((Enum<?>) constant).ordinal()];
    }
}
