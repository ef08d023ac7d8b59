package io.postrider.server.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.postrider.client.PostriderClient;
import io.postrider.protocol.client.Message;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.client.Subscription;
import io.postrider.protocol.client.WaitOptions;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.model.MailboxDescription;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.server.local.LocalCluster;
import io.postrider.server.local.LocalClusterOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Gives each test its own client and mailbox names on one cluster of three processes, which all tests share. */
@Timeout(180)
abstract class ClientFixture {
    static final int MAX_BACKLOG_BYTES = 8 << 20;
    static final int MAX_BRIEFCASE_BYTES = 2 << 20;

    /** Records each body after changing the briefcase, so that a missing rollback shows. */
    static final GroupSpec RECORDER = PostriderClient.defineGroup("recorder", """
            {
              createBriefcase: () => [],
              onMessage(message, ctx) {
                ctx.briefcase.push(message.body);
                if (message.body === 'poison') throw new Error('cannot handle poison');
              },
            }
            """);

    private static final AtomicInteger TEST_COUNT = new AtomicInteger();

    final String mailbox = "test" + TEST_COUNT.incrementAndGet();
    final Selector selector = Selector.of(mailbox);
    final Selector children = Selector.of(mailbox + "/*");
    LocalCluster cluster;
    PostriderClient client;

    @RegisterExtension
    final BeforeEachCallback connector = context -> {
        cluster = context.getRoot()
                .getStore(ExtensionContext.Namespace.GLOBAL)
                .getOrComputeIfAbsent(SharedCluster.class)
                .cluster;
        client = connectClient();
    };

    @AfterEach
    void disconnectClient() {
        client.abort();
    }

    PostriderClient connectClient() {
        return PostriderClient.connect(cluster.getOperatorFile());
    }

    String getChild(Object suffix) {
        return mailbox + "/" + suffix;
    }

    void createMailbox(String name, GroupSpec... groups) {
        client.createMailbox(new MailboxSpec(name, getSite(0), List.of(groups), null))
                .join();
    }

    List<String> createChildren(int count, GroupSpec... groups) {
        List<String> names = IntStream.range(0, count).mapToObj(this::getChild).toList();
        client.createMailboxes(names.stream()
                        .map(name -> new MailboxSpec(name, Target.ANY, List.of(groups), null))
                        .toList())
                .join();
        return names;
    }

    void sendMessages(String name, Object... bodies) {
        for (Object body : bodies) {
            client.sendMessage(name, body).join();
        }
    }

    /** Returns a briefcase once all groups have handled their backlog or are suspended. */
    Object awaitBriefcase(String name, String group) {
        client.waitUntilHandled(Selector.of(name), new WaitOptions(false, true)).join();
        return client.getBriefcase(name, group).join().decode();
    }

    MailboxDescription describeMailbox(String name) {
        return client.describeMailbox(name).join().orElseThrow().description();
    }

    static Target getSite(int index) {
        return Target.ofSite("site-" + index % 3);
    }

    static List<Message> pollMessages(Subscription subscription, int count) {
        List<Message> messages = new ArrayList<>();
        while (messages.size() < count) {
            List<Message> page = subscription.poll(60_000).join();
            assertThat(page).isNotEmpty();
            messages.addAll(page);
        }
        return messages;
    }

    static PostriderException assertFailsWith(ErrorCode code, CompletableFuture<?> future) {
        assertThat(catchThrowable(future::join)).as("expected " + code).isNotNull();
        return assertThrowsWith(code, () -> {
            throw (RuntimeException) future.exceptionNow();
        });
    }

    static PostriderException assertThrowsWith(ErrorCode code, Runnable action) {
        Throwable thrown = catchThrowable(action::run);
        assertThat(thrown).isInstanceOf(PostriderException.class);
        assertThat(((PostriderException) thrown).getCode())
                .as(thrown.getMessage())
                .isEqualTo(code);
        return (PostriderException) thrown;
    }

    static final class SharedCluster implements AutoCloseable {
        private final Path directory = Files.createTempDirectory("postrider-client-test");
        private final LocalCluster cluster;

        SharedCluster() throws IOException {
            Limits limits = new Limits(1 << 20, 64, 256, MAX_BRIEFCASE_BYTES, 10_000, MAX_BACKLOG_BYTES, 64 << 20, 60);
            cluster = LocalCluster.start(new LocalClusterOptions(directory)
                    .setLimits(limits)
                    .setAllowJavaHandlers(true)
                    .setJvmOptions(List.of("-Xmx256m")));
        }

        @Override
        public void close() {
            cluster.close();
            org.assertj.core.util.Files.delete(directory.toFile());
        }
    }
}
