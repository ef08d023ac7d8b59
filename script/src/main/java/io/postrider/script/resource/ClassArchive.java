package io.postrider.script.resource;

import java.util.List;
import java.util.Locale;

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
}
