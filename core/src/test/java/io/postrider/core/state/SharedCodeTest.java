package io.postrider.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.value.Values;
import org.junit.jupiter.api.Test;

class SharedCodeTest {
    @Test
    void snapshotStoresCodeOnceForGroupsWithDifferentParams() {
        GroupCode code = new GroupCode(GroupCode.Language.JAVASCRIPT, new byte[100_000], "", 0);
        ShardFixture original = new ShardFixture(10);
        for (int id = 1; id <= 20; id++) {
            original.createMailbox(id, new GroupSpec("limits", code, Values.encode(id), null, 0));
        }
        ShardFixture restored = new ShardFixture(10);
        SnapshotReader reader = new SnapshotReader(restored.state);
        ShardFixture.drainSnapshot(new SnapshotWriter(original.state, ShardFixture.CHUNK_BYTES), reader::writeChunk);
        reader.finish();

        assertThat(original.encodeSnapshot()).hasSizeLessThan(2 * code.content().length);
        GroupDefinition definition = restored.state.findMailbox(20).findGroup("limits").definition;
        assertThat(definition.code().content()).isEqualTo(code.content());
        assertThat(definition.params()).isEqualTo(Values.encode(20));
    }
}
