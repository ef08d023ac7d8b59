package io.postrider.core.mailbox;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Limits;
import java.util.List;
import org.junit.jupiter.api.Test;

class InternerTest {
    @Test
    void groupsOfOneRequestAreHashedAndDefinedOnce() {
        List<GroupSpec> specs = List.of(createSpec("first", 1), createSpec("second", 2));
        Interner interner = new Interner();

        assertThat(interner.defineAll(specs, Limits.DEFAULT)).isSameAs(interner.defineAll(specs, Limits.DEFAULT));
        assertThat(specs)
                .allSatisfy(spec -> assertThat(spec.code().computeHash())
                        .isSameAs(spec.code().computeHash()));
        assertThat(interner.defineAll(specs.reversed(), Limits.DEFAULT))
                .map(group -> group.name())
                .containsExactly("second", "first");
    }

    /** The test changes the array to detect a second read. */
    @Test
    void largeParamsOfOneRequestAreReadOnce() {
        byte[] params = new byte[10_000];
        GroupSpec spec = new GroupSpec("limits", createSpec("limits", 1).code(), params, null, 0);
        Interner interner = new Interner();
        GroupDefinition definition = interner.define(spec, null, Limits.DEFAULT);

        params[0]++;

        assertThat(interner.define(spec, definition, Limits.DEFAULT)).isSameAs(definition);
    }

    private static GroupSpec createSpec(String name, int byteCount) {
        return new GroupSpec(
                name, new GroupCode(GroupCode.Language.JAVASCRIPT, new byte[byteCount], "", 1), null, null, 0);
    }
}
