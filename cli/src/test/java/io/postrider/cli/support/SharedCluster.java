package io.postrider.cli.support;

import io.postrider.cli.io.TextFiles;
import io.postrider.client.PostriderClient;
import io.postrider.protocol.client.CallOptions;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.GlobSubscriptionInfo;
import io.postrider.server.local.Directories;
import io.postrider.server.local.LocalCluster;
import io.postrider.server.local.LocalClusterOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** One local cluster for all tests of this module. Its mailboxes are deleted after each test. */
public final class SharedCluster implements BeforeEachCallback, AfterEachCallback {
    private record Resource(Path directory, LocalCluster cluster, PostriderClient client) implements AutoCloseable {
        @Override
        public void close() {
            client.close();
            cluster.close();
            Directories.deleteTree(directory);
        }
    }

    private Resource resource;

    public LocalCluster getLocalCluster() {
        return resource.cluster();
    }

    public PostriderClient getClient() {
        return resource.client();
    }

    /** Returns the command-line option that selects this cluster. */
    public String getOption() {
        return "--cluster=" + resource.cluster().getOperatorFile();
    }

    public Path writeScript(String source) {
        Path file = resource.directory().resolve("script.js");
        TextFiles.writeText(file, source);
        return file;
    }

    public Commands.Result runScript(String source) {
        return Commands.runCommand("run", getOption(), writeScript(source).toString());
    }

    @Override
    public void beforeEach(ExtensionContext context) {
        resource = context.getRoot()
                .getStore(ExtensionContext.Namespace.GLOBAL)
                .getOrComputeIfAbsent(Resource.class, _ -> startCluster(), Resource.class);
    }

    @Override
    public void afterEach(ExtensionContext context) {
        getClient()
                .listMailboxTemplates()
                .join()
                .forEach(template ->
                        getClient().removeMailboxTemplate(template.getGlob()).join());
        getClient()
                .withOptions(CallOptions.DEFAULT.withAllowEmpty(true))
                .deleteMailbox(Selector.of("*"), true)
                .join();
        for (GlobSubscriptionInfo subscription :
                getClient().listGlobSubscriptions().join()) {
            Selector selector = Selector.of(subscription.glob());
            if (subscription.sinkOrigin() == null) {
                getClient()
                        .openExclusiveSubscription(selector, subscription.name())
                        .join()
                        .delete()
                        .join();
            } else {
                getClient().deleteSink(selector, subscription.name()).join();
            }
        }
    }

    private static Resource startCluster() {
        try {
            Path directory = Files.createTempDirectory("postrider-cli-test-");
            LocalCluster cluster = LocalCluster.start(new LocalClusterOptions(directory));
            return new Resource(directory, cluster, PostriderClient.connect(cluster.getOperatorFile()));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
