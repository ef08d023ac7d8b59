package io.postrider.cli.runtime;

import io.postrider.protocol.client.CallOptions;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.topology.FailureDomain;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.graalvm.polyglot.Value;
import org.jspecify.annotations.Nullable;

/** A JavaScript object whose keys are checked against a list. A member that is null or undefined is absent. */
public final class Options {
    private final Value object;
    private final Map<String, Value> members = new HashMap<>();

    /** Throws {@link IllegalArgumentException} unless {@code object} is absent, or has only {@code validKeys}. */
    public Options(Value object, String parameterName, List<String> validKeys) {
        this.object = object;
        if (object.isNull()) {
            return;
        }
        if (!object.hasMembers() || object.isString() || object.hasIterator() || object.canExecute()) {
            throw Arguments.createTypeError(
                    object, parameterName, "an object with any of " + String.join(", ", validKeys));
        }
        for (String key : object.getMemberKeys()) {
            if (!validKeys.contains(key)) {
                throw new IllegalArgumentException("unknown option '" + key + "' in " + parameterName + "; expected "
                        + String.join(", ", validKeys));
            }
            Value member = object.getMember(key);
            if (!member.isNull()) {
                members.put(key, member);
            }
        }
    }

    /** Takes each absent member of {@code keys} from {@code defaults}. */
    public void addDefaults(Options defaults, List<String> keys) {
        keys.forEach(key -> members.computeIfAbsent(key, defaults.members::get));
    }

    public @Nullable Value findValue(String key) {
        return members.get(key);
    }

    public @Nullable String findString(String key) {
        Value member = members.get(key);
        return member == null ? null : Arguments.readString(member, key);
    }

    public String getString(String key) {
        String text = findString(key);
        if (text == null) {
            throw new IllegalArgumentException("'" + key + "' is missing in " + Arguments.describeValue(object));
        }
        return text;
    }

    public boolean getFlag(String key) {
        Value member = members.get(key);
        if (member != null && !member.isBoolean()) {
            throw Arguments.createTypeError(member, key, "a boolean");
        }
        return member != null && member.asBoolean();
    }

    public int getNonNegativeInt(String key, int defaultValue) {
        Value member = members.get(key);
        return member == null ? defaultValue : Arguments.readNonNegativeInt(member, key);
    }

    public @Nullable Long findNonNegativeLong(String key) {
        Value member = members.get(key);
        if (member != null && (!member.fitsInLong() || member.asLong() < 0)) {
            throw Arguments.createTypeError(member, key, "a non-negative integer");
        }
        return member == null ? null : member.asLong();
    }

    public double getNumber(String key, double defaultValue) {
        Value member = members.get(key);
        if (member != null && !member.fitsInDouble()) {
            throw Arguments.createTypeError(member, key, "a number");
        }
        return member == null ? defaultValue : member.asDouble();
    }

    public CallOptions getCallOptions() {
        return CallOptions.DEFAULT
                .withTimeoutMs(getNonNegativeInt("timeoutMs", (int) CallOptions.DEFAULT.timeoutMs()))
                .withAllowEmpty(getFlag("allowEmpty"));
    }

    /** Returns {@link Target#ANY} if none of {@code site}, {@code machine}, {@code node} and {@code failureDomain} is present. */
    public Target getTarget() {
        return new Target(findString("site"), findString("machine"), findString("node"))
                .withSurvivesSite(FailureDomain.isSiteOption(findString("failureDomain")));
    }
}
