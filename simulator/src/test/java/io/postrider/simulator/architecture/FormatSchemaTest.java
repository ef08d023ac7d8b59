package io.postrider.simulator.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.simulator.architecture.StoredSchema.Declaration;
import io.postrider.simulator.architecture.StoredSchema.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Codecs are derived from type declarations, so an edit can change the disk format. This test pins every stored
 * declaration. After a deliberate change, run it with {@code -DupdateFixtures}.
 */
class FormatSchemaTest {
    private static final int LATEST_RELEASED_FORMAT = 4;
    private static final Path RESOURCES = Path.of("src/test/resources");
    private static final Path SCHEMA_DIRECTORY = RESOURCES.resolve("format-5");
    private static final Path FORMAT_1_FILE =
            Path.of("../protocol/src/main/resources/io/postrider/protocol/codec/format-1.schema");

    private static final List<Declaration> DECLARATIONS = StoredSchema.listDeclarations();

    /** A line of a released schema, in which a member's number is its index. A skipped number is "unused". */
    private record Released(String name, String kind, List<String> members) {
        static Released parseLine(String line) {
            String members = line.substring(line.indexOf('(') + 1, line.length() - 1);
            return new Released(
                    line.substring(0, line.indexOf(' ')),
                    line.substring(line.indexOf(' ') + 1, line.indexOf('(')),
                    members.isEmpty() ? List.of() : List.of(members.split(", ")));
        }

        boolean isExtendedBy(Declaration current, UnaryOperator<String> normalize) {
            if (kind.equals("union")) {
                return current.members().stream().map(Member::text).toList().containsAll(members);
            }
            Map<Integer, String> texts =
                    current.members().stream().collect(Collectors.toMap(Member::number, Member::text));
            return IntStream.range(0, members.size())
                    .allMatch(index -> normalize
                            .apply(texts.getOrDefault(index, "unused"))
                            .equals(normalize.apply(members.get(index))));
        }
    }

    @Test
    void declarationsExtendFormatVersion1() throws IOException {
        for (Released released : readDeclarations(FORMAT_1_FILE)) {
            if (!released.kind().equals("union")) {
                assertThat(findDeclarations(released.name()))
                        .as(released.toString())
                        .anyMatch(current -> released.isExtendedBy(current, text -> text.replaceAll(" \\w+$", "")));
                assertThat(released.name().replaceAll(".*\\.", "").hashCode() & 0xffff)
                        .as("the prefix of format 2")
                        .isNotEqualTo(0x80);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, LATEST_RELEASED_FORMAT})
    void declarationsExtendReleasedFormat(int version) throws IOException {
        for (Released released : readDeclarations(getReleasedFile(version))) {
            assertThat(findDeclarations(released.name()))
                    .as(released.toString())
                    .anyMatch(current -> current.kind().equals(released.kind())
                            && released.isExtendedBy(current, UnaryOperator.identity()));
        }
    }

    @Test
    void componentsAddedToReleasedRecordsHaveExplicitNumbers() throws IOException {
        for (Released released : readDeclarations(getReleasedFile(LATEST_RELEASED_FORMAT))) {
            for (Declaration current : findDeclarations(released.name())) {
                if (current.kind().endsWith("record") && released.isExtendedBy(current, UnaryOperator.identity())) {
                    assertThat(current.members().stream()
                                    .filter(member -> member.number()
                                            >= released.members().size()))
                            .as("the @Field annotations of " + current.name())
                            .allMatch(Member::hasExplicitNumber);
                }
            }
        }
    }

    @Test
    void declarationsMatchFormatVersion5() throws IOException {
        Map<Path, String> expected = DECLARATIONS.stream()
                .collect(Collectors.groupingBy(
                        declaration -> SCHEMA_DIRECTORY.resolve(
                                declaration.packageName().replace("io.postrider.", "") + ".schema"),
                        TreeMap::new,
                        Collectors.mapping(FormatSchemaTest::formatDeclaration, Collectors.joining("\n"))));
        if (Boolean.getBoolean("updateFixtures")) {
            Files.createDirectories(SCHEMA_DIRECTORY);
            for (Path file : listSchemaFiles()) {
                Files.delete(file);
            }
            for (Map.Entry<Path, String> entry : expected.entrySet()) {
                Files.writeString(entry.getKey(), entry.getValue());
            }
        }
        assertThat(listSchemaFiles()).containsExactlyInAnyOrderElementsOf(expected.keySet());
        expected.forEach((file, content) -> assertThat(file).hasContent(content));
    }

    private static Path getReleasedFile(int version) {
        return RESOURCES.resolve("format-" + version + ".schema");
    }

    private static List<Released> readDeclarations(Path file) throws IOException {
        return Files.readAllLines(file).stream().map(Released::parseLine).toList();
    }

    private static List<Declaration> findDeclarations(String name) {
        return DECLARATIONS.stream()
                .filter(declaration -> declaration.name().equals(name))
                .toList();
    }

    private static List<Path> listSchemaFiles() throws IOException {
        try (Stream<Path> files = Files.list(SCHEMA_DIRECTORY)) {
            return files.toList();
        }
    }

    private static String formatDeclaration(Declaration declaration) {
        return declaration.members().stream()
                .map(member -> "  " + (member.number() < 0 ? "" : member.number() + ": ") + member.text() + "\n")
                .collect(Collectors.joining("", declaration.name() + " " + declaration.kind() + "\n", ""));
    }
}
