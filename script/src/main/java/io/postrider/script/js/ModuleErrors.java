package io.postrider.script.js;

import com.oracle.js.parser.ir.Module.ModuleRequest;
import com.oracle.truffle.api.exception.AbstractTruffleException;
import com.oracle.truffle.api.source.SourceSection;
import com.oracle.truffle.js.lang.JavaScriptLanguage;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.objects.CyclicModuleRecord;
import java.nio.file.Path;
import org.graalvm.polyglot.Context;
import org.jspecify.annotations.Nullable;

/** GraalJS passes a module's thrown value through a promise, after which only an Error object still has a location. */
public final class ModuleErrors {
    private ModuleErrors() {}

    /** Returns the {@code file:line} at which the loaded module {@code file} threw, or null if that is not recorded. */
    public static @Nullable String findThrowLocation(Context context, Path file) {
        context.enter();
        try {
            Object module = JavaScriptLanguage.getCurrentJSRealm()
                    .getModuleLoader()
                    .resolveImportedModule(
                            null,
                            ModuleRequest.create(
                                    Strings.fromJavaString(file.toUri().toString())));
            SourceSection section = module instanceof CyclicModuleRecord evaluated
                            && evaluated.getEvaluationError() instanceof AbstractTruffleException error
                    ? error.getEncapsulatingSourceSection()
                    : null;
            return section == null ? null : section.getSource().getName() + ":" + section.getStartLine();
        } catch (AbstractTruffleException _) {
            // The file was a pipe or has been deleted.
            return null;
        } finally {
            context.leave();
        }
    }
}
