package dev.windlass.engine.schema;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Rows;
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

/** Finds every stored record of the engine. */
class SchemaTest {
    private static final int SEEDS = 30;
    private static final RecursiveComparisonConfiguration SAME_ROWS = RecursiveComparisonConfiguration.builder()
            .withEqualsForType((Rows left, Rows right) -> bytesOf(left).equals(bytesOf(right)), Rows.class)
            .build();

    static Stream<java.lang.reflect.Field> storedFormats() throws URISyntaxException {
        return engineClasses().stream()
                .flatMap(type -> Arrays.stream(type.getDeclaredFields()))
                .filter(field -> field.getType() == StoredFormat.class && Modifier.isStatic(field.getModifiers()));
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
