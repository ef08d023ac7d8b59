package io.postrider.server.node.support;

import io.postrider.protocol.codec.Codec;
import io.postrider.protocol.codec.Slice;
import io.postrider.replication.disk.DamagedFileException;
import io.postrider.replication.disk.MetadataFile;
import io.postrider.server.node.config.LoopEnvironment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A value that is saved off the event loop. Only the newest of several waiting values is written. */
public final class StateFile<T> {
    private static final Logger LOGGER = LoggerFactory.getLogger(StateFile.class);
    private static final int RETRY_DELAY_MS = 5000;

    private final LoopEnvironment environment;
    private final MetadataFile file;
    private final Codec<T> codec;
    private final List<Runnable> callbacks = new ArrayList<>();
    private @Nullable T waitingValue;
    private @Nullable T durableValue;
    private boolean isWriting;

    public StateFile(LoopEnvironment environment, String name, Codec<T> codec) {
        this.environment = environment;
        this.codec = codec;
        file = new MetadataFile(environment.disk(), "cluster-" + name);
    }

    /** Blocks. A damaged file counts as absent, because the cluster can supply its content again. */
    public @Nullable T readValue() {
        try {
            Slice content = file.read();
            durableValue = content == null ? null : codec.decode(content);
            return durableValue;
        } catch (DamagedFileException exception) {
            LOGGER.warn("Ignoring a cache: {}", exception.getMessage());
            return null;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Returns the value that was last read or completely written. */
    public @Nullable T getDurableValue() {
        return durableValue;
    }

    public void writeValue(T value) {
        waitingValue = value;
        startWrite();
    }

    /** Runs {@code onDurable} once {@code value} or a later one is durable, and never if that write fails. */
    public void writeValue(T value, Runnable onDurable) {
        callbacks.add(onDurable);
        writeValue(value);
    }

    private void startWrite() {
        T value = waitingValue;
        if (isWriting || value == null) {
            return;
        }
        isWriting = true;
        waitingValue = null;
        List<Runnable> coveredCallbacks = List.copyOf(callbacks);
        callbacks.clear();
        environment.bulkExecutor().execute(() -> {
            try {
                file.write(codec.encode(value));
                environment.loop().execute(() -> {
                    durableValue = value;
                    coveredCallbacks.forEach(Runnable::run);
                    finishWrite();
                });
            } catch (IOException exception) {
                LOGGER.warn("Cannot write {}: {}", file.name(), exception.getMessage());
                environment.loop().execute(() -> {
                    waitingValue = Objects.requireNonNullElse(waitingValue, value);
                    environment.loop().schedule(RETRY_DELAY_MS, TimeUnit.MILLISECONDS, this::finishWrite);
                });
            }
        });
    }

    private void finishWrite() {
        isWriting = false;
        startWrite();
    }
}
