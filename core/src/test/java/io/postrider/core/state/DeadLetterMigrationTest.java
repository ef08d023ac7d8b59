package io.postrider.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeadLetterMigrationTest {
    private final ShardFixture shard = new ShardFixture(10, 2);

    @ParameterizedTest
    @CsvSource({"0, false, true", "7, true, true", "7, false, false"})
    void failedSendNeedsForceOnlyInAMailboxOfFormat1(long specHash, boolean hasPossibleHashes, boolean needsForce) {
        Mailbox mailbox = shard.createMailbox(1, ShardFixture.createGroup("check"));
        mailbox.specHash = specHash;
        mailbox.possibleSpecHashes = hasPossibleHashes ? List.of(specHash) : List.of();
        shard.commit(mailbox.groups[0], 0, 0, new Effect.Send("job", new byte[1]));
        Failure failure = new Failure(ErrorCode.MAILBOX_NOT_FOUND, "mailbox 'job' does not exist");
        shard.apply(new Command.FailSends(1, 1, "job", 1, 1, failure, false));

        shard.formatVersion = 3;
        shard.execute(1, new Operation.ReplayDeadLetters(null, false));

        assertThat(mailbox.getDeadLetters()).hasSize(needsForce ? 1 : 0);
    }
}
