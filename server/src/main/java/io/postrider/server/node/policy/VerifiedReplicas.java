package io.postrider.server.node.policy;

import io.postrider.protocol.codec.Codec;
import io.postrider.protocol.codec.Field;
import io.postrider.server.node.config.LoopEnvironment;
import io.postrider.server.node.support.StateFile;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Saves which replicas of this node count toward a {@link ControllerQuorum}, so that they still do after a restart of the process. */
final class VerifiedReplicas {
    private static final Codec<Content> CODEC = Codec.ofStored(Content.class);

    private final StateFile<Content> file;
    private final Set<Integer> shardIds = ConcurrentHashMap.newKeySet();
    private long controllerVersion;

    /** {@code controllerVersion} exposes a copy of the controllers that has been lost or has not reached the disk. */
    record Content(
            @Field(0) long controllerVersion, @Field(1) List<Integer> shardIds) {}

    VerifiedReplicas(LoopEnvironment environment, long controllerVersion) {
        this.controllerVersion = controllerVersion;
        file = new StateFile<>(environment, "verified-replicas", CODEC);
        Content saved = file.readValue();
        if (saved != null && saved.controllerVersion() <= controllerVersion) {
            shardIds.addAll(saved.shardIds());
        }
    }

    /** Any thread may call this. */
    boolean containsShard(int shardId) {
        return shardIds.contains(shardId);
    }

    void setVerified(int shardId, boolean isVerified) {
        if (isVerified ? shardIds.add(shardId) : shardIds.remove(shardId)) {
            saveContent();
        }
    }

    void setControllerVersion(long version) {
        controllerVersion = version;
        saveContent();
    }

    private void saveContent() {
        file.writeValue(
                new Content(controllerVersion, shardIds.stream().sorted().toList()));
    }
}
