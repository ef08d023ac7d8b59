package io.postrider.simulator.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaField;
import io.postrider.protocol.codec.Codec;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.codec.Tag;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.replication.store.RecordType;
import java.io.IOException;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.ParameterizedType;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Codecs are derived from type declarations, so reordering can change a disk or wire format. This test pins
 * every declaration that a codec uses. After a deliberate change, run it with {@code -DupdateFixtures}.
 */
class FormatSchemaTest {
    private static final Path SCHEMA_FILE = Path.of("src/test/resources/format-3.schema");
    private static final Path FORMAT_2_FILE = Path.of("src/test/resources/format-2.schema");

    private static final Path FORMAT_1_FILE =
            Path.of("../protocol/src/main/resources/io/postrider/protocol/codec/format-1.schema");

    private final Set<Class<?>> visitedTypes = new HashSet<>();
    private final List<String> declarations = new ArrayList<>();

    @BeforeEach
    void declareTypes() {
        ArchitectureTest.CLASSES.stream()
                .flatMap(type -> type.getFields().stream())
                .filter(field -> field.getRawType().isEquivalentTo(Codec.class))
                .map(JavaField::reflect)
                .forEach(field -> {
                    if (field.getGenericType() instanceof ParameterizedType codec
                            && codec.getActualTypeArguments()[0] instanceof Class<?> type) {
                        declareType(type);
                    }
                });
        // Their ordinals are written without a codec.
        List.of(RecordType.class, FrameType.class).forEach(this::declareType);
        Collections.sort(declarations);
    }

    @Test
    void declarationsExtendFormatVersion1() throws IOException {
        List<String> signatures = declarations.stream()
                .map(FormatSchemaTest::removeComponentNames)
                .toList();
        for (String declaration : Files.readAllLines(FORMAT_1_FILE)) {
            if (declaration.contains(" union(")) {
                continue;
            }
            String signature = removeComponentNames(declaration);
            String prefix = signature.endsWith("()") ? signature.replace(")", "") : signature.replace(")", ",");
            assertThat(signatures.stream().anyMatch(current -> current.equals(signature) || current.startsWith(prefix)))
                    .as(declaration)
                    .isTrue();
            String simpleName = declaration.replaceAll("^(\\w+\\.)*| .*", "");
            assertThat(simpleName.hashCode() & 0xffff)
                    .as("the prefix of format 2")
                    .isNotEqualTo(0x80);
        }
    }

    private static String removeComponentNames(String declaration) {
        return declaration.contains(" enum(") ? declaration : declaration.replaceAll(" \\w+(?=[,)])| tag \\d+", "");
    }

    @Test
    void declarationsExtendFormatVersion2() throws IOException {
        for (String released : Files.readAllLines(FORMAT_2_FILE)) {
            String heading = released.substring(0, released.indexOf('(') + 1);
            List<String> expected = listMembers(released);
            assertThat(declarations)
                    .filteredOn(current -> current.startsWith(heading))
                    .map(FormatSchemaTest::listMembers)
                    .as(released)
                    .anyMatch(members -> heading.endsWith(" union(")
                            ? members.containsAll(expected)
                            : Collections.indexOfSubList(members, expected) == 0);
        }
    }

    private static List<String> listMembers(String declaration) {
        String members = declaration.substring(declaration.indexOf('(') + 1, declaration.length() - 1);
        return members.isEmpty() ? List.of() : List.of(members.split(", "));
    }

    @Test
    void declarationsMatchFormatVersion3() throws IOException {
        if (Boolean.getBoolean("updateFixtures")) {
            Files.write(SCHEMA_FILE, declarations);
        }
        assertThat(SCHEMA_FILE).hasContent(String.join("\n", declarations));
    }

    /** Returns the name of {@code type} without its package, which is no part of the format. */
    private String declareType(Class<?> type) {
        String name = type.getCanonicalName().replace(type.getPackageName() + ".", "");
        if (!visitedTypes.add(type)) {
            return name;
        }
        if (type.isEnum()) {
            addDeclaration(
                    name + " enum",
                    Arrays.stream(type.getEnumConstants()).map(constant -> ((Enum<?>) constant).name()));
        } else if (type.isSealed()) {
            addDeclaration(
                    name + " union",
                    Arrays.stream(type.getPermittedSubclasses())
                            .map(this::declareType)
                            .sorted());
        } else if (type.isRecord() && type != Slice.class) {
            addDeclaration(
                    name
                            + (type.isAnnotationPresent(Tag.class)
                                    ? " tag " + type.getAnnotation(Tag.class).value()
                                    : "")
                            + " record",
                    Arrays.stream(type.getRecordComponents())
                            .map(component -> formatType(component.getAnnotatedType()) + " " + component.getName()));
        }
        return name;
    }

    private void addDeclaration(String heading, Stream<String> members) {
        declarations.add(members.collect(Collectors.joining(", ", heading + "(", ")")));
    }

    private String formatType(AnnotatedType type) {
        String name = type instanceof AnnotatedParameterizedType list
                ? "List<" + formatType(list.getAnnotatedActualTypeArguments()[0]) + ">"
                : declareType((Class<?>) type.getType());
        return type.isAnnotationPresent(Nullable.class) ? name + "?" : name;
    }
}
