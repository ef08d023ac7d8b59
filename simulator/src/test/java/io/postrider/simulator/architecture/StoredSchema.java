package io.postrider.simulator.architecture;

import com.tngtech.archunit.core.domain.JavaField;
import io.postrider.protocol.codec.Codec;
import io.postrider.protocol.codec.Field;
import io.postrider.protocol.codec.FieldNumbers;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.codec.Tag;
import io.postrider.protocol.runtime.DeviceToken;
import io.postrider.protocol.runtime.Role;
import io.postrider.replication.store.RecordType;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The declarations of all types that outlive a process. */
final class StoredSchema {
    /** @param number the field number or ordinal, or -1 in a union */
    record Member(int number, String text, boolean hasExplicitNumber) {}

    /** @param name the name without the package, which is no part of the format */
    record Declaration(String packageName, String name, String kind, List<Member> members) {}

    private final Set<Class<?>> visitedTypes = new HashSet<>();
    private final List<Declaration> declarations = new ArrayList<>();

    private StoredSchema() {}

    static List<Declaration> listDeclarations() {
        StoredSchema schema = new StoredSchema();
        ArchitectureTest.CLASSES.stream()
                .flatMap(type -> type.getFields().stream())
                .filter(field -> field.getRawType().isEquivalentTo(Codec.class))
                .map(JavaField::reflect)
                .forEach(schema::declareStoredType);
        // Cluster files have tokens and roles, and the ordinals of record types are written without a codec.
        List.of(DeviceToken.class, Role.class, RecordType.class).forEach(schema::declareType);
        schema.declarations.sort(Comparator.comparing(Declaration::name).thenComparing(Declaration::packageName));
        return schema.declarations;
    }

    private void declareStoredType(java.lang.reflect.Field field) {
        if (field.getGenericType() instanceof ParameterizedType codec
                && codec.getActualTypeArguments()[0] instanceof Class<?> type
                && type != Object.class) {
            field.setAccessible(true);
            try {
                if (((Codec<?>) field.get(null)).isStored()) {
                    declareType(type);
                }
            } catch (IllegalAccessException exception) {
                throw new LinkageError("cannot read " + field, exception);
            }
        }
    }

    private String declareType(Class<?> type) {
        String name = type.getCanonicalName().replace(type.getPackageName() + ".", "");
        if (!visitedTypes.add(type)) {
            return name;
        }
        if (type.isEnum()) {
            declarations.add(new Declaration(type.getPackageName(), name, "enum", listConstants(type)));
        } else if (type.isSealed()) {
            declarations.add(new Declaration(type.getPackageName(), name, "union", listSubtypes(type)));
        } else if (type.isRecord() && type != Slice.class) {
            Tag tag = type.getAnnotation(Tag.class);
            String kind = tag == null ? "record" : "tag " + tag.value() + " record";
            declarations.add(new Declaration(type.getPackageName(), name, kind, listComponents(type)));
        }
        return name;
    }

    private static List<Member> listConstants(Class<?> type) {
        return Arrays.stream(type.getEnumConstants())
                .map(constant -> (Enum<?>) constant)
                .map(constant -> new Member(constant.ordinal(), constant.name(), false))
                .toList();
    }

    private List<Member> listSubtypes(Class<?> type) {
        return Arrays.stream(type.getPermittedSubclasses())
                .map(this::declareType)
                .sorted()
                .map(name -> new Member(-1, name, false))
                .toList();
    }

    private List<Member> listComponents(Class<?> type) {
        RecordComponent[] components = type.getRecordComponents();
        int[] numbers = FieldNumbers.listNumbers(type);
        return IntStream.range(0, components.length)
                .mapToObj(index -> new Member(
                        numbers[index],
                        formatType(components[index].getAnnotatedType()) + " " + components[index].getName(),
                        components[index].isAnnotationPresent(Field.class)))
                .toList();
    }

    private String formatType(AnnotatedType type) {
        String name = type instanceof AnnotatedParameterizedType list
                ? "List<" + formatType(list.getAnnotatedActualTypeArguments()[0]) + ">"
                : declareType((Class<?>) type.getType());
        return type.isAnnotationPresent(Nullable.class) ? name + "?" : name;
    }
}
