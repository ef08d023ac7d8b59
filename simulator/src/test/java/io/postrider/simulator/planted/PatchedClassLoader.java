package io.postrider.simulator.planted;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import javax.tools.ToolProvider;

/** Loads its own copy of every project class, after compiling edited sources of some of them. */
final class PatchedClassLoader extends ClassLoader {
    private static final String PROJECT_PREFIX = "io.postrider.";

    private final Path directory;

    /** Replaces the only occurrence of {@code original}. {@code className} starts with the module's name. */
    record Patch(String className, String original, String replacement) {}

    PatchedClassLoader(Path directory, List<Patch> patches) throws IOException {
        super(PatchedClassLoader.class.getClassLoader());
        this.directory = directory;
        Set<String> arguments = new LinkedHashSet<>(
                List.of("-proc:none", "-cp", System.getProperty("java.class.path"), "-d", directory.toString()));
        for (Patch patch : patches) {
            arguments.add(applyPatch(patch).toString());
        }
        ByteArrayOutputStream errors = new ByteArrayOutputStream();
        int exitCode = ToolProvider.getSystemJavaCompiler().run(null, errors, errors, arguments.toArray(String[]::new));
        assertThat(exitCode).as(errors.toString(StandardCharsets.UTF_8)).isZero();
    }

    private Path applyPatch(Patch patch) throws IOException {
        String module = patch.className().substring(0, patch.className().indexOf('.'));
        Path original = Path.of(
                "..", module, "src/main/java", (PROJECT_PREFIX + patch.className()).replace('.', '/') + ".java");
        Path copy = directory.resolve(original.getFileName());
        String source = Files.readString(Files.exists(copy) ? copy : original);
        assertThat(source).as("the text to patch in %s", original).containsOnlyOnce(patch.original());
        return Files.writeString(copy, source.replace(patch.original(), patch.replacement()));
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {

        if (!name.startsWith(PROJECT_PREFIX)) {
            return super.loadClass(name, resolve);
        }
        Class<?> loaded = findLoadedClass(name);
        if (loaded != null) {
            return loaded;
        }
        String resource = name.replace('.', '/') + ".class";
        Path patched = directory.resolve(resource);
        try (InputStream input =
                Files.exists(patched) ? Files.newInputStream(patched) : getResourceAsStream(resource)) {
            byte[] bytes = input.readAllBytes();
            return defineClass(name, bytes, 0, bytes.length);
        } catch (IOException exception) {
            throw new ClassNotFoundException(name, exception);
        }
    }
}
