package io.postrider.script.js;

import com.oracle.truffle.api.nodes.Node;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.builtins.JSFunction;
import com.oracle.truffle.js.runtime.builtins.JSFunctionObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.Undefined;
import io.postrider.protocol.model.Handler;
import org.jspecify.annotations.Nullable;

/** The handler functions of an evaluated group definition. */
final class HandlerTable {
    private final JSObject definition;
    private final @Nullable JSFunctionObject[] functions = new JSFunctionObject[Handler.values().length];
    private final @Nullable JSFunctionObject createBriefcase;

    HandlerTable(JSObject definition) {
        this.definition = definition;
        createBriefcase = findFunction("createBriefcase");
        for (Handler handler : Handler.values()) {
            functions[handler.ordinal()] = findFunction(handler.getFunctionName());
        }
    }

    int computeMask() {
        int mask = createBriefcase == null ? 0 : Handler.ATTACH.getMask();
        for (Handler handler : Handler.values()) {
            mask |= hasHandler(handler) ? handler.getMask() : 0;
        }
        return mask;
    }

    JSObject getDefinition() {
        return definition;
    }

    @Nullable
    JSFunctionObject findHandler(Handler handler) {
        return functions[handler.ordinal()];
    }

    /** Like {@link #findHandler}, but {@code createBriefcase} stands in for a missing {@code onAttach}. */
    @Nullable
    JSFunctionObject findEntryPoint(Handler handler) {
        return (handler == Handler.ATTACH && !hasHandler(handler)) ? createBriefcase : findHandler(handler);
    }

    boolean hasHandler(Handler handler) {
        return functions[handler.ordinal()] != null;
    }

    /** Returns the result of {@code createBriefcase}, or null if it is not defined. */
    @Nullable
    Object createBriefcase(Object params) {
        return createBriefcase == null ? null : JSFunction.call(createBriefcase, definition, new Object[] {params});
    }

    /** Returns the result of {@code handler}, or undefined if it is not defined. */
    Object callHandler(Handler handler, Object firstArgument, Object secondArgument) {
        JSFunctionObject function = functions[handler.ordinal()];
        return function == null
                ? Undefined.instance
                : JSFunction.getCallTarget(function)
                        .call((Node) null, new Object[] {definition, function, firstArgument, secondArgument});
    }

    private @Nullable JSFunctionObject findFunction(String name) {
        return JSObject.get(definition, Strings.fromJavaString(name)) instanceof JSFunctionObject function
                ? function
                : null;
    }
}
