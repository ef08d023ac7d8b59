package io.postrider.script.resource;

import java.util.List;

/** The class data archive that {@code bin/postrider} provides for the JVMs of nodes and workers. */
public final class ClassArchive {
    private ClassArchive() {}

    /** Returns the options that use the archive, or record classes for it. A JVM ignores an archive that does not match. */
    public static List<String> listJvmOptions() {
        String option = System.getenv("POSTRIDER_CLASS_ARCHIVE_OPTION");
        return option == null ? List.of() : List.of("-XX:+UseCompactObjectHeaders", "-Xlog:cds*=off,aot*=off", option);
    }
}
