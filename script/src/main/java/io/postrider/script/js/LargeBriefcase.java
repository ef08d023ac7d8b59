package io.postrider.script.js;

import com.oracle.truffle.api.object.HiddenKey;
import com.oracle.truffle.api.strings.TruffleString;
import com.oracle.truffle.js.runtime.JSRealm;
import com.oracle.truffle.js.runtime.JSRuntime;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.builtins.JSArray;
import com.oracle.truffle.js.runtime.builtins.JSOrdinary;
import com.oracle.truffle.js.runtime.builtins.JSProxy;
import com.oracle.truffle.js.runtime.builtins.JSProxyObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.JSObjectUtil;
import com.oracle.truffle.js.runtime.objects.PropertyDescriptor;
import com.oracle.truffle.js.runtime.objects.Undefined;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.script.worker.HeapGuard;
import io.postrider.script.worker.LimitExceededException;
import io.postrider.script.worker.LiveGroup;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A briefcase that is stored per top-level key. Handlers see it through a proxy, which decodes a key when it is first
 * read and records the keys that a commit has to encode.
 */
final class LargeBriefcase {
    private static final HiddenKey VIEW_KEY = new HiddenKey("briefcase");
    /** Decoding a value above this size does not count toward the run's timeout. */
    private static final int UNTIMED_DECODE_BYTES = 16 << 10;

    private final Sandbox sandbox;
    private final Map<TruffleString, Field> fields;
    private final JSProxyObject view;
    private List<Field> touchedFields = new ArrayList<>();
    private List<BriefcaseChange.KeyChange> deletions = new ArrayList<>();
    private long byteCount;

    private static final class Field {
        final String key;
        /** Null until the key's first commit. */
        byte @Nullable [] committed;
        /** Null until it is decoded. */
        @Nullable
        Object value;

        boolean touched;

        Field(String key, byte @Nullable [] committed) {
            this.key = key;
            this.committed = committed;
        }

        long getByteCount() {
            return committed == null ? 0 : 2L + key.length() + committed.length;
        }
    }

    LargeBriefcase(Sandbox sandbox, BriefcaseChange.Patch complete) {
        this.sandbox = sandbox;
        fields = LinkedHashMap.newLinkedHashMap(complete.keys().size());
        for (BriefcaseChange.KeyChange change : complete.keys()) {
            Field field = new Field(change.key(), change.value());
            TruffleString key = Strings.fromJavaString(change.key());
            Field replaced = change.value() == null ? fields.remove(key) : fields.put(key, field);
            byteCount += field.getByteCount() - (replaced == null ? 0 : replaced.getByteCount());
        }
        view = createView();
    }

    static boolean isView(JSProxyObject proxy) {
        return proxy.getProxyHandler() instanceof JSObject traps && JSObjectUtil.hasHiddenProperty(traps, VIEW_KEY);
    }

    JSProxyObject getView() {
        return view;
    }

    /**
     * Returns the changes since the previous commit. Returns null if the briefcase must be committed as one value,
     * because it has become small or because two keys share an object; this object is then only good for encoding.
     */
    BriefcaseChange.@Nullable Patch commitTouchedKeys() {
        List<BriefcaseChange.KeyChange> changes = deletions;
        JsEncoder encoder = sandbox.briefcaseEncoder;
        long previousByteCount = byteCount;
        encoder.beginFields();
        try {
            for (Field field : touchedFields) {
                if (field.touched && !commitField(field, changes)) {
                    return null;
                }
            }
        } finally {
            encoder.endFields();
        }
        if (byteCount > sandbox.limits.maxBriefcaseBytes()) {
            throw new LimitExceededException("briefcase has " + byteCount + " bytes; maxBriefcaseBytes is "
                    + sandbox.limits.maxBriefcaseBytes());
        }
        HeapGuard.checkBriefcaseGrowth(previousByteCount, byteCount);
        if (encoder.hasFrozenObject()) {
            touchedFields.forEach(field -> field.value = null);
        }
        touchedFields = new ArrayList<>();
        deletions = new ArrayList<>();
        return byteCount < LiveGroup.LARGE_BRIEFCASE_BYTES / 2 ? null : new BriefcaseChange.Patch(false, changes);
    }

    private boolean commitField(Field field, List<BriefcaseChange.KeyChange> changes) {
        byte[] encoded = sandbox.briefcaseEncoder.encodeField(field.key, Objects.requireNonNull(field.value));
        if (encoded == null || !LiveGroup.isPatchKey(field.key)) {
            return false;
        }
        field.touched = false;
        if (!Arrays.equals(encoded, field.committed)) {
            byteCount -= field.getByteCount();
            field.committed = encoded;
            byteCount += field.getByteCount();
            changes.add(new BriefcaseChange.KeyChange(field.key, encoded));
            if (field.value instanceof TruffleString) {
                // Decoding a string is only a copy, so it is not kept twice.
                field.value = null;
            }
        }
        return true;
    }

    private JSProxyObject createView() {
        JSRealm realm = sandbox.realm;
        JSObject target = JSOrdinary.create(realm.getContext(), realm);
        JSObject traps = JSOrdinary.createWithNullPrototype(realm.getContext());
        JSObjectUtil.putHiddenProperty(traps, VIEW_KEY, true);
        BiConsumer<String, HostFunctions.Body> definer =
                (name, body) -> sandbox.hostFunctions.defineMethod(realm, traps, name, body);
        definer.accept("get", arguments -> {
            Field field = findField(arguments.get(1));
            return field != null
                    ? readField(field)
                    : JSObject.getOrDefault(target, arguments.get(1), arguments.get(2), Undefined.instance);
        });
        definer.accept(
                "set",
                arguments -> (arguments.get(3) == getView()
                                && (!JSObject.PROTO.equals(arguments.get(1)) || findField(JSObject.PROTO) != null))
                        ? writeField(arguments.get(1), arguments.get(2))
                        : target.set(arguments.get(1), arguments.get(2), arguments.get(3), false, null));
        definer.accept("has", arguments -> findField(arguments.get(1)) != null || target.hasProperty(arguments.get(1)));
        definer.accept("deleteProperty", arguments -> deleteField(arguments.get(1)));
        definer.accept("ownKeys", arguments -> listKeys());
        definer.accept("getOwnPropertyDescriptor", arguments -> {
            Field field = findField(arguments.get(1));
            return field == null
                    ? Undefined.instance
                    : JSRuntime.fromPropertyDescriptor(
                            PropertyDescriptor.createDataDefault(readField(field)), realm.getContext());
        });
        definer.accept("defineProperty", arguments -> {
            PropertyDescriptor property = JSRuntime.toPropertyDescriptor(arguments.get(2));
            return property.hasValue() && writeField(arguments.get(1), property.getValue());
        });
        definer.accept("preventExtensions", arguments -> false);
        definer.accept("setPrototypeOf", arguments -> false);
        return JSProxy.create(realm.getContext(), realm, target, traps);
    }

    private @Nullable Field findField(Object key) {
        return key instanceof TruffleString name ? fields.get(name) : null;
    }

    private Object readField(Field field) {
        Object value = field.value;
        if (value == null) {
            value = decodeValue(Objects.requireNonNull(field.committed));
            field.value = value;
        }
        if (value instanceof JSObject) {
            touchField(field);
        }
        return value;
    }

    private Object decodeValue(byte[] encoded) {
        if (encoded.length <= UNTIMED_DECODE_BYTES) {
            return sandbox.decoder.decode(encoded);
        }
        return sandbox.runContext.getMonitor().callUntimed(() -> sandbox.decoder.decode(encoded));
    }

    private boolean writeField(Object key, Object value) {
        if (!(key instanceof TruffleString name)) {
            throw Options.createTypeError("briefcase key", key, "a string");
        }
        Field field = fields.computeIfAbsent(name, absent -> new Field(name.toString(), null));
        field.value = value;
        touchField(field);
        return true;
    }

    private boolean deleteField(Object key) {
        Field field = key instanceof TruffleString name ? fields.remove(name) : null;
        if (field != null) {
            field.touched = false;
            field.value = null;
            byteCount -= field.getByteCount();
            if (field.committed != null) {
                deletions.add(new BriefcaseChange.KeyChange(field.key, null));
            }
        }
        return true;
    }

    private void touchField(Field field) {
        if (!field.touched) {
            field.touched = true;
            touchedFields.add(field);
        }
    }

    /** As for any object, array indexes come first, ascending, and then the other keys in insertion order. */
    private Object listKeys() {
        Object[] keys = fields.keySet().toArray();
        Arrays.sort(keys, Comparator.comparingLong(key -> {
            long index = JSRuntime.propertyKeyToArrayIndex(key);
            return JSRuntime.isArrayIndex(index) ? index : Long.MAX_VALUE;
        }));
        return JSArray.createConstantObjectArray(sandbox.realm.getContext(), sandbox.realm, keys);
    }
}
