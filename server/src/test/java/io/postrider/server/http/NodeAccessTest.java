package io.postrider.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.postrider.client.PostriderClient;
import io.postrider.protocol.calls.ControllerScope;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.server.local.LocalNode;
import io.postrider.server.process.MachineShare;
import io.postrider.server.process.NodeLauncher;
import io.postrider.server.process.NodeOptions;
import io.postrider.transport.ClusterFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Checks what running nodes refuse in the wire format and on disk. */
@ExtendWith(TestCluster.Resolver.class)
class NodeAccessTest {
    @Test
    void deviceCanSendButCannotRunCodeOrReadBriefcases(TestCluster cluster) {
        Selector mailbox = Selector.of("access/rig");
        GroupSpec group = PostriderClient.defineGroup("check", "{ onMessage() {} }");
        cluster.client
                .createMailbox(new MailboxSpec("access/rig", Target.ANY, List.of(group), null))
                .join();
        try (PostriderClient device = PostriderClient.connect(cluster.local.getDeviceFile())) {
            device.sendMessage("access/rig", 1).join();
            List<CompletableFuture<?>> calls = List.of(
                    device.attachGroup(mailbox, group),
                    device.replaceGroup(mailbox, group),
                    device.detachGroup(mailbox, "check", true),
                    device.getBriefcase("access/rig", "check"),
                    device.createMailbox(new MailboxSpec("access/new", Target.ANY, List.of(group), null)),
                    device.deleteMailbox(mailbox, true),
                    device.moveMailbox(mailbox, Target.ofSite("site-0")),
                    device.setController(ControllerScope.CLUSTER, "{}"),
                    device.setController(ControllerScope.ofMailbox("access/rig"), "{}"),
                    device.listDeadLetters(mailbox));
            assertThat(calls)
                    .allSatisfy(call -> assertThatThrownBy(call::join)
                            .cause()
                            .hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHORIZED));
        }
    }

    @Test
    void everyNodeRefusesAWrongToken(TestCluster cluster) throws IOException {
        String forged = Files.readString(cluster.local.getDeviceFile()).replace("DEVICE", "OPERATOR");
        ClusterFile file = ClusterFile.read(Files.writeString(cluster.directory.resolve("forged.json"), forged));
        for (LocalNode node : cluster.local.listNodes()) {
            assertThatThrownBy(() -> PostriderClient.connect(file.withSeeds(List.of(node.getAddress()))))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHORIZED);
        }
    }

    @Test
    void secondProcessOnADataDirectoryIsRefused(TestCluster cluster) throws Exception {
        LocalNode node = cluster.local.listNodes().getFirst();
        NodeOptions options = new NodeOptions(
                cluster.directory.resolve("node.json").toString(),
                node.dataDirectory().toString(),
                cluster.file.seeds(),
                Map.of(),
                node.getAddress(),
                node.getAddress(),
                "region",
                node.site(),
                node.machine(),
                "");
        Process process = new ProcessBuilder(
                        NodeLauncher.createCommand("second", options, new MachineShare(1, 0), List.of()))
                .start();
        assertThat(process.getErrorStream())
                .asString(StandardCharsets.UTF_8)
                .contains(node.dataDirectory() + " is in use by another process");
        assertThat(process.waitFor()).isEqualTo(1);
    }
}
