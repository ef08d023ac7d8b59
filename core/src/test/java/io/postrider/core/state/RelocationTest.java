package io.postrider.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.Operation;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A leader's own move applies only to a mailbox that a caller has left to its site. */
class RelocationTest {
    private static final int SHARD_ID = 10;
    private static final Command RELOCATION = new Command.Relocate(1, 11);
    private static final Operation MOVE_TO_SITE =
            new Operation.Move(SHARD_ID, List.of(), Target.ofSite("site"), List.of());

    @Test
    void mailboxOfFormat3StaysUntilItsNextMoveToASite() {
        ShardFixture shard = new ShardFixture(SHARD_ID, 3);
        Mailbox mailbox = shard.createMailbox(1);
        shard.execute(1, MOVE_TO_SITE);
        shard.formatVersion = 4;
        shard.apply(RELOCATION);
        assertThat(mailbox.moves).isEmpty();

        shard.execute(1, MOVE_TO_SITE);
        shard.apply(RELOCATION);
        assertThat(mailbox.moves).hasSize(1);
    }

    @Test
    void relocationDoesNotFollowARequestedMove() {
        ShardFixture shard = new ShardFixture(SHARD_ID);
        Mailbox mailbox = shard.createMailbox(1);
        shard.execute(1, MOVE_TO_SITE);
        shard.execute(1, new Operation.Move(12, List.of()));
        shard.apply(RELOCATION);
        assertThat(mailbox.moves)
                .extracting(move -> move.move().destinationShardId())
                .containsExactly(12);
    }

    @Test
    void mailboxThatIsBeingDeletedStays() {
        ShardFixture shard = new ShardFixture(SHARD_ID);
        Mailbox mailbox = shard.createMailbox(1, ShardFixture.createGroup("check"));
        shard.execute(1, MOVE_TO_SITE);
        shard.execute(1, new Operation.Delete(false, true));
        shard.apply(RELOCATION);
        assertThat(mailbox.deleting).isTrue();
        assertThat(mailbox.moves).isEmpty();
    }
}
