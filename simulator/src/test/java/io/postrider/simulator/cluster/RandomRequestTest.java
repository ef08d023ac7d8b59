package io.postrider.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.ClusterResponse;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.DirectoryResponse;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Role;
import io.postrider.protocol.topology.Membership;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.harness.SimulatedClient;
import io.postrider.simulator.harness.SimulatedNode;
import io.postrider.simulator.scenario.Transmissions;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Sends well-formed requests with arbitrary components. The property {@code requestSeedCount} extends the search. */
class RandomRequestTest {
    /** Nothing, an unknown tag, 1, {}, an array and an object that contain themselves, a typed array and an error. */
    private static final List<String> HEX_VALUES =
            List.of("", "7f", "81", "0e00", "0b011102", "0e030701611105", "130504feff0100", "1507054572726f720000");

    private static final GroupCode VALID_CODE =
            HandlerRuntime.defineGroup("a", "1").code();
    private static final GroupCode LARGE_CODE =
            HandlerRuntime.defineGroup("a", "1".repeat(5000)).code();

    private final Random random = new Random(0);
    private String mailbox;
    private MailboxLocation location;

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("requestSeedCount", 2));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void noRequestHaltsANodeOrHarmsOtherMailboxes(int seed) {
        random.setSeed(seed);
        ClusterFixture fixture = ClusterFixture.startMachines(seed, 3);
        fixture.createMailboxes(fixture.cluster.getMachines());
        List<SimulatedClient> clients =
                List.of(fixture.cluster.addClient(Role.DEVICE), fixture.cluster.addClient(Role.OPERATOR));
        for (int index = 0; index < 4000; index++) {
            if (index % 100 == 0) {
                createMailbox(fixture, "random/" + index);
            }
            SimulatedClient client = chooseElement(clients);
            Request request = generateRequest();
            sendRequest(fixture, client, request);
            if (request instanceof DataRequest.Execute execute) {
                executeWithTickets(client, execute);
            } else if (request instanceof DirectoryRequest.Create create) {
                createWithTicket(client, create);
            }
            fixture.runFor(2);
        }
        fixture.runFor(10_000);
        assertThat(fixture.cluster.getNodes()).allMatch(SimulatedNode::isRunning);
        fixture.assertMessagesRetained();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void noRequestOfANodeHaltsOrHangsTheCatalog(int seed) {
        random.setSeed(seed);
        ClusterFixture fixture = ClusterFixture.startMachines(seed, 3);
        fixture.createMailboxes(fixture.cluster.getMachines());
        createMailbox(fixture, "random");
        SimulatedClient client = fixture.cluster.addClient(Role.NODE);
        for (int index = 0; index < 500; index++) {
            sendRequest(fixture, client, (Request) generateValue(ClusterRequest.CatalogRequest.class));
            fixture.runFor(2);
        }
        fixture.runFor(10_000);
        assertThat(fixture.cluster.getNodes()).allMatch(SimulatedNode::isRunning);
        CompletableFuture<Response> response = new CompletableFuture<>();
        client.router().callShard(ShardIds.CATALOG, new ClusterRequest.ReadTopology(0), response::complete);
        assertThat(fixture.await(response)).isInstanceOf(ClusterResponse.TopologyChanges.class);
        fixture.assertMessagesRetained();
    }

    @Test
    void falseListOfVotersLeavesAShardReachable() {
        ClusterFixture fixture = ClusterFixture.startMachines(1, 5);
        createMailbox(fixture, "rig");
        List<NodeInfo> falseVoters = fixture.cluster.getMachines().stream()
                .filter(machine ->
                        !fixture.listReplicaMachines(location.shardId()).contains(machine))
                .map(ClusterFixture::getInfo)
                .toList();
        Request report =
                new ClusterRequest.ReportMembership(new Membership(location.shardId(), 1000, falseVoters, List.of()));
        CompletableFuture<Response> response = new CompletableFuture<>();
        fixture.cluster.addClient(Role.NODE).router().callUntilAvailable(ShardIds.CATALOG, report, response::complete);
        fixture.await(response);
        fixture.runFor(30_000);

        assertThatCode(() -> fixture.describeMailbox("rig")).doesNotThrowAnyException();
    }

    private void createMailbox(ClusterFixture fixture, String name) {
        fixture.await(fixture.getOperator().createMailbox(name, Target.ANY));
        CompletableFuture<Response> response = new CompletableFuture<>();
        fixture.getClient()
                .router()
                .callShard(
                        ShardIds.getDirectoryShard(name),
                        new DirectoryRequest.LookUp(List.of(name)),
                        response::complete);
        mailbox = name;
        location = ((DirectoryResponse.Locations) fixture.await(response))
                .results()
                .getFirst()
                .location();
    }

    private void createWithTicket(SimulatedClient client, DirectoryRequest.Create create) {
        int shardId = ShardIds.getDirectoryShard(mailbox);
        client.router().callShard(shardId, create, response -> {
            if (response instanceof DirectoryResponse.TicketIssued issued) {
                client.router().callShard(shardId, Transmissions.addTicket(create, issued), _ -> {});
            }
        });
    }

    /** A change reaches the log only with a ticket, which a single frame lacks. */
    private void executeWithTickets(SimulatedClient client, DataRequest.Execute execute) {
        for (DataRequest.OperationGroup group : execute.groups()) {
            for (DataRequest.Item item : group.items()) {
                if (group.operation() instanceof Operation.Deduplicated && item.mailboxId() == location.mailboxId()) {
                    Cancellable call = client.router()
                            .getOperations()
                            .executeAt(mailbox, location, item.requestId(), group.operation(), (_, _) -> {});
                    client.router().getLoop().schedule(100, TimeUnit.MILLISECONDS, call::cancel);
                }
            }
        }
    }

    private Request generateRequest() {
        return random.nextBoolean()
                ? (Request) generateValue(Request.class)
                : new DataRequest.Execute(List.of(new DataRequest.OperationGroup(
                        (Operation) generateValue(Operation.class),
                        List.of(new DataRequest.Item(
                                location.mailboxId(), new RequestId(random.nextLong(1, Long.MAX_VALUE), 1), 0)))));
    }

    private void sendRequest(ClusterFixture fixture, SimulatedClient client, Request request) {
        // These would legitimately prevent the test's own calls.
        if (request instanceof ClusterRequest.PutController || request instanceof ClusterRequest.RecoverReplica) {
            return;
        }
        int shardId = random.nextInt(8) == 0
                ? (int) generateValue(int.class)
                : switch (request) {
                    case ClusterRequest _ -> ShardIds.CATALOG;
                    case DirectoryRequest _ ->
                        ShardIds.getDirectoryShard(chooseElement(List.of(mailbox, mailbox + "/new")));
                    default -> location.shardId();
                };
        Slice frame = RequestFrame.CODEC.encode(new RequestFrame(random.nextLong(), shardId, request));
        List<NodeInfo> nodes =
                fixture.cluster.getNodes().stream().map(SimulatedNode::getInfo).toList();
        for (NodeInfo node : nodes) {
            boolean isRelayed = random.nextInt(4) == 0;
            client.endpoint()
                    .getPeer(isRelayed ? chooseElement(nodes) : node, shardId)
                    .send(
                            FrameType.REQUEST,
                            isRelayed
                                    ? RequestFrame.CODEC.encode(
                                            new RequestFrame(0, shardId, new ClusterRequest.Relay(node.id(), frame)))
                                    : frame);
        }
    }

    private Object generateComponent(AnnotatedType type) {
        if (type.isAnnotationPresent(Nullable.class) && random.nextBoolean()) {
            return null;
        }
        return type instanceof AnnotatedParameterizedType list
                ? Stream.generate(() -> generateComponent(list.getAnnotatedActualTypeArguments()[0]))
                        .limit(chooseElement(List.of(0, 1, 1, 2)))
                        .toList()
                : generateValue((Class<?>) type.getType());
    }

    private Object generateValue(Class<?> type) {
        if (type.isEnum()) {
            return chooseElement(Arrays.asList(type.getEnumConstants()));
        }
        return switch (type.getSimpleName()) {
            case "boolean" -> random.nextBoolean();
            case "int", "Integer" ->
                chooseElement(List.of(
                        0,
                        0,
                        1,
                        -1,
                        1000,
                        location.shardId(),
                        location.shardId() + 1,
                        Integer.MIN_VALUE,
                        Integer.MAX_VALUE));
            case "long", "Long" ->
                chooseElement(List.of(0L, 1L, -1L, location.mailboxId(), Long.MIN_VALUE, Long.MAX_VALUE));
            case "double" -> chooseElement(List.of(0.0, 0.5, -1.0, Double.NaN, Double.POSITIVE_INFINITY));
            case "String" ->
                chooseElement(List.of(
                        "",
                        "a",
                        "a",
                        "*",
                        "site-0",
                        "\0[",
                        "é".repeat(300),
                        mailbox,
                        mailbox + "/new",
                        LARGE_CODE.computeKey()));
            case "byte[]" -> HexFormat.of().parseHex(chooseElement(HEX_VALUES));
            case "Slice" -> Slice.of((byte[]) generateValue(byte[].class));
            case "GroupCode" ->
                random.nextBoolean()
                        ? VALID_CODE
                        : chooseElement(List.of(LARGE_CODE, LARGE_CODE.toReference(), generateRecord(type)));
            default -> generateRecord(chooseElement(listMembers(type).toList()));
        };
    }

    private Object generateRecord(Class<?> type) {
        List<RecordComponent> components = List.of(type.getRecordComponents());
        try {
            return type.getConstructor(
                            components.stream().map(RecordComponent::getType).toArray(Class<?>[]::new))
                    .newInstance(components.stream()
                            .map(component -> generateComponent(component.getAnnotatedType()))
                            .toArray());
        } catch (InvocationTargetException _) {
            // The decoder calls the same constructor, so a node never sees these components.
            return generateRecord(type);
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError("cannot construct " + type.getName(), exception);
        }
    }

    private static Stream<Class<?>> listMembers(Class<?> type) {
        return type.isSealed()
                ? Arrays.stream(type.getPermittedSubclasses()).flatMap(RandomRequestTest::listMembers)
                : Stream.of(type);
    }

    private <T> T chooseElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
