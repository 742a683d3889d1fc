package dev.windlass.files.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.format.DateTimeFormatter.ISO_LOCAL_DATE_TIME;
import static java.time.format.DateTimeFormatter.ISO_LOCAL_TIME;

import dev.hardwood.Validity;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.schema.ColumnSchema;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;

/** Spells a column's values as a CSV export of the same table would, so that both give the same links. */
final class Values {
    private static final LocalDateTime EPOCH = LocalDate.EPOCH.atStartOfDay();
    private static final int JULIAN_DAY_OF_EPOCH = 2_440_588;
    private static final int MOST_DIGITS_OF_HALF = 5;

    private Values() {}

    /** Returns the reader's current batch. The library never reuses its arrays, so the result outlasts the batch. */
    static IntFunction<String> asText(ColumnReader reader, boolean asHex) {
        Validity validity = reader.getLeafValidity();
        IntFunction<String> present = present(reader, asHex);
        return row -> validity.isNull(row) ? "" : present.apply(row);
    }

    private static IntFunction<String> present(ColumnReader reader, boolean asHex) {
        ColumnSchema column = reader.getColumnSchema();
        return switch (column.type()) {
            case BOOLEAN -> {
                boolean[] values = reader.getBooleans();
                yield row -> Boolean.toString(values[row]);
            }
            case FLOAT -> {
                float[] values = reader.getFloats();
                yield row -> Float.toString(values[row]);
            }
            case DOUBLE -> {
                double[] values = reader.getDoubles();
                yield row -> Double.toString(values[row]);
            }
            case INT32 -> {
                int[] values = reader.getInts();
                long mask = isUnsigned(column.logicalType()) ? 0xffff_ffffL : -1;
                yield integers(row -> values[row] & mask, column.logicalType());
            }
            case INT64 -> {
                long[] values = reader.getLongs();
                yield integers(row -> values[row], column.logicalType());
            }
            case INT96, BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> {
                byte[] bytes = reader.getBinaryValues();
                int[] starts = reader.getBinaryStarts();
                int[] ends = reader.getBinaryEnds();
                yield row -> binary(bytes, starts[row], ends[row], column, asHex);
            }
        };
    }

    private static IntFunction<String> integers(IntToLongFunction values, @Nullable LogicalType type) {
        return row -> {
            long value = values.applyAsLong(row);
            return switch (type) {
                case LogicalType.TimestampType time ->
                    ISO_LOCAL_DATE_TIME.format(EPOCH.plus(value, unitOf(time.unit())))
                            + (time.isAdjustedToUTC() ? "Z" : "");
                case LogicalType.DateType _ -> LocalDate.ofEpochDay(value).toString();
                case LogicalType.TimeType time ->
                    ISO_LOCAL_TIME.format(LocalTime.MIDNIGHT.plus(value, unitOf(time.unit())));
                case LogicalType.DecimalType decimal -> spell(BigDecimal.valueOf(value, decimal.scale()));
                case null, default -> isUnsigned(type) ? Long.toUnsignedString(value) : Long.toString(value);
            };
        };
    }

    private static String binary(byte[] bytes, int start, int end, ColumnSchema column, boolean asHex) {
        ByteBuffer value = ByteBuffer.wrap(bytes, start, end - start);
        if (column.type() == PhysicalType.INT96) {
            // Spark's and Hive's timestamp: nanoseconds into the day, and then a Julian day.
            LocalDateTime time = EPOCH.plusNanos(
                            value.order(ByteOrder.LITTLE_ENDIAN).getLong())
                    .plusDays((long) value.getInt() - JULIAN_DAY_OF_EPOCH);
            return ISO_LOCAL_DATE_TIME.format(time) + "Z";
        }
        return switch (column.logicalType()) {
            case LogicalType.UuidType _ -> new UUID(value.getLong(), value.getLong()).toString();
            case LogicalType.DecimalType decimal ->
                spell(new BigDecimal(new BigInteger(bytes, start, end - start), decimal.scale()));
            case LogicalType.Float16Type _ ->
                spellHalf(value.order(ByteOrder.LITTLE_ENDIAN).getShort());
            case LogicalType.StringType _ ->
                StringUtils.stripEnd(new String(bytes, start, end - start, UTF_8), padding(column));
            // Older programs write text with no type, but never at a fixed length.
            case null, default ->
                column.type() == PhysicalType.BYTE_ARRAY && !asHex
                        ? new String(bytes, start, end - start, UTF_8)
                        : HexFormat.of().formatHex(bytes, start, end);
        };
    }

    /** Returns the shortest number that is stored as these 16 bits, as {@link Float#toString} does for 32. So 0.9 stays 0.9. */
    private static String spellHalf(short bits) {
        float exact = Float.float16ToFloat(bits);
        for (int digits = 1; Float.isFinite(exact) && digits <= MOST_DIGITS_OF_HALF; digits++) {
            float rounded = new BigDecimal(exact).round(new MathContext(digits)).floatValue();
            if (Float.floatToFloat16(rounded) == bits) {
                return Float.toString(rounded);
            }
        }
        return Float.toString(exact);
    }

    /** Text of a fixed length is filled up with zero bytes. */
    private static String padding(ColumnSchema column) {
        return column.type() == PhysicalType.FIXED_LEN_BYTE_ARRAY ? "\0" : "";
    }

    /** Returns a decimal without trailing zeros. A decimal is exact, so the zeros of its scale must not be mistaken for lost digits. */
    private static String spell(BigDecimal number) {
        return number.stripTrailingZeros().toPlainString();
    }

    private static boolean isUnsigned(@Nullable LogicalType type) {
        return type instanceof LogicalType.IntType integer && !integer.isSigned();
    }

    private static ChronoUnit unitOf(LogicalType.TimeUnit unit) {
        return switch (unit) {
            case MILLIS -> ChronoUnit.MILLIS;
            case MICROS -> ChronoUnit.MICROS;
            case NANOS -> ChronoUnit.NANOS;
        };
    }
}
