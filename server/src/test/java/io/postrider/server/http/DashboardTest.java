package io.postrider.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.client.PostriderClient;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.client.WaitOptions;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(TestCluster.Resolver.class)
class DashboardTest {
    @Test
    void showsASuspendedGroupAndUsersTextAsText(TestCluster cluster) throws Exception {
        String mailbox = "dashboard/<b>&é";
        cluster.client.createMailbox(mailbox).join();
        cluster.client
                .attachGroup(
                        Selector.of(mailbox),
                        PostriderClient.defineGroup("check", "{ onMessage() { throw new Error('<i>failed'); } }"))
                .join();
        cluster.client.sendMessage(mailbox, 1).join();
        cluster.client
                .waitUntilHandled(Selector.of(mailbox), new WaitOptions(false, true))
                .join();

        assertThat(renderPage(cluster, ""))
                .contains("Unhealthy", "site-2", "dashboard/&lt;b&gt;&amp;é", "&lt;i&gt;failed")
                .doesNotContain("<b>", "<i>");
        assertThat(renderPage(cluster, "&mailbox=" + URLEncoder.encode(mailbox, StandardCharsets.UTF_8)))
                .contains("Mailbox dashboard/&lt;b&gt;&amp;é", ">suspended<", "&lt;i&gt;failed")
                .doesNotContain("<b>", "<i>");
    }

    /** Uses node 1, whose status no other test has caused to be cached. */
    private static String renderPage(TestCluster cluster, String fragment) throws Exception {
        List<String> command = new ArrayList<>(List.of(
                "chromium",
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                "--user-data-dir=" + cluster.directory.resolve("chromium"),
                "--virtual-time-budget=1000",
                "--dump-dom"));
        if (System.getProperty("user.name").equals("root")) {
            command.add("--no-sandbox");
        }
        command.add(cluster.getUrl(1) + "/#token=" + cluster.file.deriveMonitorToken() + fragment);
        return Programs.runProgram(new ProcessBuilder(command), "");
    }
}
