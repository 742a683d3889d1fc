package dev.windlass.engine.schema;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.windlass.api.Rows;
import dev.windlass.engine.wire.Message;
import dev.windlass.engine.wire.Request;
import dev.windlass.engine.wire.StoredFormat;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.net.URISyntaxException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.api.recursive.comparison.RecursiveComparisonConfiguration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.platform.commons.support.ReflectionSupport;

/** Finds every message and stored record of the engine, and checks its bytes with the library's own parser. */
class SchemaTest {
    private static final int SEEDS = 30;
    private static final RecursiveComparisonConfiguration SAME_ROWS = RecursiveComparisonConfiguration.builder()
            .withEqualsForType((Rows left, Rows right) -> bytesOf(left).equals(bytesOf(right)), Rows.class)
            .build();

    private record NoHeader() {}

    static Stream<Class<?>> messages() throws URISyntaxException {
        return engineClasses().stream()
                .filter(type -> type.isRecord() && Message.class.isAssignableFrom(type))
                .flatMap(
                        type -> Stream.concat(Stream.of(type), argumentsOf(Request.class, type.getGenericInterfaces())))
                .distinct();
    }

    static Stream<java.lang.reflect.Field> storedFormats() throws URISyntaxException {
        return engineClasses().stream()
                .flatMap(type -> Arrays.stream(type.getDeclaredFields()))
                .filter(field -> field.getType() == StoredFormat.class && Modifier.isStatic(field.getModifiers()));
    }

    @ParameterizedTest
    @MethodSource("messages")
    void aMessageArrivesWhole(Class<?> type) throws InvalidProtocolBufferException {
        Cases<NoHeader> envelopes = new Cases<>(NoHeader.class, Schema.CURRENT.message("Envelope"));
        for (int seed = 0; seed < SEEDS; seed++) {
            Record value = (Record) new RandomValues(seed).of(type);
            byte[] bytes = envelopes.measure(new NoHeader(), value).toBytes(0);

            assertThat(envelopes.decode(bytes).body().orElseThrow())
                    .usingRecursiveComparison(SAME_ROWS)
                    .isEqualTo(value);
            assertThat(relayed(bytes, Schema.CURRENT))
                    .as("as the library writes it")
                    .isEqualTo(bytes);
            for (Schema earlier : CompatibilityTest.SAVED.stream()
                    .filter(CompatibilityTest::isSpoken)
                    .toList()) {
                byte[] understood = relayed(bytes, earlier);
                assertThat(envelopes.decode(understood).body().isPresent())
                        .as("what an earlier release understands of it can be read")
                        .isEqualTo(understood.length > 0);
            }
        }
    }

    @ParameterizedTest
    @MethodSource("storedFormats")
    @SuppressWarnings("unchecked")
    void aStoredRecordComesBackWhole(java.lang.reflect.Field constant) throws IllegalAccessException {
        constant.setAccessible(true);
        StoredFormat<Object> format = (StoredFormat<Object>) constant.get(null);
        Class<?> type = argumentsOf(StoredFormat.class, constant.getGenericType())
                .findFirst()
                .orElseThrow();
        for (int seed = 0; seed < SEEDS; seed++) {
            Object value = new RandomValues(seed).of(type);

            assertThat(format.decode(format.encode(value)))
                    .usingRecursiveComparison(SAME_ROWS)
                    .isEqualTo(value);
        }
    }

    /** Returns what is left of an envelope once the library has read it with a schema, and written it again. */
    private static byte[] relayed(byte[] bytes, Schema schema) throws InvalidProtocolBufferException {
        Descriptor envelope = schema.message("Envelope");
        return DiscardUnknownFieldsParser.wrap(
                        DynamicMessage.getDefaultInstance(envelope).getParserForType())
                .parseFrom(bytes)
                .toByteArray();
    }

    private static Stream<Class<?>> argumentsOf(Class<?> generic, Type... types) {
        return Arrays.stream(types)
                .filter(type -> type instanceof ParameterizedType applied && applied.getRawType() == generic)
                .map(type -> (Class<?>) ((ParameterizedType) type).getActualTypeArguments()[0]);
    }

    private static List<Class<?>> engineClasses() throws URISyntaxException {
        return ReflectionSupport.findAllClassesInClasspathRoot(
                Schema.class.getProtectionDomain().getCodeSource().getLocation().toURI(), _ -> true, _ -> true);
    }

    private static ByteBuffer bytesOf(Rows rows) {
        ByteBuffer bytes = ByteBuffer.allocate((int) rows.encodedBytes());
        rows.writeTo(bytes);
        return bytes.flip();
    }
}
