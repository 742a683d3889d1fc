package dev.windlass.engine.schema;

import static java.lang.classfile.ClassFile.ACC_FINAL;
import static java.lang.classfile.ClassFile.ACC_PROTECTED;
import static java.lang.classfile.ClassFile.ACC_PUBLIC;
import static java.lang.classfile.ClassFile.ACC_STATIC;
import static java.lang.constant.ConstantDescs.CD_MethodHandles;
import static java.lang.constant.ConstantDescs.CD_MethodHandles_Lookup;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodHandles.Lookup.ClassOption;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Makes a record's {@link RecordAccess}: one call for each field, with the field as a constant. A loop over the fields takes twice as long. A chain of
 * method handles is as fast once it is optimised, but takes dozens of classes to make, and is slow for messages that never get hot.
 */
final class RecordCompiler {
    private static final ClassDesc BASE = describe(RecordAccess.class);
    private static final ClassDesc FIELD = describe(Field.class);
    private static final ClassDesc INPUT = describe(Input.class);
    private static final ClassDesc OUTPUT = describe(Output.class);

    private final Class<?> type;
    private final List<Field> fields;
    private final ClassDesc record;
    private final ClassDesc subclass;
    private final List<Component> components = new ArrayList<>();
    private final List<Component> byNumber;

    private record Component(int index, String name, Class<?> type, int number) {}

    /** The fields are in the order of the record's components. */
    RecordCompiler(Class<?> type, List<Field> fields) {
        this.type = type;
        this.fields = fields;
        this.record = describe(type);
        this.subclass = ClassDesc.of(type.getName() + "$Access");
        for (RecordComponent component : type.getRecordComponents()) {
            int index = components.size();
            components.add(new Component(
                    index,
                    component.getName(),
                    component.getType(),
                    fields.get(index).number()));
        }
        this.byNumber = components.stream()
                .sorted(Comparator.comparingInt(Component::number))
                .toList();
    }

    RecordAccess compile() {
        // The generated code has no branches, so it needs no stack maps.
        byte[] bytes = ClassFile.of(ClassFile.StackMapsOption.DROP_STACK_MAPS).build(subclass, this::declare);
        try {
            return MethodHandles.privateLookupIn(type, MethodHandles.lookup())
                    .defineHiddenClassWithClassData(bytes, fields, /* initialize= */ true, ClassOption.NESTMATE)
                    .lookupClass()
                    .asSubclass(RecordAccess.class)
                    .getConstructor()
                    .newInstance();
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("Cannot make the codec of " + type, e);
        }
    }

    private void declare(ClassBuilder made) {
        components.forEach(component -> made.withField(component.name(), FIELD, ACC_STATIC | ACC_FINAL));
        made.withFlags(ACC_PUBLIC | ACC_FINAL)
                .withSuperclass(BASE)
                .withMethodBody(CLASS_INIT_NAME, MTD_void, ACC_STATIC, this::initialise)
                .withMethodBody(
                        INIT_NAME,
                        MTD_void,
                        ACC_PUBLIC,
                        code -> code.aload(0)
                                .invokespecial(BASE, INIT_NAME, MTD_void)
                                .return_())
                .withMethodBody("measure", MethodTypeDesc.of(CD_long, CD_Object, OUTPUT), ACC_PROTECTED, this::measure)
                .withMethodBody("write", MethodTypeDesc.of(CD_void, CD_Object, OUTPUT), ACC_PROTECTED, this::write)
                .withMethodBody("read", MethodTypeDesc.of(CD_Object, INPUT), ACC_PROTECTED, this::read);
    }

    private void initialise(CodeBuilder code) {
        for (Component component : components) {
            code.invokestatic(CD_MethodHandles, "lookup", MethodTypeDesc.of(CD_MethodHandles_Lookup))
                    .loadConstant(component.index())
                    .invokestatic(BASE, "field", MethodTypeDesc.of(FIELD, CD_MethodHandles_Lookup, CD_int))
                    .putstatic(subclass, component.name(), FIELD);
        }
        code.return_();
    }

    private void measure(CodeBuilder code) {
        passEach(code.lconst_0(), "measureField", MethodTypeDesc.of(CD_long, CD_long, FIELD, CD_Object, OUTPUT));
        code.lreturn();
    }

    private void write(CodeBuilder code) {
        passEach(code, "writeField", MethodTypeDesc.of(CD_void, FIELD, CD_Object, OUTPUT));
        code.return_();
    }

    private void passEach(CodeBuilder code, String method, MethodTypeDesc signature) {
        for (Component component : byNumber) {
            ClassDesc declared = describe(component.type());
            code.getstatic(subclass, component.name(), FIELD)
                    .aload(code.parameterSlot(0))
                    .checkcast(record)
                    .invokevirtual(record, component.name(), MethodTypeDesc.of(declared));
            if (declared.isPrimitive()) {
                ClassDesc box = boxOf(component.type());
                code.invokestatic(box, "valueOf", MethodTypeDesc.of(box, declared));
            }
            code.aload(code.parameterSlot(1)).invokestatic(BASE, method, signature);
        }
    }

    private void read(CodeBuilder code) {
        int[] slots = new int[components.size()];
        int previous = 0;
        for (Component component : byNumber) {
            slots[component.index()] = code.allocateLocal(TypeKind.REFERENCE);
            code.getstatic(subclass, component.name(), FIELD)
                    .loadConstant(previous)
                    .aload(code.parameterSlot(0))
                    .invokestatic(BASE, "readField", MethodTypeDesc.of(CD_Object, FIELD, CD_int, INPUT))
                    .astore(slots[component.index()]);
            previous = component.number();
        }
        code.new_(record).dup();
        List<ClassDesc> parameters = new ArrayList<>();
        for (Component component : components) {
            ClassDesc declared = describe(component.type());
            ClassDesc box = boxOf(component.type());
            code.aload(slots[component.index()]).checkcast(box);
            if (declared.isPrimitive()) {
                code.invokevirtual(box, declared.displayName() + "Value", MethodTypeDesc.of(declared));
            }
            parameters.add(declared);
        }
        code.invokespecial(record, INIT_NAME, MethodTypeDesc.of(CD_void, parameters))
                .areturn();
    }

    private static ClassDesc boxOf(Class<?> type) {
        return describe(MethodType.methodType(type).wrap().returnType());
    }

    private static ClassDesc describe(Class<?> type) {
        return type.describeConstable().orElseThrow();
    }
}
