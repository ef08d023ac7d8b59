package io.postrider.bench.kafka;

import io.postrider.bench.load.BackgroundTask;
import io.postrider.bench.load.Gate;
import io.postrider.bench.load.LoadChannel;
import io.postrider.bench.load.LoadGenerator;
import io.postrider.bench.load.OutputRequest;
import io.postrider.bench.load.ZipfTraffic;
import io.postrider.bench.peer.PeerTraffic;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/** Connects the load generator to Kafka: an idempotent producer per sender thread, and a read-committed consumer. */
final class KafkaLoad implements AutoCloseable {
    private final List<KafkaProducer<byte[], byte[]>> producers = new ArrayList<>();
    private final LoadGenerator generator;
    private final BackgroundTask consumerTask;

    KafkaLoad(String bootstrapServers, int keyCount, int threadCount, long seed, Gate gate) {
        List<List<KeyChannel>> channelsByThread = new ArrayList<>();
        SplittableRandom random = new SplittableRandom(seed);
        Callback errorCallback = (metadata, error) -> {
            if (error != null) {
                gate.addViolation("a send to input partition " + metadata.partition() + " failed: " + error);
            }
        };
        for (int threadIndex = 0; threadIndex < threadCount; threadIndex++) {
            KafkaProducer<byte[], byte[]> producer = createProducer(bootstrapServers);
            SplittableRandom senderRandom = random.split();
            producers.add(producer);
            channelsByThread.add(
                    IntStream.iterate(threadIndex, key -> key < keyCount, key -> key + threadCount)
                            .mapToObj(key -> new KeyChannel(key, producer, errorCallback, senderRandom))
                            .toList());
        }
        generator = new LoadGenerator(channelsByThread, ZipfTraffic.createStationary(keyCount), 0, seed, gate);
        consumerTask =
                BackgroundTask.start("output consumer", gate, task -> consumeOutputs(bootstrapServers, gate, task));
    }

    LoadGenerator getGenerator() {
        return generator;
    }

    @Override
    public void close() {
        consumerTask.close();
        producers.forEach(producer -> producer.close(Duration.ZERO));
    }

    private static KafkaProducer<byte[], byte[]> createProducer(String bootstrapServers) {
        Map<String, Object> settings = Map.ofEntries(
                Map.entry("acks", "all"),
                Map.entry("batch.size", 512 << 10),
                Map.entry("bootstrap.servers", bootstrapServers),
                Map.entry("buffer.memory", 256 << 20),
                Map.entry("enable.idempotence", true),
                Map.entry("linger.ms", 25),
                Map.entry("max.request.size", 4 << 20),
                Map.entry("send.buffer.bytes", -1));
        return new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
    }

    private void consumeOutputs(String bootstrapServers, Gate gate, BackgroundTask task) {
        Map<String, Object> settings = Map.ofEntries(
                Map.entry("auto.offset.reset", "earliest"),
                Map.entry("bootstrap.servers", bootstrapServers),
                Map.entry("fetch.max.wait.ms", 20),
                Map.entry("isolation.level", "read_committed"));
        try (KafkaConsumer<byte[], byte[]> consumer =
                new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            consumer.assign(IntStream.range(0, PeerTraffic.PARTITION_COUNT)
                    .mapToObj(partition -> new TopicPartition(KafkaCluster.OUTPUT_TOPIC, partition))
                    .toList());
            while (!task.isStopRequested()) {
                for (ConsumerRecord<byte[], byte[]> record : consumer.poll(Duration.ofMillis(100))) {
                    ByteBuffer output = ByteBuffer.wrap(record.value());
                    ByteBuffer state = output.slice(Payloads.HEADER_BYTES, Payloads.STATE_BYTES);
                    int key = output.getInt(Payloads.KEY);
                    long sequence = output.getLong(Payloads.SEQUENCE);
                    PeerTraffic.checkState(
                            key, sequence, state.getLong(Payloads.COUNT), state.getInt(Payloads.GAP_COUNT), gate);
                    generator.recordOutput(key, sequence, output.getLong(Payloads.SENT_AT), OutputRequest.REGULAR);
                }
            }
        }
    }

    private static final class KeyChannel extends LoadChannel {
        private final KafkaProducer<byte[], byte[]> producer;
        private final Callback errorCallback;
        private final SplittableRandom random;

        KeyChannel(int key, KafkaProducer<byte[], byte[]> producer, Callback errorCallback, SplittableRandom random) {
            super(key, key);
            this.producer = producer;
            this.errorCallback = errorCallback;
            this.random = random;
        }

        @Override
        @SuppressWarnings("FutureReturnValueIgnored") // Both callbacks report errors.
        protected void sendMessage(long intendedMicros, OutputRequest output, @Nullable AckCallback callback) {
            byte[] value = new byte[PeerTraffic.MESSAGE_BYTES];
            random.nextBytes(value);
            ByteBuffer.wrap(value)
                    .putInt(Payloads.KEY, getId())
                    .putInt(Payloads.SENDER_ID, getId() % PeerTraffic.SENDER_COUNT)
                    .putLong(Payloads.SEQUENCE, getSequence())
                    .putDouble(Payloads.READING, PeerTraffic.drawReading(output, random))
                    .putLong(Payloads.SENT_AT, intendedMicros);
            byte[] key = Arrays.copyOf(value, Integer.BYTES);
            producer.send(
                    new ProducerRecord<>(KafkaCluster.INPUT_TOPIC, Payloads.getPartition(key), key, value),
                    callback == null ? errorCallback : (_, error) -> callback.onResult(error));
        }
    }
}
