package dev.windlass.api;

import static java.lang.invoke.MethodType.methodType;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * One primitive, string or enum of a {@link Schema}. It takes one field of a row.
 *
 * <p>An integer is stored as itself, a boolean as 0 or 1, and a float or double as its IEEE bits. A string, or an enum's
 * name, is UTF-8 in the row's bytes, and its field holds its start there and its length.
 *
 * @param name the record component's name, with dots between nested ones
 * @param type a primitive type, {@code String} or an enum
 */
public record Column(String name, Class<?> type) {
    private static final Pattern DECIMAL =
            Pattern.compile("[-+]?((\\d+\\.?\\d*|\\.\\d+)([eE][-+]?\\d+)?|Infinity)|NaN");

    /** Tells whether the value is in the row's bytes. */
    public boolean isText() {
        return !type.isPrimitive();
    }

    /** Returns the value as a boxed primitive or a string. */
    public Object get(RowView rows, int row, int field) {
        long word = rows.get(row, field);
        return switch (type.getName()) {
            case "boolean" -> word != 0;
            case "char" -> String.valueOf((char) word);
            case "float" -> Float.intBitsToFloat((int) word);
            case "double" -> Double.longBitsToDouble(word);
            default -> isText() ? readText(rows, row, field) : (Object) word;
        };
    }

    /**
     * Sets a field of the last row from the text of a value.
     *
     * @throws IllegalArgumentException if the text is not a value of this column
     */
    public void parse(String text, Rows out, int field) {
        int row = out.size() - 1;
        if (type.isEnum()
                && Arrays.stream(type.getEnumConstants())
                        .noneMatch(each -> nameOf(each).equals(text))) {
            throw new IllegalArgumentException(name + " is not one of " + Arrays.toString(type.getEnumConstants()));
        }
        if (isText()) {
            writeText(text, out, row, field);
            return;
        }
        try {
            out.set(row, field, parseWord(text));
        } catch (NumberFormatException e) {
            throw new IllegalArgumentException(name + " is not a value of type " + type, e);
        }
    }

    /** Returns a handle of type {@code (RowView, int row, int field) type}. */
    MethodHandle reader() throws ReflectiveOperationException {
        MethodHandles.Lookup lookup = MethodHandles.lookup();
        if (isText()) {
            MethodHandle text = lookup.findStatic(
                    Column.class, "readText", methodType(String.class, RowView.class, int.class, int.class));
            if (!type.isEnum()) {
                return text;
            }
            MethodHandle valueOf =
                    lookup.findStatic(Enum.class, "valueOf", methodType(Enum.class, Class.class, String.class));
            return MethodHandles.filterReturnValue(text, valueOf.bindTo(type).asType(methodType(type, String.class)));
        }
        MethodHandle decode = switch (type.getName()) {
            case "double" -> lookup.findStatic(Double.class, "longBitsToDouble", methodType(type, long.class));
            case "float" -> lookup.findStatic(Float.class, "intBitsToFloat", methodType(type, int.class));
            default -> MethodHandles.identity(type);
        };
        return MethodHandles.filterReturnValue(
                lookup.findVirtual(RowView.class, "get", methodType(long.class, int.class, int.class)),
                MethodHandles.explicitCastArguments(decode, methodType(type, long.class)));
    }

    /** Returns a handle of type {@code (type, Rows, int row, int field) void}. */
    MethodHandle writer() throws ReflectiveOperationException {
        MethodHandles.Lookup lookup = MethodHandles.lookup();
        if (isText()) {
            MethodHandle text = lookup.findStatic(
                    Column.class, "writeText", methodType(void.class, String.class, Rows.class, int.class, int.class));
            MethodHandle nameOf = lookup.findStatic(Column.class, "nameOf", methodType(String.class, Object.class));
            return type.isEnum()
                    ? MethodHandles.filterArguments(text, 0, nameOf.asType(methodType(String.class, type)))
                    : text;
        }
        MethodHandle encode = switch (type.getName()) {
            case "double" -> lookup.findStatic(Double.class, "doubleToLongBits", methodType(long.class, type));
            case "float" -> lookup.findStatic(Float.class, "floatToIntBits", methodType(int.class, type));
            default -> MethodHandles.identity(type);
        };
        return MethodHandles.filterArguments(
                lookup.findStatic(
                        Column.class,
                        "writeWord",
                        methodType(void.class, long.class, Rows.class, int.class, int.class)),
                0,
                MethodHandles.explicitCastArguments(encode, methodType(long.class, type)));
    }

    private long parseWord(String text) {
        return switch (type.getName()) {
            case "boolean" ->
                switch (text.toLowerCase(Locale.ROOT)) {
                    case "true" -> 1;
                    case "false" -> 0;
                    default -> throw new NumberFormatException();
                };
            case "char" -> require(text.length() == 1, text).charAt(0);
            case "byte" -> Byte.parseByte(text);
            case "short" -> Short.parseShort(text);
            case "int" -> Integer.parseInt(text);
            case "float" -> Float.floatToIntBits(Float.parseFloat(decimal(text)));
            case "double" -> Double.doubleToLongBits(Double.parseDouble(decimal(text)));
            default -> Long.parseLong(text);
        };
    }

    /** The JDK's parser also takes Java's literals, and would read "30d" as 30. */
    private static String decimal(String text) {
        return require(DECIMAL.matcher(text).matches(), text);
    }

    private static String require(boolean valid, String text) {
        if (!valid) {
            throw new NumberFormatException();
        }
        return text;
    }

    static String nameOf(Object constant) {
        return ((Enum<?>) constant).name();
    }

    static void writeWord(long word, Rows out, int row, int field) {
        out.set(row, field, word);
    }

    static String readText(RowView rows, int row, int field) {
        long place = rows.get(row, field);
        return new String(rows.bytes(), rows.bytesOffset(row) + (int) (place >>> Integer.SIZE), (int) place, UTF_8);
    }

    static void writeText(String text, Rows out, int row, int field) {
        for (int index = 0; index < text.length(); index++) {
            // Half a surrogate pair would be stored as '?', and so turn two keys into one.
            if (Character.isSurrogate(text.charAt(index))
                    && !Character.isSupplementaryCodePoint(text.codePointAt(index++))) {
                throw new IllegalArgumentException("A string is not valid Unicode");
            }
        }
        byte[] bytes = text.getBytes(UTF_8);
        out.set(row, field, (long) out.bytesLength(row) << Integer.SIZE | bytes.length);
        out.appendBytes(bytes, 0, bytes.length);
    }
}
