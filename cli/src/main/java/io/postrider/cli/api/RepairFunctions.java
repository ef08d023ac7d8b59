package io.postrider.cli.api;

import io.postrider.cli.runtime.Arguments;
import io.postrider.cli.runtime.Call;
import io.postrider.cli.runtime.Namespace;
import io.postrider.cli.runtime.Options;
import io.postrider.protocol.client.DeadLetterReference;
import io.postrider.protocol.client.Selector;
import io.postrider.server.view.Views;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.graalvm.polyglot.Value;
import org.jspecify.annotations.Nullable;

/** The script functions that inspect and resolve failed events and effects. */
final class RepairFunctions {
    private static final Pattern LETTER_ID = Pattern.compile("([0-9]{1,18})-([0-9]{1,18})");

    private record Letter(String mailbox, long mailboxId, long id) implements DeadLetterReference {}

    private RepairFunctions() {}

    static void defineFunctions(Namespace globals) {
        globals.defineFunction("listDeadLetters", 2, call -> {
            Selector selector = call.getSelector();
            return call.runOperation(call.getOptions(1), client -> client.listDeadLetters(selector)).stream()
                    .map(Views::describeDeadLetter)
                    .toList();
        });
        globals.defineFunction("deleteDeadLetters", 2, call -> {
            Options options = call.getOptions(1, "force");
            List<Letter> letters = findLetters(call.getValue(0));
            return call.runOperation(
                    options,
                    client -> letters == null
                            ? client.deleteDeadLetters(call.getSelector(), options.getFlag("force"))
                            : client.deleteDeadLetters(letters));
        });
        globals.defineFunction("replayDeadLetters", 2, call -> {
            Options options = call.getOptions(1, "force");
            List<Letter> letters = findLetters(call.getValue(0));
            boolean force = options.getFlag("force");
            return call.runOperation(
                    options,
                    client -> letters == null
                            ? client.replayDeadLetters(call.getSelector(), force)
                            : client.replayDeadLetters(letters, force));
        });
        globals.defineFunction(
                "listSuspendedGroups",
                2,
                call ->
                        call
                                .runOperation(
                                        call.getOptions(1), client -> client.listSuspendedGroups(call.getSelector()))
                                .stream()
                                .map(Views::describeFailedEvent)
                                .toList());
        globals.defineProcedure("setParams", 3, RepairFunctions::setParams);
    }

    private static void setParams(Call call) {
        String group = call.getName(1, "group");
        Options options = call.getOptions(2, "params", "immediate");
        Value defaults = options.findValue("params");
        List<Value> items = call.getValue(0).hasIterator() && !call.getValue(0).isString()
                ? Arguments.readList(call.getValue(0), "selector", item -> item)
                : List.of(call.getValue(0));
        List<String> patterns = new ArrayList<>();
        Map<String, byte[]> ownParams = new HashMap<>();
        for (Value item : items) {
            String name = Arguments.readName(item, "mailbox name");
            patterns.add(name);
            if (item.isString() || !item.hasMember("params")) {
                if (defaults == null) {
                    throw new IllegalArgumentException("'params' is missing in options and for '" + name + "'");
                }
            } else if (name.contains("*")
                    || item.getMember("params").isNull()
                    || ownParams.put(name, call.getBridge().encodeParams(item.getMember("params"))) != null) {
                throw new IllegalArgumentException(
                        "the item '" + name + "' must have params and a name that is unique and not a glob");
            }
        }
        byte[] defaultParams = defaults == null ? new byte[0] : call.getBridge().encodeParams(defaults);
        call.runOperation(
                options,
                client -> client.setParams(
                        Selector.of(patterns),
                        group,
                        name -> ownParams.getOrDefault(name, defaultParams),
                        options.getFlag("immediate")));
    }

    /** Returns null if {@code argument} is a selector, and not an array of items of listDeadLetters. */
    private static @Nullable List<Letter> findLetters(Value argument) {
        boolean hasLetters = argument.hasArrayElements()
                && (argument.getArraySize() == 0 || argument.getArrayElement(0).hasMember("mailbox"));
        return hasLetters ? Arguments.readList(argument, "letters", RepairFunctions::readLetter) : null;
    }

    private static Letter readLetter(Value letter) {
        Matcher id = LETTER_ID.matcher(
                letter.hasMember("id") && letter.hasMember("mailbox")
                        ? Arguments.readString(letter.getMember("id"), "id")
                        : "");
        if (!id.matches()) {
            throw Arguments.createTypeError(letter, "an item of letters", "an item of listDeadLetters");
        }
        return new Letter(
                Arguments.readString(letter.getMember("mailbox"), "mailbox"),
                Long.parseLong(id.group(1)),
                Long.parseLong(id.group(2)));
    }
}
