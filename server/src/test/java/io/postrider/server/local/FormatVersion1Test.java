package io.postrider.server.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.postrider.client.PostriderClient;
import io.postrider.client.Sender;
import io.postrider.core.state.LogEntry;
import io.postrider.protocol.calls.ControllerScope;
import io.postrider.protocol.client.Message;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.client.Subscription;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.MailboxDescription;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.value.Values;
import io.postrider.server.process.NodeMain;
import io.postrider.server.process.SmallLogNodeMain;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens the committed data directories of a cluster that was killed. Part of their content is in a snapshot, and the rest
 * in the log. {@code -DupdateFixtures} writes the archive of the current format, which is wrong once that is released.
 */
@Timeout(300)
class FormatVersion1Test {
    /** Every log contains a state digest after this time. */
    private static final long DIGEST_DELAY_MS = 135_000;

    private static final int FIRST_FORMAT_WITH_JAVA_CONTENT = 3;
    private static final List<String> PREFIXES = List.of("snapshot/", "log/");
    private static final Object VALUE = Map.of(
            "numbers",
            List.of(1, -2.5, Double.NaN, BigInteger.TWO.pow(70)),
            "date",
            Instant.ofEpochMilli(86_400_000),
            "set",
            Set.of("é"));
    private static final GroupSpec RECORDER =
            PostriderClient.defineGroup("recorder", """
            {
              createBriefcase: (params) => ({ bodies: [], padding: 'x'.repeat(params.paddingLength), expirationCount: 0 }),
              onAttach: (ctx) => ctx.setTimer('tick', 200, { repeat: true }),
              onTimer: (name, ctx) => ctx.briefcase.expirationCount++,
              onMessage({ body }, ctx) {
                if (body === 'poison') throw new Error('cannot handle poison');
                ctx.briefcase.bodies.push(body);
                if (body.target) {
                  ctx.log('sending');
                  ctx.send('missing', 7);
                  ctx.send(body.target, new Uint8Array(20_000));
                  ctx.send(body.target, 'behind a full backlog');
                }
              },
            }
            """, Map.of("paddingLength", 5000));

    private static final String JAVA_SOURCE = """
            import io.postrider.protocol.handler.*;
            import java.util.*;

            public final class Joiner implements HandlerGroup<Map<String, Object>> {
                public Map<String, Object> createBriefcase(Object params) {
                    return new HashMap<>(Map.of("text", params));
                }

                public void onMessage(HandlerMessage message, HandlerContext<Map<String, Object>> context) {
                    context.getBriefcase().compute("text", (key, text) -> text + " " + message.getBody());
                }
            }
            """;

    @TempDir
    private Path directory;

    @Test
    void opensCommittedDataDirectories() throws Exception {
        checkArchive(1, "pass the current groups or none");
    }

    @Test
    void opensDataDirectoriesOfFormat2() throws Exception {
        checkArchive(2, "use replaceGroup");
    }

    @Test
    void opensDataDirectoriesOfFormat3() throws Exception {
        checkArchive(3, "use replaceGroup");
    }

    @Test
    void opensDataDirectoriesOfFormat4() throws Exception {
        if (Boolean.getBoolean("updateFixtures")) {
            writeArchive(getArchivePath(LogEntry.FORMAT_VERSION));
        }
        checkArchive(4, "use replaceGroup");
    }

    private static Path getArchivePath(int formatVersion) {
        return Path.of("src/test/resources/format-" + formatVersion + ".zip");
    }

    private void checkArchive(int formatVersion, String specConflictRemedy) throws Exception {
        try (FileSystem archive = FileSystems.newFileSystem(getArchivePath(formatVersion))) {
            copyFiles(archive.getPath("/"), directory.resolve("data"));
        }
        assertThat(directory).isDirectoryRecursivelyContaining("glob:**/data/**/snapshot-*");

        try (FixtureCluster cluster = startCluster(NodeMain.class, "data");
                PostriderClient client = cluster.connectClient()) {
            assertThat(client.readLimits().join()).isEqualTo(FixtureCluster.LIMITS);
            for (String prefix : PREFIXES) {
                checkContent(client, prefix, specConflictRemedy);
                if (formatVersion >= FIRST_FORMAT_WITH_JAVA_CONTENT) {
                    checkJavaContent(client, prefix);
                }
            }
        }
    }

    private void createJavaContent(PostriderClient client, String prefix) throws Exception {
        String mailbox = prefix + "java";
        Path source = Files.writeString(directory.resolve("Joiner.java"), JAVA_SOURCE);
        GroupSpec group = PostriderClient.defineJavaGroup("joiner", source, "Joiner", "created");
        client.createMailbox(new MailboxSpec(mailbox, Target.ofSite("site-0"), List.of(group), null))
                .join();
        client.sendMessage(mailbox, "before").join();
        waitUntil(() -> readJoinedText(client, mailbox).equals("created before"));
    }

    private static void checkJavaContent(PostriderClient client, String prefix) throws InterruptedException {
        String mailbox = prefix + "java";
        assertThat(readJoinedText(client, mailbox)).isEqualTo("created before");
        client.moveMailbox(Selector.of(mailbox), Target.ofSite("site-2")).join();
        client.sendMessage(mailbox, "after").join();
        waitUntil(() -> !readJoinedText(client, mailbox).equals("created before"));
        assertThat(readJoinedText(client, mailbox)).isEqualTo("created before after");
    }

    private static Object readJoinedText(PostriderClient client, String mailbox) {
        return ((Map<?, ?>) client.getBriefcase(mailbox, "joiner").join().decode()).get("text");
    }

    private void createContent(PostriderClient client, String prefix) throws Exception {
        createJavaContent(client, prefix);
        String rig = prefix + "rig";
        client.createMailbox(prefix + "full", Target.ofSite("site-0")).join();
        client.setController(ControllerScope.ofMailbox(prefix + "full"), "{ allowMove: () => 'pinned' }")
                .join();
        client.createMailbox(new MailboxSpec(rig, Target.ofSite("site-1"), List.of(RECORDER), null))
                .join();
        Subscription subscription = client.openSubscription(rig, "reader").join();
        client.moveMailbox(Selector.of(rig), Target.ofSite("site-0")).join();
        Sender sender = client.openSender(prefix + "probe").join();
        List.of(VALUE, Map.of("target", prefix + "full"), "poison", "backlog").forEach(body -> sender.send(rig, body));
        sender.close().join();
        subscription
                .acknowledge(subscription.poll(60_000).join().getFirst().offset())
                .join();
        waitUntil(() -> {
            MailboxDescription description = describeMailbox(client, rig);
            return description.groups().getFirst().error() != null
                    && description.outboxCount() == 1
                    && description.deadLetterCount() == 1;
        });
    }

    private static void checkContent(PostriderClient client, String prefix, String specConflictRemedy)
            throws InterruptedException {
        String rig = prefix + "rig";
        MailboxDescription description = describeMailbox(client, rig);
        assertThat(description.location().epoch()).isEqualTo(2);
        assertThat(description.outboxCount()).isEqualTo(1);
        assertThat(description.groups().getFirst().error().message()).contains("cannot handle poison");
        assertThat(client.listDeadLetters(Selector.of(rig)).join())
                .extracting(letter -> letter.message().body().decode())
                .containsExactly(7);
        assertThat(client.openSender(prefix + "probe")
                        .join()
                        .getLastSequence(rig)
                        .join())
                .isEqualTo(4);
        assertThatThrownBy(client.moveMailbox(Selector.of(prefix + "full"), Target.ofSite("site-1"))::join)
                .hasMessageContaining("pinned");
        client.createMailbox(new MailboxSpec(rig, Target.ANY, List.of(RECORDER), null))
                .join();
        GroupSpec changed =
                new GroupSpec("recorder", RECORDER.code(), Values.encode(Map.of("paddingLength", 1)), null, 0);
        assertThatThrownBy(client.createMailbox(new MailboxSpec(rig, Target.ANY, List.of(changed), null))::join)
                .hasMessageContainingAll("has other code, params or options", specConflictRemedy);
        client.createMailbox(new MailboxSpec(rig, Target.ANY, List.of(), null)).join();
        Object request = Map.of("target", prefix + "full");
        assertThat(client.openSubscription(rig, "reader").join().poll(60_000).join())
                .extracting(Message::sequence, message -> message.body().decode())
                .containsExactly(tuple(2L, request), tuple(3L, "poison"), tuple(4L, "backlog"));

        Subscription target = client.openSubscription(prefix + "full", "reader").join();
        target.acknowledge(target.poll(60_000).join().getFirst().offset()).join();
        assertThat(target.poll(60_000).join().getFirst().body().decode()).isEqualTo("behind a full backlog");

        int expirationCount = (int) readField(client, rig, "expirationCount");
        client.resumeGroup(Selector.of(rig), "recorder", true).join();
        waitUntil(() -> (int) readField(client, rig, "expirationCount") > expirationCount + 1);
        assertThat(readField(client, rig, "bodies")).isEqualTo(List.of(VALUE, request, "backlog"));
        assertThat(readField(client, rig, "padding")).isEqualTo("x".repeat(5000));
    }

    private void writeArchive(Path path) throws Exception {
        int shardId;
        try (FixtureCluster cluster = startCluster(SmallLogNodeMain.class, "source");
                PostriderClient client = cluster.connectClient()) {
            createContent(client, PREFIXES.getFirst());
            // Deleted mailboxes lengthen the log of the same shard until it takes a snapshot.
            shardId = describeMailbox(client, PREFIXES.getFirst() + "rig")
                    .location()
                    .shardId();
            List<Path> earlierSnapshots = listSnapshots(shardId);
            while (listSnapshots(shardId).stream()
                            .filter(snapshot -> !earlierSnapshots.contains(snapshot))
                            .map(Path::getParent)
                            .distinct()
                            .count()
                    < 3) {
                client.createMailbox("filler", Target.ofSite("site-0")).join();
                client.sendMessage("filler", new byte[1 << 20]).join();
                client.deleteMailbox(Selector.of("filler"), true).join();
            }
        }
        // A small log would be replaced with another snapshot.
        try (FixtureCluster cluster = startCluster(NodeMain.class, "source");
                PostriderClient client = cluster.connectClient()) {
            List<Path> snapshots = listSnapshots(shardId);
            createContent(client, PREFIXES.getLast());
            Thread.sleep(DIGEST_DELAY_MS);
            assertThat(listSnapshots(shardId)).containsAnyElementsOf(snapshots);
        }
        Files.deleteIfExists(path);
        try (FileSystem archive = FileSystems.newFileSystem(path, Map.of("create", true))) {
            copyFiles(directory.resolve("source"), archive.getPath("/"));
        }
    }

    private List<Path> listSnapshots(int shardId) throws IOException {
        List<Path> snapshots = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            try (DirectoryStream<Path> loops =
                    Files.newDirectoryStream(directory.resolve("source/machine-" + index), "loop-*")) {
                for (Path loop : loops) {
                    try (DirectoryStream<Path> files = Files.newDirectoryStream(loop, "snapshot-" + shardId + "-*")) {
                        files.forEach(snapshots::add);
                    }
                }
            }
        }
        return snapshots;
    }

    private FixtureCluster startCluster(Class<?> mainClass, String dataDirectory) throws IOException {
        return new FixtureCluster(mainClass, directory.resolve(dataDirectory), directory.resolve("node.json"));
    }

    private static void copyFiles(Path source, Path destination) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path file : paths.filter(Files::isRegularFile).toList()) {
                Path copy = destination.resolve(source.relativize(file).toString());
                Files.createDirectories(copy.getParent());
                Files.copy(file, copy);
            }
        }
    }

    private static MailboxDescription describeMailbox(PostriderClient client, String name) {
        return client.describeMailbox(name).join().orElseThrow().description();
    }

    private static Object readField(PostriderClient client, String mailbox, String key) {
        return ((Map<?, ?>) client.getBriefcase(mailbox, "recorder").join().decode()).get(key);
    }

    private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(50);
        }
    }
}
