package dev.windlass.engine.schema;

import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FileDescriptor;
import java.io.IOException;
import java.io.InputStream;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A set of message types, as {@code protoc} has compiled them. */
public record Schema(List<Descriptor> messages) {
    /** This release's schema. */
    public static final Schema CURRENT = load(Schema.class, "windlass.binpb");

    /** Reads a descriptor set that lies beside a class, and lists each file after those that it imports. */
    public static Schema load(Class<?> neighbour, String resource) {
        try (InputStream in = Objects.requireNonNull(neighbour.getResourceAsStream(resource), resource)) {
            Map<String, FileDescriptor> files = new LinkedHashMap<>();
            for (FileDescriptorProto file : FileDescriptorSet.parseFrom(in).getFileList()) {
                FileDescriptor[] imports =
                        file.getDependencyList().stream().map(files::get).toArray(FileDescriptor[]::new);
                files.put(file.getName(), FileDescriptor.buildFrom(file, imports));
            }
            return new Schema(files.values().stream()
                    .flatMap(file -> file.getMessageTypes().stream())
                    .toList());
        } catch (IOException | DescriptorValidationException e) {
            throw new IllegalStateException("This build of Windlass has a damaged " + resource, e);
        }
    }

    public Descriptor message(String name) {
        return messages.stream()
                .filter(message -> message.getName().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("Add `message " + name + "` to engine/src/main/proto"));
    }
}
