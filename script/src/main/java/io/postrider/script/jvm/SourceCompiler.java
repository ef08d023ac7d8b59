package io.postrider.script.jvm;

import io.postrider.protocol.handler.HandlerGroup;
import io.postrider.script.resource.ClassArchive;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import javax.lang.model.SourceVersion;
import javax.tools.Diagnostic;
import javax.tools.DiagnosticCollector;
import javax.tools.FileObject;
import javax.tools.ForwardingJavaFileManager;
import javax.tools.JavaCompiler;
import javax.tools.JavaFileManager;
import javax.tools.JavaFileObject;
import javax.tools.SimpleJavaFileObject;
import javax.tools.ToolProvider;

/** Compiles one Java source file in memory, against the JDK and the protocol module. */
final class SourceCompiler {
    private SourceCompiler() {}

    /** Returns a jar of the class files. Throws {@link IllegalArgumentException} with the compiler's errors. */
    static byte[] compileSource(String className, String text) {
        JavaCompiler compiler = ToolProvider.getSystemJavaCompiler();
        if (compiler == null) {
            throw new IllegalArgumentException("this node's Java runtime has no compiler; attach a jar instead");
        }
        if (!SourceVersion.isName(className)) {
            throw new IllegalArgumentException("className '" + className + "' is not a Java class name");
        }
        String fileName = className.substring(className.lastIndexOf('.') + 1) + ".java";
        JavaFileObject source =
                SimpleJavaFileObject.forSource(URI.create("memory:///" + fileName), text.replaceFirst("^\uFEFF", ""));
        DiagnosticCollector<JavaFileObject> diagnostics = new DiagnosticCollector<>();
        List<String> options = List.of("-proc:none", "-g", "-classpath", findProtocolPath());
        try (MemoryFileManager files = new MemoryFileManager(
                compiler.getStandardFileManager(diagnostics, Locale.ROOT, StandardCharsets.UTF_8))) {
            if (compiler.getTask(Writer.nullWriter(), files, diagnostics, options, null, List.of(source))
                    .call()) {
                return createJar(files.classFiles);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        throw new IllegalArgumentException(diagnostics.getDiagnostics().stream()
                .filter(diagnostic -> diagnostic.getKind() == Diagnostic.Kind.ERROR)
                .map(diagnostic ->
                        fileName + ":" + diagnostic.getLineNumber() + ": " + diagnostic.getMessage(Locale.ROOT))
                .collect(Collectors.joining("\n")));
    }

    private static byte[] createJar(Map<String, byte[]> classFiles) throws IOException {
        ByteArrayOutputStream jar = new ByteArrayOutputStream();
        try (ZipOutputStream stream = new ZipOutputStream(jar)) {
            for (Map.Entry<String, byte[]> file : classFiles.entrySet()) {
                stream.putNextEntry(new ZipEntry(HandlerClassLoader.getClassPath(file.getKey())));
                stream.write(file.getValue());
            }
        }
        return jar.toByteArray();
    }

    private static String findProtocolPath() {
        try {
            return ClassArchive.locateClasses(HandlerGroup.class).toString();
        } catch (URISyntaxException exception) {
            throw new IllegalStateException("cannot locate the protocol module", exception);
        }
    }

    private static final class MemoryFileManager extends ForwardingJavaFileManager<JavaFileManager> {
        final Map<String, byte[]> classFiles = new HashMap<>();

        MemoryFileManager(JavaFileManager delegate) {
            super(delegate);
        }

        @Override
        public JavaFileObject getJavaFileForOutput(
                JavaFileManager.Location location, String className, JavaFileObject.Kind kind, FileObject sibling) {
            return new SimpleJavaFileObject(URI.create("memory:///" + className + kind.extension), kind) {
                @Override
                public OutputStream openOutputStream() {
                    return new ByteArrayOutputStream() {
                        @Override
                        public void close() {
                            classFiles.put(className, toByteArray());
                        }
                    };
                }
            };
        }
    }
}
