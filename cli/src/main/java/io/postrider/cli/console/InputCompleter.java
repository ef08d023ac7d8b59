package io.postrider.cli.console;

import io.postrider.cli.io.Output;
import io.postrider.cli.runtime.ControlRuntime;
import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.client.CallOptions;
import io.postrider.protocol.client.PostriderException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletionException;
import org.graalvm.polyglot.PolyglotException;
import org.graalvm.polyglot.Value;
import org.jline.reader.Candidate;
import org.jline.reader.Completer;
import org.jline.reader.LineReader;
import org.jline.reader.ParsedLine;

/** Completes mailbox names inside string literals, and variables and their members elsewhere. */
final class InputCompleter implements Completer {
    private static final int MAX_NAME_COUNT = 100;
    private static final long LOOKUP_TIMEOUT_MS = 2000;

    private final ControlRuntime runtime;

    InputCompleter(ControlRuntime runtime) {
        this.runtime = runtime;
    }

    @Override
    public void complete(LineReader reader, ParsedLine line, List<Candidate> candidates) {
        for (String text : listCompletions((InputParser.Word) line)) {
            candidates.add(new Candidate(text, Output.escapeControlCharacters(text), null, null, null, null, false));
        }
    }

    private Collection<String> listCompletions(InputParser.Word word) {
        try {
            return word.isInString() ? listMailboxNames(word.word()) : listMembers(word.word());
        } catch (CompletionException | PostriderException | PolyglotException exception) {
            // An unreachable cluster or an undefined variable has no completions.
            return List.of();
        }
    }

    private List<String> listMailboxNames(String prefix) {
        ClusterClient client = runtime.getClient().withOptions(CallOptions.DEFAULT.withTimeoutMs(LOOKUP_TIMEOUT_MS));
        List<String> names =
                new ArrayList<>(client.listNames(prefix + "*", MAX_NAME_COUNT).join());
        if (names.size() == MAX_NAME_COUNT) {
            // The glob represents the omitted names, which may not share the listed names' common prefix.
            names.set(MAX_NAME_COUNT - 1, prefix + "*");
        }
        return names;
    }

    private Collection<String> listMembers(String word) {
        int dotIndex = word.lastIndexOf('.');
        String prefix = word.substring(0, dotIndex + 1);
        Value receiver = runtime.getContext().eval("js", dotIndex < 0 ? "globalThis" : word.substring(0, dotIndex));
        Set<String> names = new TreeSet<>();
        runtime.getValues().listPropertyNames(receiver).forEach(name -> names.add(prefix + name));
        if (dotIndex < 0) {
            names.addAll(runtime.getContext().getBindings("js").getMemberKeys());
        }
        return names;
    }
}
