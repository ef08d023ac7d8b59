package io.postrider.core.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.timer.state.TimerUsage;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The Java client declares every handler for each group. Only a mailbox whose code can have timers may sort. */
class TimerScanTest {
    private final ShardFixture shard = new ShardFixture(10);

    @ParameterizedTest
    @CsvSource({
        "JAVASCRIPT, '{ onMessage() {} }', false",
        "JAVASCRIPT, '{ onTimer() {} }', true",
        "JAVA_SOURCE, 'class Check { void onMessage() {} }', false",
        "JAVA_SOURCE, 'class Check { void onTimer() {} }', true"
    })
    void sourceHasTimersIfItNamesThem(GroupCode.Language language, String source, boolean expected) {
        assertThat(createMailbox(shard, language, source.getBytes(UTF_8)).affectsTimers())
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"lab/Base.class, true", "io/postrider/protocol/handler/Api.class, false"})
    void jarHasTimersIfAClassOutsideTheApiNamesThem(String path, boolean expected) throws IOException {
        ByteArrayOutputStream jar = new ByteArrayOutputStream();
        try (ZipOutputStream stream = new ZipOutputStream(jar)) {
            stream.putNextEntry(new ZipEntry("lab/Check.class"));
            stream.write("onMessage".getBytes(UTF_8));
            stream.putNextEntry(new ZipEntry(path));
            stream.write("onTimer".repeat(10).getBytes(UTF_8));
        }
        assertThat(createMailbox(shard, GroupCode.Language.JAVA_JAR, jar.toByteArray())
                        .affectsTimers())
                .isEqualTo(expected);
    }

    @Test
    void codeWithComputedNamesHasTimersOnceItSetsOne() {
        Mailbox mailbox =
                createMailbox(shard, GroupCode.Language.JAVASCRIPT, "{ ['on' + 'Timer']() {} }".getBytes(UTF_8));
        shard.apply(new Command.RecordTimeout(mailbox.id, 1000, TimerUsage.UNKNOWN));
        assertThat(mailbox.affectsTimers()).isTrue();
    }

    @Test
    void attachedGroupAndItsRelaySortUntilTheFirstEntryOfFormat5() {
        ShardFixture upgraded = new ShardFixture(10, 4);
        Mailbox mailbox = createMailbox(upgraded, GroupCode.Language.JAVASCRIPT, "{}".getBytes(UTF_8));
        Mailbox relay = upgraded.createMailbox(2);
        upgraded.apply(new Command.RecordDownstreamTimeout(relay.id, mailbox.getMinTimeoutMs()));
        assertThat(new Mailbox[] {mailbox, relay}).allMatch(Mailbox::affectsTimers);
        upgraded.formatVersion = 5;
        upgraded.apply(new Command.AdvanceClock());
        assertThat(new Mailbox[] {mailbox, relay}).noneMatch(Mailbox::affectsTimers);
    }

    private static Mailbox createMailbox(ShardFixture fixture, GroupCode.Language language, byte[] content) {
        return fixture.createMailbox(
                1, new GroupSpec("check", new GroupCode(language, content, "", Handler.ALL_MASK), null, null, 0));
    }
}
