package io.postrider.simulator.scenario;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.Request;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Generates well-formed requests and effects from their record declarations, with plausible and extreme fields. */
final class RandomRequests {
    private static final List<String> COMMON_STRINGS = List.of("a", "b", "c", "d");
    private static final List<String> EXTREME_STRINGS = List.of(
            "",
            "*",
            "**a*",
            "\0",
            "\ud800",
            "\uffff",
            "site-1",
            "allowMove",
            "x".repeat(256),
            "é".repeat(129),
            "x".repeat(70_000));
    private static final List<Long> EXTREME_NUMBERS = List.of(
            -1L,
            -2L,
            1L << 16,
            1L << 31,
            (1L << 31) - 1,
            1L << 32,
            1L << 53,
            Long.MAX_VALUE,
            Long.MAX_VALUE - 1,
            Long.MIN_VALUE,
            Long.MIN_VALUE + 1);

    private final RandomGenerator random;
    private final List<Long> nodeIds;
    private final int dataShardCount;
    private final Map<String, MailboxLocation> locations = new TreeMap<>();
    private long mailboxId;
    private long lastSessionId;

    /** A request and the shard to which it goes. */
    record AddressedRequest(int shardId, Request request) {}

    RandomRequests(RandomGenerator random, List<Long> nodeIds) {
        this.random = random;
        this.nodeIds = nodeIds;
        dataShardCount = nodeIds.size();
    }

    static List<String> listMailboxNames() {
        return COMMON_STRINGS;
    }

    void setLocation(String name, MailboxLocation location) {
        locations.put(name, location);
    }

    AddressedRequest createRequest() {
        String name = pickElement(COMMON_STRINGS);
        int directoryShardId = ShardIds.getDirectoryShard(name);
        MailboxLocation location = locations.getOrDefault(name, new MailboxLocation(1, pickDataShard(), 1));
        mailboxId = location.mailboxId();
        return switch (random.nextInt(16)) {
            case 0 ->
                new AddressedRequest(
                        random.nextInt(ShardIds.FIRST_DATA_SHARD + dataShardCount), createValue(Request.class));
            case 1 -> new AddressedRequest(ShardIds.CATALOG, createValue(ClusterRequest.CatalogRequest.class));
            case 2 -> new AddressedRequest(directoryShardId, createValue(DirectoryRequest.class));
            case 3, 4 -> {
                DirectoryRequest.Create template = createValue(DirectoryRequest.Create.class);
                yield new AddressedRequest(
                        directoryShardId,
                        new DirectoryRequest.Create(
                                random.nextLong(),
                                List.of(new DirectoryRequest.NewMailbox(
                                        name, pickDataShard(), createValue(RequestId.class))),
                                template.groups(),
                                template.controller(),
                                template.ticket()));
            }
            case 5, 6, 7 -> new AddressedRequest(location.shardId(), createValue(DataRequest.Append.class));
            default -> new AddressedRequest(location.shardId(), createValue(DataRequest.Execute.class));
        };
    }

    <T> T createValue(Class<T> type) {
        return type.cast(createField(type, ""));
    }

    private Object createComponent(AnnotatedType type, String name) {
        if (type.isAnnotationPresent(Nullable.class) && random.nextBoolean()) {
            return null;
        }
        if (type instanceof AnnotatedParameterizedType list) {
            return Stream.generate(() -> createComponent(list.getAnnotatedActualTypeArguments()[0], name))
                    .limit(random.nextBoolean() ? 1 : random.nextInt(4))
                    .toList();
        }
        return createField((Class<?>) type.getType(), name);
    }

    private Object createField(Class<?> type, String name) {
        if (type.isSealed()) {
            Class<?> member = pickElement(listMembers(type));
            // A mailbox must live long enough to reach interesting states.
            boolean isDeletion = member == Operation.Delete.class || member == Effect.DeleteMailbox.class;
            return createField(isDeletion && !isExtreme() ? type : member, name);
        }
        if (type.isEnum()) {
            return pickElement(List.of(type.getEnumConstants()));
        }
        return switch (type.getSimpleName()) {
            case "boolean" -> random.nextBoolean();
            case "int", "Integer" -> (int) createNumber(name);
            case "long", "Long" -> createNumber(name);
            case "double" -> isExtreme() ? pickElement(List.of(Double.NaN, -1.0, 1e300)) : random.nextDouble();
            case "String" ->
                name.equals("reference") && !isExtreme()
                        ? ""
                        : pickElement(isExtreme() ? EXTREME_STRINGS : COMMON_STRINGS);
            case "byte[]" -> createBytes();
            case "Slice" -> createRuns();
            case "RequestId" -> isExtreme() ? createRecord(type) : new RequestId(++lastSessionId, 1);
            default -> createRecord(type);
        };
    }

    private static List<Class<?>> listMembers(Class<?> type) {
        return type.isSealed()
                ? Arrays.stream(type.getPermittedSubclasses())
                        .flatMap(member -> listMembers(member).stream())
                        .toList()
                : List.of(type);
    }

    private Object createRecord(Class<?> type) {
        List<RecordComponent> components = List.of(type.getRecordComponents());
        try {
            return type.getConstructor(
                            components.stream().map(RecordComponent::getType).toArray(Class<?>[]::new))
                    .newInstance(components.stream()
                            .map(component -> createComponent(component.getAnnotatedType(), component.getName()))
                            .toArray());
        } catch (ReflectiveOperationException exception) {
            if (exception.getCause() instanceof IllegalArgumentException) {
                // The decoder would refuse these components too.
                return createRecord(type);
            }
            throw new IllegalStateException("cannot create " + type, exception);
        }
    }

    private long createNumber(String name) {
        if (isExtreme()) {
            return pickElement(EXTREME_NUMBERS);
        }
        return switch (name) {
            case "mailboxId" -> mailboxId;
            case "handlerMask" -> Handler.ALL_MASK;
            case "firstSequence" -> random.nextInt(3);
            case "nodeIds", "id" -> pickElement(nodeIds);
            case "shardId", "destinationShardId", "acceptableShardIds" -> pickDataShard();
            default -> random.nextInt(random.nextBoolean() ? 3 : 12);
        };
    }

    private byte[] createBytes() {
        byte[] bytes = new byte[random.nextInt(isExtreme() ? 5000 : 8)];
        random.nextBytes(bytes);
        return bytes;
    }

    private Slice createRuns() {
        ByteWriter runs = new ByteWriter();
        for (int runCount = random.nextInt(8); runCount > 0; runCount--) {
            int messageCount = random.nextInt(12);
            runs.writeLong(createNumber("mailboxId"));
            runs.writeLong(createNumber("firstSequence"));
            runs.writeInt((int) createNumber("channelId"));
            runs.writeInt(corruptRarely(messageCount));
            for (int index = 0; index < messageCount; index++) {
                byte[] body = createBytes();
                runs.writeInt(corruptRarely(body.length));
                runs.writeRaw(body, 0, body.length);
            }
        }
        return runs.toSlice();
    }

    private int corruptRarely(int value) {
        return random.nextInt(100) == 0 ? pickElement(EXTREME_NUMBERS).intValue() : value;
    }

    private boolean isExtreme() {
        return random.nextInt(10) == 0;
    }

    private int pickDataShard() {
        return ShardIds.FIRST_DATA_SHARD + random.nextInt(dataShardCount);
    }

    private <T> T pickElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
