package io.postrider.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.log.StateMachine;
import io.postrider.protocol.runtime.DeviceToken;
import io.postrider.protocol.topology.ControllerSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class TokenTableTest {
    @Test
    void revocationsSurviveASnapshotAndALateCopyOfTheIssue() {
        DeviceToken revoked = new DeviceToken(1, "rig", List.of("rig/*"), List.of(), 1);
        DeviceToken valid = new DeviceToken(2, "rig", List.of("rig/*"), List.of(), 2);
        CatalogState state = new CatalogState(_ -> {});
        state.beginCommand(1);
        List.of(revoked, valid).forEach(state.getTokens()::addToken);
        state.revokeTokens(List.of(revoked.id(), DeviceToken.SHARED.id()));

        CatalogState restored = new CatalogState(_ -> {});
        StateMachine.SnapshotSink sink = restored.beginRestore();
        StateMachine.SnapshotSource source = state.beginSnapshot(64);
        for (Slice chunk = source.readChunk(); chunk != null; chunk = source.readChunk()) {
            sink.writeChunk(chunk);
        }
        sink.finish();
        restored.getTokens().addToken(revoked);
        assertThat(restored.getTokens().readPage(0)).containsExactly(valid);
        assertThat(restored.getControllers()).isEqualTo(new ControllerSet(1, List.of(), List.of(1L, 0L)));
    }
}
