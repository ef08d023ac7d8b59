package io.postrider.script.definition;

import com.google.javascript.jscomp.parsing.parser.trees.ParseTree;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A lexical scope of JavaScript code. */
public final class Scope {
    public final ParseTree tree;
    public final @Nullable Scope parent;
    /** The scope of the enclosing function, class member or program. */
    public final Scope function;

    public final Map<String, Variable> variables = new LinkedHashMap<>();

    /** A declared name. A function that is not an arrow function also declares {@code this} and {@code arguments}. */
    public static final class Variable {
        public final String name;
        public final Scope scope;
        public final Kind kind;
        /** The offsets of its declarations, of which {@code var} allows several. */
        public final List<Integer> offsets = new ArrayList<>();
        /** Whether an inner function refers to it. */
        public boolean isCaptured;
        /** Whether an inner function assigns it. */
        public boolean isState;

        Variable(String name, Scope scope, Kind kind) {
            this.name = name;
            this.scope = scope;
            this.kind = kind;
        }
    }

    public enum Kind {
        /** {@code let}, {@code var} or a parameter. */
        MUTABLE,
        /** {@code const}, a function or a class. */
        CONSTANT,
        IMPORT
    }

    Scope(ParseTree tree, @Nullable Scope parent, boolean isFunction) {
        this.tree = tree;
        this.parent = parent;
        function = isFunction || parent == null ? this : parent.function;
    }

    public boolean isTopLevel() {
        return parent == null;
    }

    void declareVariable(String name, Kind kind, int offset) {
        variables
                .computeIfAbsent(name, _ -> new Variable(name, this, kind))
                .offsets
                .add(offset);
    }

    public @Nullable Variable findVariable(String name) {
        Variable variable = variables.get(name);
        return variable != null || parent == null ? variable : parent.findVariable(name);
    }
}
