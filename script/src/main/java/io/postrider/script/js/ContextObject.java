package io.postrider.script.js;

import com.oracle.truffle.api.CompilerDirectives.TruffleBoundary;
import com.oracle.truffle.api.object.Shape;
import com.oracle.truffle.js.runtime.JSRealm;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.objects.JSAttributes;
import com.oracle.truffle.js.runtime.objects.JSDynamicObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.JSObjectUtil;
import com.oracle.truffle.js.runtime.objects.JSOrdinaryObject;
import com.oracle.truffle.js.runtime.objects.PropertyProxy;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.value.ObjectShape;
import io.postrider.script.worker.RunContext;
import org.jspecify.annotations.Nullable;

/**
 * The {@code ctx} argument. One object serves all runs of a thread: a handler has nowhere to retain it, because
 * globals and definitions are frozen and the encoder refuses it.
 */
final class ContextObject extends JSOrdinaryObject {
    private static final ObjectShape LOCATION_SHAPE = ObjectShape.of("node", "machine", "site");

    // Unlike accessor functions, these cost no call in the interpreter, and compile to field accesses.
    private static final PropertyProxy BRIEFCASE = new PropertyProxy() {
        @Override
        public Object get(JSDynamicObject store) {
            return ((ContextObject) store).getGroup().getBriefcase();
        }

        @Override
        public boolean set(JSDynamicObject store, Object value) {
            ((ContextObject) store).getGroup().setBriefcase(value);
            return true;
        }
    };
    private static final PropertyProxy PARAMS = new PropertyProxy() {
        @Override
        public Object get(JSDynamicObject store) {
            return ((ContextObject) store).getGroup().getParams();
        }
    };
    private static final PropertyProxy MAILBOX = new PropertyProxy() {
        @Override
        public Object get(JSDynamicObject store) {
            return ((ContextObject) store).getGroup().getMailboxValue();
        }
    };
    private static final PropertyProxy NOW_MS = new PropertyProxy() {
        @Override
        public Object get(JSDynamicObject store) {
            return (double) ((ContextObject) store).runContext.getNowMs();
        }
    };
    private static final PropertyProxy LOCATION = new PropertyProxy() {
        @Override
        public Object get(JSDynamicObject store) {
            return ((ContextObject) store).createLocation();
        }
    };

    private final RunContext runContext;
    private final ObjectFactory locations;
    private @Nullable JsGroup group;

    ContextObject(Shape shape, JSRealm realm, RunContext runContext) {
        super(shape, realm.getObjectPrototype());
        this.runContext = runContext;
        locations = new ObjectFactory(realm, LOCATION_SHAPE);
        JSObjectUtil.putHiddenProperty(this, JSObject.HIDDEN_PROTO, realm.getObjectPrototype());
        defineProxy("briefcase", BRIEFCASE, true);
        defineProxy("params", PARAMS, false);
        defineProxy("mailbox", MAILBOX, false);
        defineProxy("nowMs", NOW_MS, false);
        defineProxy("location", LOCATION, false);
    }

    void setGroup(JsGroup group) {
        this.group = group;
    }

    @SuppressWarnings("NullAway") // Scripts see this object only after setGroup.
    JsGroup getGroup() {
        return group;
    }

    /** Returns a new object each time, so a handler can keep and change it like any other value. */
    @TruffleBoundary
    private Object createLocation() {
        NodeInfo node = runContext.getLocation();
        return locations.createObject(
                Strings.fromJavaString(node.getName()),
                Strings.fromJavaString(node.machine()),
                Strings.fromJavaString(node.site()));
    }

    private void defineProxy(String name, PropertyProxy proxy, boolean writable) {
        JSObjectUtil.putProxyProperty(
                this,
                Strings.fromJavaString(name),
                proxy,
                JSAttributes.fromConfigurableEnumerableWritable(false, true, writable));
    }
}
