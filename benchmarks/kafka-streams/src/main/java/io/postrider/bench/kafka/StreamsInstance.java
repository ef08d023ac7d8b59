package io.postrider.bench.kafka;

import io.postrider.bench.peer.PeerTraffic;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.errors.StreamsUncaughtExceptionHandler.StreamThreadExceptionResponse;
import org.apache.kafka.streams.processor.api.ContextualProcessor;
import org.apache.kafka.streams.processor.api.ProcessorContext;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.Stores;

/** The process of one exactly-once Streams instance. Its arguments are the brokers, its state directory and the commit interval. */
public final class StreamsInstance {
    static final String APPLICATION_ID = "peer";

    private static final String STORE = "states";

    private StreamsInstance() {}

    @SuppressWarnings("removal") // The only abstract method of StreamPartitioner is deprecated.
    public static void main(String[] arguments) {
        Topology topology = new Topology()
                .addSource("messages", KafkaCluster.INPUT_TOPIC)
                .addProcessor("handler", Handler::new, "messages")
                .addStateStore(
                        Stores.keyValueStoreBuilder(
                                        Stores.inMemoryKeyValueStore(STORE), Serdes.ByteArray(), Serdes.ByteArray())
                                .withCachingEnabled(),
                        "handler")
                .<byte[], byte[]>addSink(
                        "outputs",
                        KafkaCluster.OUTPUT_TOPIC,
                        (_, key, _, _) -> Optional.of(Set.of(Payloads.getPartition(key))),
                        "handler");
        KafkaStreams streams =
                new KafkaStreams(topology, new StreamsConfig(createSettings(arguments[0], arguments[1], arguments[2])));
        streams.setUncaughtExceptionHandler(_ -> StreamThreadExceptionResponse.REPLACE_THREAD);
        streams.start();
    }

    private static Map<String, ?> createSettings(String bootstrapServers, String stateDirectory, String commitIntervalMs) {
        return Map.ofEntries(
                Map.entry("application.id", APPLICATION_ID),
                Map.entry("bootstrap.servers", bootstrapServers),
                Map.entry("buffered.records.per.partition", 20_000),
                Map.entry("commit.interval.ms", commitIntervalMs),
                Map.entry("consumer.max.partition.fetch.bytes", 4 << 20),
                Map.entry("consumer.max.poll.records", 5000),
                Map.entry("default.key.serde", Serdes.ByteArraySerde.class),
                Map.entry("default.value.serde", Serdes.ByteArraySerde.class),
                Map.entry("num.stream.threads", 4),
                Map.entry("poll.ms", 10),
                Map.entry("processing.guarantee", StreamsConfig.EXACTLY_ONCE_V2),
                Map.entry("producer.batch.size", 256 << 10),
                Map.entry("producer.retry.backoff.ms", 5),
                Map.entry("receive.buffer.bytes", -1),
                Map.entry("replication.factor", 3),
                Map.entry("send.buffer.bytes", -1),
                Map.entry("state.dir", stateDirectory),
                Map.entry("statestore.cache.max.bytes", 256 << 20));
    }

    /** The equivalent of peer.js. */
    private static final class Handler extends ContextualProcessor<byte[], byte[], byte[], byte[]> {
        private static final byte[] INITIAL_STATE = new byte[Payloads.STATE_BYTES];

        @SuppressWarnings("NullAway.Init") // Streams calls init before process.
        private KeyValueStore<byte[], byte[]> states;

        @Override
        public void init(ProcessorContext<byte[], byte[]> context) {
            super.init(context);
            states = context.getStateStore(STORE);
        }

        @Override
        public void process(Record<byte[], byte[]> record) {
            ByteBuffer message = ByteBuffer.wrap(record.value());
            long sequence = message.getLong(Payloads.SEQUENCE);
            double reading = message.getDouble(Payloads.READING);
            ByteBuffer previous = ByteBuffer.wrap(Objects.requireNonNullElse(states.get(record.key()), INITIAL_STATE));
            boolean consecutive = sequence == previous.getLong(Payloads.LAST_SEQUENCE) + 1;
            byte[] state = ByteBuffer.allocate(Payloads.STATE_BYTES)
                    .putLong(Payloads.COUNT, previous.getLong(Payloads.COUNT) + 1)
                    .putDouble(Payloads.SUM, previous.getDouble(Payloads.SUM) + reading)
                    .putLong(Payloads.LAST_SEQUENCE, sequence)
                    .putInt(Payloads.GAP_COUNT, previous.getInt(Payloads.GAP_COUNT) + (consecutive ? 0 : 1))
                    .array();
            states.put(record.key(), state);
            if (reading >= PeerTraffic.OUTPUT_THRESHOLD) {
                byte[] output = Arrays.copyOf(record.value(), Payloads.HEADER_BYTES + state.length);
                System.arraycopy(state, 0, output, Payloads.HEADER_BYTES, state.length);
                context().forward(record.withValue(output));
            }
        }
    }
}
