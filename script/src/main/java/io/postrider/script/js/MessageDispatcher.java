package io.postrider.script.js;

import com.oracle.truffle.api.frame.VirtualFrame;
import com.oracle.truffle.api.nodes.ExplodeLoop;
import com.oracle.truffle.api.nodes.Node;
import com.oracle.truffle.js.runtime.JSContext;
import com.oracle.truffle.js.runtime.JavaScriptRootNode;
import com.oracle.truffle.js.runtime.builtins.JSFunctionObject;
import io.postrider.script.worker.MessageRecord;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** The compiled entry point of one definition's {@code onMessage}, for its most frequent bodies. All threads share it. */
final class MessageDispatcher extends JavaScriptRootNode {
    /** Each node compiles its own copy of the handler. */
    private static final int MAX_NODE_COUNT = 4;

    @Node.Children
    private FlatMessageNode[] nodes = {};

    MessageDispatcher(JSContext language) {
        super(language.getLanguage());
    }

    /** Returns false if the caller must decode the message and call the handler itself. */
    boolean tryRun(Sandbox sandbox, Object definition, JSFunctionObject handler, Object context, MessageRecord record) {
        return nodes.length > 0
                && (Boolean)
                        getCallTarget().call((Node) null, new Object[] {sandbox, definition, handler, context, record});
    }

    /** Adds a node for messages like {@code sample}, which {@link #tryRun} refused, if there is room. */
    void specialize(Sandbox sandbox, JSFunctionObject handler, MessageRecord sample) {
        FlatMessageNode[] observed = nodes;
        List<FlatMessageNode> updated = Arrays.stream(observed)
                .filter(FlatMessageNode::isValid)
                .collect(Collectors.toCollection(ArrayList::new));
        boolean isCovered = updated.stream().anyMatch(node -> node.matchesMessage(sample));
        FlatMessageNode added =
                isCovered || updated.size() == MAX_NODE_COUNT ? null : FlatMessageNode.create(sandbox, handler, sample);
        if (added == null) {
            return;
        }
        updated.add(added);
        atomic(() -> {
            if (nodes == observed) {
                FlatMessageNode[] replacement = insert(updated.toArray(FlatMessageNode[]::new));
                VarHandle.storeStoreFence();
                nodes = replacement;
                reportReplace(added, added, "new body shape");
            }
        });
    }

    @Override
    @ExplodeLoop
    public Object execute(VirtualFrame frame) {
        Object[] arguments = frame.getArguments();
        for (FlatMessageNode node : nodes) {
            if (node.tryRun(
                    (Sandbox) arguments[0], arguments[1], (JSFunctionObject) arguments[2], arguments[3], (MessageRecord)
                            arguments[4])) {
                return true;
            }
        }
        return false;
    }
}
