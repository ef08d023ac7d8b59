package io.postrider.replication.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.cluster.StateDigest;
import org.junit.jupiter.api.Test;

class DigestHistoryTest {
    @Test
    void hashThatAnEarlierReleaseLoggedIsNoDivergence() {
        DigestHistory history = new DigestHistory();
        history.addDigest(new StateDigest(5, 0, 111, 0, false));

        assertThat(history.verifyDigest(new StateDigest(5, 0, 222, 0, false, 0)))
                .isTrue();
        assertThat(history.verifyDigest(new StateDigest(5, 0, 222, 0, false))).isFalse();
    }
}
