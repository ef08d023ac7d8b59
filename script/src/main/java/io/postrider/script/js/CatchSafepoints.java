package io.postrider.script.js;

import com.oracle.js.parser.ir.CatchNode;
import com.oracle.js.parser.ir.FunctionNode;
import com.oracle.js.parser.ir.LexicalContext;
import com.oracle.js.parser.ir.TryNode;
import com.oracle.js.parser.ir.visitor.NodeVisitor;
import com.oracle.truffle.api.CompilerDirectives.TruffleBoundary;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.objects.JSAttributes;
import com.oracle.truffle.js.runtime.objects.JSDynamicObject;
import com.oracle.truffle.js.runtime.objects.JSObjectUtil;
import com.oracle.truffle.js.runtime.objects.PropertyProxy;
import com.oracle.truffle.js.runtime.objects.Undefined;
import io.postrider.script.worker.ScriptThread;
import java.util.Set;
import java.util.TreeSet;

/**
 * Makes every {@code catch} and {@code finally} block check for a stop request first. Truffle's own safepoints need stack
 * space, so they cannot stop a script that catches each stack overflow and recurses again.
 */
final class CatchSafepoints {
    static final String GLOBAL_NAME = "__postriderSafepoint";

    private static final PropertyProxy POLL = new PropertyProxy() {
        @Override
        @TruffleBoundary
        public Object get(JSDynamicObject store) {
            ScriptThread.pollSafepoint();
            return Undefined.instance;
        }
    };

    private CatchSafepoints() {}

    static void defineGlobal(JSDynamicObject global) {
        JSObjectUtil.putProxyProperty(
                global,
                Strings.fromJavaString(GLOBAL_NAME),
                POLL,
                JSAttributes.notConfigurableNotEnumerableNotWritable());
    }

    /** Returns {@code program}, whose syntax tree is {@code root}, with the polls added and its line numbers unchanged. */
    static String insertPolls(String program, FunctionNode root) {
        Set<Integer> bracePositions = new TreeSet<>();
        root.accept(new NodeVisitor<>(new LexicalContext()) {
            @Override
            public boolean enterCatchNode(CatchNode clause) {
                bracePositions.add(clause.getBody().getStart());
                return true;
            }

            @Override
            public boolean enterTryNode(TryNode statement) {
                if (statement.getFinallyBody() != null) {
                    bracePositions.add(statement.getFinallyBody().getStart());
                }
                return true;
            }
        });
        StringBuilder text = new StringBuilder();
        int copiedLength = 0;
        for (int position : bracePositions) {
            text.append(program, copiedLength, position + 1).append(GLOBAL_NAME).append(';');
            copiedLength = position + 1;
        }
        return text.append(program, copiedLength, program.length()).toString();
    }
}
