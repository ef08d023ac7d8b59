package io.postrider.script.resource;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.net.URISyntaxException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClassArchiveTest {
    @Test
    void locatesArchivedClassAfterItsInstallationHasMoved(@TempDir Path directory) throws Exception {
        Path original = Files.createDirectory(directory.resolve("original"));
        List<String> classNames = Stream.of(LocationPrinter.class, ClassArchive.class)
                .map(type -> type.getName().replace('.', '/'))
                .toList();
        try (JarOutputStream jar = new JarOutputStream(Files.newOutputStream(original.resolve("test.jar")))) {
            for (String name : classNames) {
                jar.putNextEntry(new JarEntry(name + ".class"));
                try (InputStream input = getClass().getResourceAsStream("/" + name + ".class")) {
                    input.transferTo(jar);
                }
            }
        }
        Files.write(original.resolve("classes.txt"), classNames);
        runJava(original, "-Xshare:dump", "-XX:SharedClassListFile=classes.txt");
        Path moved = Files.move(original, directory.resolve("new location")).toRealPath();

        assertThat(runJava(moved, "-Xshare:on", LocationPrinter.class.getName()))
                .endsWith(moved.resolve("test.jar").toString());
    }

    private static String runJava(Path directory, String... arguments) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:SharedArchiveFile=test.jsa",
                "-cp",
                directory.resolve("test.jar").toString()));
        command.addAll(List.of(arguments));
        Process process = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return output;
    }

    public static final class LocationPrinter {
        private LocationPrinter() {}

        public static void main(String[] arguments) throws URISyntaxException {
            System.out.print(ClassArchive.locateClasses(LocationPrinter.class));
        }
    }
}
