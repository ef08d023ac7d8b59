package io.postrider.script.jvm;

import io.postrider.script.worker.LimitExceededException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.FieldModel;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLStreamHandler;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.jspecify.annotations.Nullable;

/** The files of one Java group, which all of its class loaders in a process share. */
final class HandlerJar {
    private static final int MAX_EXPANDED_BYTES = 64 << 20;

    final Map<String, byte[]> instrumentedClassesByName = new ConcurrentHashMap<>();
    /** The fields that are known to be the index of a ring. The search is slow, and may cost a thread its classes. */
    final Set<String> indexFieldNames = ConcurrentHashMap.newKeySet();

    private final Map<String, byte[]> filesByPath = new HashMap<>();

    private @Nullable Map<String, String> stringConstants;

    /** Throws {@link IllegalArgumentException} if the jar cannot be read. */
    HandlerJar(byte[] jar) {
        int remainingBytes = MAX_EXPANDED_BYTES;
        try (ZipInputStream stream = new ZipInputStream(new ByteArrayInputStream(jar))) {
            for (ZipEntry entry = stream.getNextEntry(); entry != null; entry = stream.getNextEntry()) {
                byte[] content = stream.readNBytes(remainingBytes + 1);
                remainingBytes -= content.length;
                if (remainingBytes < 0) {
                    throw new LimitExceededException("jar expands to more than " + MAX_EXPANDED_BYTES + " bytes");
                }
                filesByPath.put(entry.getName(), content);
            }
        } catch (IOException exception) {
            throw new IllegalArgumentException("cannot read the jar: " + exception.getMessage(), exception);
        }
    }

    byte @Nullable [] findFile(String path) {
        return filesByPath.get(path);
    }

    @Nullable
    URL findUrl(String path) {
        byte[] content = findFile(path);
        if (content == null) {
            return null;
        }
        URLStreamHandler handler = new URLStreamHandler() {
            @Override
            protected URLConnection openConnection(URL url) {
                return new URLConnection(url) {
                    @Override
                    public void connect() {}

                    @Override
                    public InputStream getInputStream() {
                        return new ByteArrayInputStream(content);
                    }
                };
            }
        };
        try {
            return URL.of(new URI(HandlerClassLoader.NAME, null, "/" + path, null), handler);
        } catch (URISyntaxException | MalformedURLException exception) {
            throw new IllegalArgumentException("the jar's file '" + path + "' has no valid URL", exception);
        }
    }

    byte @Nullable [] findClassFile(String className) {
        return findFile(HandlerClassLoader.getClassPath(className));
    }

    /** Maps the text of each constant field of a library to its interned string. {@code isLibrary} must be the same in each call. */
    synchronized Map<String, String> getStringConstants(Predicate<String> isLibrary) {
        if (stringConstants == null) {
            Map<String, String> strings = new HashMap<>();
            filesByPath.forEach((path, content) -> {
                if (path.endsWith(".class")
                        && isLibrary.test(path.replaceFirst("\\.class$", "").replace('/', '.'))) {
                    addStringConstants(content, strings);
                }
            });
            stringConstants = strings;
        }
        return stringConstants;
    }

    private static void addStringConstants(byte[] classFile, Map<String, String> strings) {
        try {
            for (FieldModel field : ClassFile.of().parse(classFile).fields()) {
                field.findAttribute(Attributes.constantValue()).ifPresent(attribute -> {
                    if (attribute.constant().constantValue() instanceof String text) {
                        strings.computeIfAbsent(text, String::intern);
                    }
                });
            }
        } catch (IllegalArgumentException _) {
            // The group cannot load such a class either, and may not need it.
        }
    }

    /** Returns whether the class has a static initializer, or a static field that is no compile-time constant. */
    static boolean hasStaticState(byte[] classFile) {
        ClassModel model = ClassFile.of().parse(classFile);
        return model.methods().stream()
                        .anyMatch(method -> method.methodName().equalsString(ConstantDescs.CLASS_INIT_NAME))
                || model.fields().stream()
                        .anyMatch(field -> field.flags().has(AccessFlag.STATIC)
                                && field.findAttribute(Attributes.constantValue())
                                        .isEmpty());
    }
}
