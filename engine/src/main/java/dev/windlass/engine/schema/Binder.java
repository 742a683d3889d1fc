package dev.windlass.engine.schema;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumDescriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import dev.windlass.api.Rows;
import dev.windlass.engine.schema.Field.Presence;
import java.lang.invoke.MethodType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/** Matches Java types with a schema's, and makes their codecs. A field that has no component is treated as unknown. */
final class Binder {
    private static final Pattern WORD_START = Pattern.compile("(?<=[a-z0-9])(?=[A-Z])|\\$");

    /** The codecs made so far. Many messages hold the same records, and each new codec compiles a class. */
    private static final Map<Match, Delimited> CODECS = new ConcurrentHashMap<>();

    private record Match(Class<?> type, Descriptor message) {}

    private Binder() {}

    static Delimited message(Class<?> type, Descriptor message) {
        Match match = new Match(type, message);
        // Not computeIfAbsent, which forbids the calls for the records inside this one.
        Delimited codec = CODECS.get(match);
        if (codec == null) {
            codec = bind(type, message);
            CODECS.put(match, codec);
        }
        return codec;
    }

    private static Delimited bind(Class<?> type, Descriptor message) {
        if (type.isRecord()) {
            return new RecordCodec(
                    type,
                    Arrays.stream(type.getRecordComponents())
                            .map(component -> field(component, message))
                            .toList());
        }
        Map<Class<?>, Field> cases = new HashMap<>();
        for (Class<?> member : type.getPermittedSubclasses()) {
            cases.put(member, caseOf(member, member.getSimpleName(), message));
        }
        return new ChoiceCodec(message.getName(), cases);
    }

    /** Binds a record to the field of a {@code oneof} that has the given name, in the schema's spelling. */
    static Field caseOf(Class<?> type, String javaName, Descriptor choice) {
        FieldDescriptor field = find(javaName, type, false, choice);
        return new Field(field.getFullName(), field.getNumber(), Presence.OPTIONAL, codec(type, false, field));
    }

    private static Field field(RecordComponent component, Descriptor message) {
        Class<?> type = component.getType();
        Class<?> element = elementOf(component);
        boolean repeated = element != type;
        FieldDescriptor field = find(component.getName(), element, repeated, message);
        boolean optional = field.toProto().getProto3Optional();
        if (field.isRepeated() != repeated || (optional && type.isPrimitive())) {
            throw misfit(field, component.getGenericType().getTypeName());
        }
        Codec codec = codec(element, component.isAnnotationPresent(Packed.class), field);
        Presence presence = optional ? Presence.OPTIONAL : Presence.IMPLICIT;
        if (repeated && codec instanceof Scalar scalar && scalar != Scalar.BOOL) {
            codec = new NumbersCodec(scalar, type);
        } else if (repeated && (field.isPackable() || type != List.class)) {
            throw misfit(field, "it, since only lists of numbers, text, bytes and messages are supported");
        } else if (repeated) {
            presence = Presence.REPEATED;
        }
        return new Field(field.getFullName(), field.getNumber(), presence, codec);
    }

    private static Class<?> elementOf(RecordComponent component) {
        Class<?> type = component.getType();
        if (type == List.class) {
            return (Class<?>) ((ParameterizedType) component.getGenericType()).getActualTypeArguments()[0];
        }
        return type.isArray() && type != byte[].class ? type.getComponentType() : type;
    }

    private static Codec codec(Class<?> type, boolean packed, FieldDescriptor field) {
        FieldDescriptor.Type declared = field.getType();
        if (declared == FieldDescriptor.Type.ENUM && type.isEnum()) {
            return constants(type, field.getEnumType());
        }
        if (declared == FieldDescriptor.Type.MESSAGE && (type.isRecord() || type.isSealed())) {
            return message(type, field.getMessageType());
        }
        if (declared == FieldDescriptor.Type.STRING && type == String.class) {
            return Blobs.TEXT;
        }
        if (declared == FieldDescriptor.Type.BYTES && type == byte[].class) {
            return Blobs.BYTES;
        }
        if (declared == FieldDescriptor.Type.BYTES && type == Rows.class) {
            return packed ? Blobs.PACKED_ROWS : Blobs.ROWS;
        }
        return scalarsFor(type).stream()
                .filter(scalar -> scalar.name().equals(declared.name()))
                .findFirst()
                .orElseThrow(() -> misfit(field, type.getName() + ", which needs " + typeInSchema(type)));
    }

    private static Codec constants(Class<?> type, EnumDescriptor declared) {
        Map<Enum<?>, Integer> numbers = new HashMap<>();
        for (Object constant : type.getEnumConstants()) {
            Enum<?> named = (Enum<?>) constant;
            EnumValueDescriptor value = declared.findValueByName(named.name());
            if (value == null) {
                throw new IllegalStateException("Add %s, with a new number, to %s in engine/src/main/proto/%s"
                        .formatted(
                                named.name(),
                                declared.getFullName(),
                                declared.getFile().getName()));
            }
            numbers.put(named, value.getNumber());
        }
        if (!numbers.containsValue(0)) {
            throw new IllegalStateException(type + " needs the constant that has the number 0 in its schema");
        }
        return new EnumCodec(numbers);
    }

    private static FieldDescriptor find(String javaName, Class<?> type, boolean repeated, Descriptor message) {
        String name = WORD_START.matcher(javaName).replaceAll("_").toLowerCase(Locale.ROOT);
        FieldDescriptor field = message.findFieldByName(name);
        if (field == null) {
            throw new IllegalStateException(
                    "Add `%s%s %s = %d;` to %s in engine/src/main/proto/%s, or rename the field that had this meaning. See docs/formats.md."
                            .formatted(
                                    repeated ? "repeated " : "",
                                    typeInSchema(type),
                                    name,
                                    nextNumber(message),
                                    message.getFullName(),
                                    message.getFile().getName()));
        }
        return field;
    }

    private static int nextNumber(Descriptor message) {
        int number = message.getFields().stream()
                        .mapToInt(FieldDescriptor::getNumber)
                        .max()
                        .orElse(0)
                + 1;
        while (message.isReservedNumber(number)) {
            number++;
        }
        return number;
    }

    private static List<Scalar> scalarsFor(Class<?> type) {
        Class<?> boxed = MethodType.methodType(type).wrap().returnType();
        return Arrays.stream(Scalar.values())
                .filter(scalar -> scalar.boxedType() == boxed)
                .toList();
    }

    private static String typeInSchema(Class<?> type) {
        if (type == byte[].class || type == Rows.class) {
            return "bytes";
        }
        return scalarsFor(type).stream()
                .map(scalar -> scalar.name().toLowerCase(Locale.ROOT))
                .findFirst()
                .orElse(type == String.class ? "string" : type.getSimpleName());
    }

    private static IllegalStateException misfit(FieldDescriptor field, String what) {
        return new IllegalStateException("%s in engine/src/main/proto/%s does not fit %s"
                .formatted(field.getFullName(), field.getFile().getName(), what));
    }
}
