package dev.windlass.engine.schema;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** Compares the schema with each one that {@code scripts/store-sample} has saved. A saved one is never written again. */
class CompatibilityTest {
    static final List<Schema> SAVED = saved();

    private static final Descriptor BEFORE = BindingTest.SAMPLES.message("Before");
    private static final Descriptor AFTER = BindingTest.SAMPLES.message("After");

    /** A message that is part of another may be renamed. The others are known only by their names. */
    @ParameterizedTest(name = "{index}")
    @FieldSource("SAVED")
    void theSchemaHasChangedOnlyAsItMay(Schema earlier) {
        List<Descriptor> kept = earlier.messages().stream()
                .filter(message ->
                        isSpoken(earlier) || !message.getFile().getName().equals("messages.proto"))
                .toList();
        Set<Descriptor> parts =
                kept.stream().flatMap(CompatibilityTest::partsOf).collect(Collectors.toSet());

        assertThat(kept.stream()
                        .filter(message -> !parts.contains(message))
                        .flatMap(message ->
                                Incompatibilities.between(message, Schema.CURRENT.message(message.getName())).stream()))
                .as("changes that docs/formats.md forbids")
                .isEmpty();
    }

    /** Tells whether its nodes are let in. Those of protocol 4 or less are not, and had all their messages in one file. */
    static boolean isSpoken(Schema earlier) {
        return earlier.messages().stream()
                .anyMatch(message -> message.getFile().getName().startsWith("messages/"));
    }

    @Test
    void addingRenamingAndReservingAreAllowed() {
        assertThat(Incompatibilities.between(BEFORE, AFTER)).isEmpty();
    }

    @Test
    void everyOtherChangeIsFound() throws DescriptorValidationException {
        assertFound(
                BEFORE,
                "Before.count was SINT64 and is SFIXED64",
                message -> message.getFieldBuilder(0).setType(FieldDescriptorProto.Type.TYPE_SFIXED64));
        assertFound(
                BEFORE,
                "Before.name was STRING and is repeated STRING",
                message -> message.getFieldBuilder(1).setLabel(FieldDescriptorProto.Label.LABEL_REPEATED));
        assertFound(BEFORE, "Before.dropped is gone and not reserved", message -> message.removeField(4));
        assertFound(
                BEFORE,
                "Before.Colour.RED is gone",
                message -> message.getEnumTypeBuilder(0).removeValue(1));
        assertFound(
                AFTER,
                "After.Choice.nowhere is gone, and may still be stored",
                message -> message.getNestedTypeBuilder(0).removeField(1));
        assertFound(
                AFTER,
                "After.total has a reserved number",
                message -> message.clearReservedRange().getFieldBuilder(0).setNumber(5));
        assertFound(AFTER, "After.total has another number", message -> {
            message.getFieldBuilder(0).setName("name");
            message.getFieldBuilder(1).setName("total");
        });
    }

    private static void assertFound(Descriptor earlier, String expected, Consumer<DescriptorProto.Builder> change)
            throws DescriptorValidationException {
        FileDescriptorProto.Builder file = earlier.getFile().toProto().toBuilder();
        change.accept(file.getMessageTypeBuilder(earlier.getIndex()));
        Descriptor later =
                FileDescriptor.buildFrom(file.build(), new FileDescriptor[0]).findMessageTypeByName(earlier.getName());

        assertThat(Incompatibilities.between(earlier, later)).contains(expected);
    }

    private static Stream<Descriptor> partsOf(Descriptor message) {
        return message.getFields().stream()
                .filter(field -> field.getType() == FieldDescriptor.Type.MESSAGE)
                .map(FieldDescriptor::getMessageType)
                .flatMap(part -> Stream.concat(Stream.of(part), partsOf(part)));
    }

    private static List<Schema> saved() {
        try (Stream<Path> files = Files.list(Path.of("src/test/resources/schemas"))) {
            return files.map(file -> Schema.load(CompatibilityTest.class, "/schemas/" + file.getFileName()))
                    .toList();
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }
}
