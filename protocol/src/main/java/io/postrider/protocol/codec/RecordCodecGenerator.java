package io.postrider.protocol.codec;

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
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Map;

/**
 * Generates the class that calls {@link Components} for each component of a record. Unlike composed method handles, it
 * is cheap to create and fast before the optimizing compiler has run. The components' codecs are constants, which that compiler
 * can inline.
 */
final class RecordCodecGenerator {
    private static final ClassDesc CODEC = describeClass(Codec.class);
    private static final ClassDesc COMPONENTS = describeClass(Components.class);
    private static final ClassDesc SUPERCLASS = describeClass(GeneratedCodec.class);
    private static final ClassDesc WRITER = describeClass(ByteWriter.class);
    private static final ClassDesc READER = describeClass(ByteReader.class);
    private static final ClassDesc DOUBLE = describeClass(Double.class);
    private static final Map<Class<?>, String> UNBOXED_READERS =
            Map.of(boolean.class, "readBoolean", int.class, "readInt", long.class, "readLong");

    private final ClassDesc recordType;
    private final ClassDesc codecType;
    private final RecordComponent[] components;
    private final long[] bits;
    private final long declaredMask;

    private RecordCodecGenerator(Class<?> type) {
        recordType = describeClass(type);
        codecType = ClassDesc.of(type.getName() + "$Codec");
        components = type.getRecordComponents();
        bits = Arrays.stream(FieldNumbers.listNumbers(type))
                .mapToLong(number -> 1L << number)
                .toArray();
        declaredMask = Arrays.stream(bits).sum();
    }

    static GeneratedCodec generateCodec(Class<?> type) {
        Codec<?>[] codecs = Arrays.stream(type.getRecordComponents())
                .map(component -> CodecFactory.CURRENT.createComponentCodec(component.getAnnotatedType()))
                .toArray(Codec<?>[]::new);
        try {
            return (GeneratedCodec) MethodHandles.privateLookupIn(type, MethodHandles.lookup())
                    .defineHiddenClassWithClassData(
                            new RecordCodecGenerator(type).buildClass(),
                            codecs,
                            true,
                            MethodHandles.Lookup.ClassOption.NESTMATE)
                    .lookupClass()
                    .getConstructor()
                    .newInstance();
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError("cannot generate the codec of " + type.getName(), exception);
        }
    }

    private byte[] buildClass() {
        return ClassFile.of().build(codecType, this::emitClass);
    }

    private void emitClass(ClassBuilder builder) {
        builder.withFlags(ClassFile.ACC_PUBLIC | ClassFile.ACC_FINAL).withSuperclass(SUPERCLASS);
        for (RecordComponent component : components) {
            builder.withField(component.getName(), CODEC, ClassFile.ACC_STATIC | ClassFile.ACC_FINAL);
        }
        builder.withMethodBody(CLASS_INIT_NAME, MTD_void, ClassFile.ACC_STATIC, this::emitInitializer)
                .withMethodBody(
                        INIT_NAME,
                        MTD_void,
                        ClassFile.ACC_PUBLIC,
                        code -> code.aload(0)
                                .invokespecial(SUPERCLASS, INIT_NAME, MTD_void)
                                .return_())
                .withMethodBody(
                        "write", MethodTypeDesc.of(CD_void, WRITER, CD_Object), ClassFile.ACC_PUBLIC, this::emitWrite)
                .withMethodBody("read", MethodTypeDesc.of(CD_Object, READER), ClassFile.ACC_PUBLIC, this::emitRead);
    }

    private void emitInitializer(CodeBuilder code) {
        code.invokestatic(CD_MethodHandles, "lookup", MethodTypeDesc.of(CD_MethodHandles_Lookup));
        code.invokestatic(SUPERCLASS, "getCodecs", MethodTypeDesc.of(CODEC.arrayType(), CD_MethodHandles_Lookup));
        for (int index = 0; index < components.length; index++) {
            code.dup().loadConstant(index).aaload().putstatic(codecType, components[index].getName(), CODEC);
        }
        code.pop().return_();
    }

    /** The local variables are the writer (1), the record (2) and the mask's position (3). The mask is on the stack. */
    private void emitWrite(CodeBuilder code) {
        int maskBytes = Math.max(1, Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(declaredMask), 7));
        code.aload(2).checkcast(recordType).astore(2);
        code.aload(1).loadConstant(maskBytes);
        code.invokevirtual(WRITER, "reserve", MethodTypeDesc.of(CD_int, CD_int)).istore(3);
        code.lconst_0();
        for (int index = 0; index < components.length; index++) {
            Class<?> type = components[index].getType();
            ClassDesc valueType = describeClass(type);
            code.aload(1).loadConstant(bits[index]);
            code.aload(2).invokevirtual(recordType, components[index].getName(), MethodTypeDesc.of(valueType));
            if (UNBOXED_READERS.containsKey(type)) {
                code.invokestatic(COMPONENTS, "write", MethodTypeDesc.of(CD_long, WRITER, CD_long, valueType));
            } else {
                if (type == double.class) {
                    code.invokestatic(DOUBLE, "valueOf", MethodTypeDesc.of(DOUBLE, valueType));
                }
                emitCodec(code, index);
                code.invokestatic(COMPONENTS, "write", MethodTypeDesc.of(CD_long, WRITER, CD_long, CD_Object, CODEC));
            }
            code.lor();
        }
        code.aload(1).iload(3).loadConstant(maskBytes);
        code.invokestatic(COMPONENTS, "putMask", MethodTypeDesc.of(CD_void, CD_long, WRITER, CD_int, CD_int));
        code.return_();
    }

    /** The local variables are the reader (1) and the mask (2). */
    private void emitRead(CodeBuilder code) {
        code.aload(1).loadConstant(declaredMask);
        code.invokestatic(COMPONENTS, "readMask", MethodTypeDesc.of(CD_long, READER, CD_long))
                .lstore(2);
        code.new_(recordType).dup();
        ClassDesc[] valueTypes = new ClassDesc[components.length];
        for (int index = 0; index < components.length; index++) {
            Class<?> type = components[index].getType();
            valueTypes[index] = describeClass(type);
            code.aload(1).lload(2).loadConstant(bits[index]).land();
            String reader = UNBOXED_READERS.get(type);
            if (reader != null) {
                code.invokestatic(COMPONENTS, reader, MethodTypeDesc.of(valueTypes[index], READER, CD_long));
                continue;
            }
            emitCodec(code, index);
            code.invokestatic(COMPONENTS, "readObject", MethodTypeDesc.of(CD_Object, READER, CD_long, CODEC));
            if (type == double.class) {
                code.checkcast(DOUBLE).invokevirtual(DOUBLE, "doubleValue", MethodTypeDesc.of(valueTypes[index]));
            } else {
                code.checkcast(valueTypes[index]);
            }
        }
        code.invokespecial(recordType, INIT_NAME, MethodTypeDesc.of(CD_void, valueTypes))
                .areturn();
    }

    private void emitCodec(CodeBuilder code, int index) {
        code.getstatic(codecType, components[index].getName(), CODEC);
    }

    private static ClassDesc describeClass(Class<?> type) {
        return type.describeConstable().orElseThrow();
    }
}
