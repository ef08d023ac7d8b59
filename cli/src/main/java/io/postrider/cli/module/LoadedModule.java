package io.postrider.cli.module;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.graalvm.polyglot.PolyglotException;
import org.graalvm.polyglot.Value;
import org.jspecify.annotations.Nullable;

/** A module that the console has evaluated, with access to its live values. */
public final class LoadedModule {
    final ModuleFile file;

    private final Value namespace;
    private final Value getters;

    /** An export or a top-level variable of a module, with its current value. */
    public record Root(LoadedModule module, String name, boolean isExport, Value value) {}

    LoadedModule(ModuleFile file, Value namespace, Value getters) {
        this.file = file;
        this.namespace = namespace;
        this.getters = getters;
    }

    public String getDisplayName() {
        return file.getDisplayName();
    }

    /** Returns null if the module has no such variable, or has not initialized it yet. */
    public @Nullable Value findVariable(String name) {
        return getters.hasMember(name) ? readInitialized(() -> getters.invokeMember(name)) : null;
    }

    public List<Root> listRoots() {
        List<Root> roots = new ArrayList<>();
        addRoot(roots, EsModule.NAMESPACE, true, namespace);
        // A module that threw while it loaded may have an uninitialized export, and then cannot list any.
        Set<String> exportNames = readInitialized(() -> new LinkedHashSet<>(namespace.getMemberKeys()));
        for (String name : exportNames == null ? Set.<String>of() : exportNames) {
            addRoot(roots, name, true, readInitialized(() -> namespace.getMember(name)));
        }
        getters.getMemberKeys().forEach(name -> addRoot(roots, name, false, findVariable(name)));
        return roots;
    }

    private void addRoot(List<Root> roots, String name, boolean isExport, @Nullable Value value) {
        if (value != null) {
            roots.add(new Root(this, name, isExport, value));
        }
    }

    private static <T> @Nullable T readInitialized(Supplier<T> read) {
        try {
            return read.get();
        } catch (PolyglotException exception) {
            if (exception.isInterrupted()) {
                throw exception;
            }
            return null;
        }
    }
}
