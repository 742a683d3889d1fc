package dev.windlass.engine.schema;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumDescriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.util.LinkedHashSet;
import java.util.Set;

/** Finds the changes between two versions of a message, or of anything in it, that docs/formats.md forbids. */
final class Incompatibilities {
    private final Set<String> found = new LinkedHashSet<>();

    static Set<String> between(Descriptor earlier, Descriptor later) {
        Incompatibilities search = new Incompatibilities();
        search.compare(earlier, later);
        return search.found;
    }

    private void compare(Descriptor earlier, Descriptor later) {
        for (FieldDescriptor field : later.getFields()) {
            forbid(earlier.isReservedNumber(field.getNumber()), field.getFullName(), "has a reserved number");
        }
        for (FieldDescriptor old : earlier.getFields()) {
            FieldDescriptor namesake = later.findFieldByName(old.getName());
            forbid(
                    namesake != null && namesake.getNumber() != old.getNumber(),
                    old.getFullName(),
                    "has another number");
            FieldDescriptor successor = later.findFieldByNumber(old.getNumber());
            if (successor == null) {
                boolean choice = old.getRealContainingOneof() != null
                        && !earlier.getName().equals("Envelope");
                forbid(choice, old.getFullName(), "is gone, and may still be stored");
                forbid(!later.isReservedNumber(old.getNumber()), old.getFullName(), "is gone and not reserved");
            } else {
                compare(old, successor);
            }
        }
    }

    private void compare(FieldDescriptor earlier, FieldDescriptor later) {
        if (!kindOf(earlier).equals(kindOf(later))) {
            found.add(earlier.getFullName() + " was " + kindOf(earlier) + " and is " + kindOf(later));
        } else if (earlier.getType() == FieldDescriptor.Type.MESSAGE) {
            compare(earlier.getMessageType(), later.getMessageType());
        } else if (earlier.getType() == FieldDescriptor.Type.ENUM) {
            compare(earlier.getEnumType(), later.getEnumType());
        }
    }

    private void compare(EnumDescriptor earlier, EnumDescriptor later) {
        for (EnumValueDescriptor old : earlier.getValues()) {
            EnumValueDescriptor namesake = later.findValueByName(old.getName());
            forbid(
                    namesake != null && namesake.getNumber() != old.getNumber(),
                    old.getFullName(),
                    "has another number");
            forbid(later.findValueByNumber(old.getNumber()) == null, old.getFullName(), "is gone");
        }
    }

    private static String kindOf(FieldDescriptor field) {
        return (field.isRepeated() ? "repeated " : "")
                + (field.toProto().getProto3Optional() ? "optional " : "")
                + (field.getRealContainingOneof() != null ? "one of several " : "")
                + field.getType();
    }

    private void forbid(boolean happened, String name, String change) {
        if (happened) {
            found.add(name + " " + change);
        }
    }
}
