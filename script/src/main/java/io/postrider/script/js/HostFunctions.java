package io.postrider.script.js;

import com.oracle.truffle.api.CompilerDirectives.TruffleBoundary;
import com.oracle.truffle.api.frame.VirtualFrame;
import com.oracle.truffle.api.object.HiddenKey;
import com.oracle.truffle.js.runtime.Errors;
import com.oracle.truffle.js.runtime.JSArguments;
import com.oracle.truffle.js.runtime.JSContext;
import com.oracle.truffle.js.runtime.JSRealm;
import com.oracle.truffle.js.runtime.JavaScriptRootNode;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.builtins.JSFunction;
import com.oracle.truffle.js.runtime.builtins.JSFunctionData;
import com.oracle.truffle.js.runtime.builtins.JSFunctionObject;
import com.oracle.truffle.js.runtime.objects.JSAttributes;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.JSObjectUtil;
import com.oracle.truffle.js.runtime.objects.Undefined;
import io.postrider.script.worker.LimitExceededException;

/** Creates JavaScript functions that call Java code. */
final class HostFunctions {
    private static final HiddenKey BODY_KEY = new HiddenKey("body");

    /** One call target serves all functions and contexts, so call sites stay monomorphic. */
    private final JSFunctionData functionData;

    /** An {@link IllegalArgumentException} reaches the script as a TypeError, or for a limit as a RangeError. */
    interface Body {
        Object call(Arguments arguments);
    }

    /** The arguments of a call in GraalJS's calling convention. */
    record Arguments(Object[] frameArguments) {
        int getCount() {
            return JSArguments.getUserArgumentCount(frameArguments);
        }

        Object get(int index) {
            return index < getCount() ? JSArguments.getUserArgument(frameArguments, index) : Undefined.instance;
        }
    }

    HostFunctions(JSContext context) {
        JavaScriptRootNode root = new JavaScriptRootNode(context.getLanguage()) {
            @Override
            public Object execute(VirtualFrame frame) {
                return callBody(frame.getArguments());
            }
        };
        functionData = JSFunctionData.createCallOnly(context, root.getCallTarget(), 0, Strings.EMPTY_STRING);
    }

    void defineMethod(JSRealm realm, JSObject object, String name, Body body) {
        JSFunctionObject function = JSFunction.create(realm, functionData);
        JSObjectUtil.putHiddenProperty(function, BODY_KEY, body);
        function.setIntegrityLevel(true, true);
        JSObjectUtil.putDataProperty(
                object, Strings.fromJavaString(name), function, JSAttributes.notConfigurableNotEnumerableNotWritable());
    }

    @TruffleBoundary
    private static Object callBody(Object[] frameArguments) {
        Body body = (Body)
                JSObjectUtil.getHiddenProperty((JSObject) JSArguments.getFunctionObject(frameArguments), BODY_KEY);
        try {
            return body.call(new Arguments(frameArguments));
        } catch (LimitExceededException exception) {
            throw Errors.createRangeError(exception.getMessage());
        } catch (IllegalArgumentException exception) {
            throw Errors.createTypeError(exception.getMessage());
        }
    }
}
