package io.postrider.script.resource;

import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/** The class data archives that {@code bin/postrider} provides for child JVMs. */
public enum ClassArchive {
    NODE,
    WORKER;

    /** Returns the options that use the archive, or record classes for it. A JVM ignores an archive that does not match. */
    public List<String> listJvmOptions() {
        String option = System.getenv("POSTRIDER_CLASS_ARCHIVE_OPTION");
        return option == null
                ? List.of()
                : List.of(
                        "-XX:+UseCompactObjectHeaders",
                        "-Xlog:cds*=off,aot*=off",
                        option.replace("{role}", name().toLowerCase(Locale.ROOT)));
    }

    /**
     * Returns the jar or directory that contains {@code type}. The code source of an archived class names the jar from which
     * the archive was created, and has no location if the installation has moved since.
     */
    public static Path locateClasses(Class<?> type) throws URISyntaxException {
        String resourceName = "/" + type.getName().replace('.', '/') + ".class";
        String url = Objects.requireNonNull(type.getResource(resourceName)).toString();
        String rootUrl = url.substring(0, url.length() - resourceName.length());
        return Path.of(new URI(rootUrl.replaceFirst("^jar:(.*)!$", "$1")));
    }
}
