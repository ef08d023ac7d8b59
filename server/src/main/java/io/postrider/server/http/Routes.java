package io.postrider.server.http;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.runtime.Principal;
import io.postrider.script.resource.TextResources;
import io.postrider.server.http.Authenticator.Access;
import io.postrider.server.view.HistoryViews;
import io.postrider.transport.ClusterFile;
import io.postrider.transport.TokenSigner;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Maps each method and path to its endpoint and to the token that it needs. */
final class Routes {
    private static final int MAX_BULK_ITEMS = 10_000;
    private static final String UPLOT_DIRECTORY = "/META-INF/resources/webjars/uplot/1.6.30/dist/";

    private final Map<String, Map<String, Route>> routesByPath = new HashMap<>();
    private final Authenticator authenticator;
    private final NodeSample nodes;

    /** Reads its parameters and starts its calls. The supplier then waits for them, on a virtual thread. */
    private interface Endpoint {
        Supplier<?> start(Parameters parameters);
    }

    /** An authorized request that still lacks its body. The result is a {@link Reply} or a value to send as JSON. */
    record Invocation(boolean readsBody, Function<JsonNode, Supplier<?>> starter) {}

    private record Route(Access access, Endpoint endpoint) {}

    Routes(ClusterFile cluster, Gateway gateway, NodeMonitor monitor, IntSupplier maxRequestBytes) {
        authenticator = new Authenticator(cluster, monitor);
        nodes = gateway.getNodes();
        addCall(
                "GET",
                "/v1/nodes",
                Access.DEVICE,
                List.of("site", "mailbox", "key"),
                parameters -> nodes.listNodes(parameters)::join);
        TokenSigner signer = new TokenSigner(cluster);
        SendingEndpoints sending = new SendingEndpoints(gateway, signer, maxRequestBytes);
        addCall(
                "POST",
                "/v1/senders",
                Access.DEVICE,
                List.of("sender"),
                parameters -> sending.openSender(parameters)::join);
        addBulkCall(
                "POST", "/v1/channels", SendingEndpoints.OPEN_NAMES, items -> startEach(items, sending::openChannel));
        addBulkCall(
                "DELETE",
                "/v1/channels",
                List.of("channel", "location", "lastSequence", "blockedMs"),
                items -> startEach(items, sending::closeChannel));
        addCall(
                "GET",
                "/v1/channels/outputs",
                Access.DEVICE,
                List.of("channel", "waitMs"),
                parameters -> sending.awaitOutputs(parameters)::join);
        addBulkCall(
                "POST",
                "/v1/channels/promises",
                List.of("channel", "untilMs", "location"),
                items -> startEach(items, sending::promiseTime));
        addBulkCall("POST", "/v1/messages", SendingEndpoints.SEND_NAMES, sending::sendMessages);

        ClientEndpoints clients = new ClientEndpoints(gateway, new ClientHandles(signer));
        addCall(
                "POST",
                "/v1/clients/promises",
                Access.DEVICE,
                List.of("clientId", "answers"),
                parameters -> clients.pollQueries(parameters)::join);
        addCall(
                "DELETE",
                "/v1/clients",
                Access.DEVICE,
                List.of("clientId"),
                parameters -> clients.closeClient(parameters)::join);

        SubscriptionEndpoints reading = new SubscriptionEndpoints(gateway, signer);
        addSubscriptionCall("POST", "", parameters -> reading.openSubscription(parameters)::join);
        addSubscriptionCall("DELETE", "", parameters -> reading.deleteSubscription(parameters)::join);
        addSubscriptionCall("GET", "/messages", reading::pollMessages, "fromOffset", "waitMs");
        addSubscriptionCall(
                "POST", "/acknowledgements", parameters -> reading.acknowledgeOffset(parameters)::join, "offset");

        ReaderEndpoints readers = new ReaderEndpoints(gateway);
        addCall("POST", "/v1/readers", Access.DEVICE, List.of("selector", "name"), readers::openReader);
        addCall("DELETE", "/v1/readers", Access.DEVICE, List.of("readerId"), readers::closeReader);
        addCall("DELETE", "/v1/readers/subscription", Access.DEVICE, List.of("readerId"), readers::deleteSubscription);
        addCall(
                "GET",
                "/v1/readers/messages",
                Access.DEVICE,
                List.of("readerId", "fromIndex", "waitMs"),
                readers::pollMessages);
        addBulkCall(
                "POST",
                "/v1/readers/acknowledgements",
                List.of("mailbox", "name", "leaseId", "offset"),
                items -> startEach(items, readers::acknowledgeOffset));

        QueryEndpoints queries = new QueryEndpoints(gateway);
        StatusEndpoint status = new StatusEndpoint(gateway);
        addCall("GET", "/v1/briefcase", Access.OPERATOR, List.of("mailbox", "group"), queries::getBriefcase);
        addCall(
                "GET",
                "/v1/history",
                Access.OPERATOR,
                Stream.concat(Stream.of("mailbox"), HistoryViews.QUERY_KEYS.stream())
                        .toList(),
                queries::readMessages);
        addCall("GET", "/v1/log", Access.OPERATOR, List.of("mailbox"), queries::readLog);
        addCall("GET", "/v1/mailbox", Access.MONITOR, List.of("mailbox"), queries::describeMailbox);
        addCall("GET", "/v1/mailboxes", Access.MONITOR, List.of("glob", "limit"), queries::listNames);
        addCall("GET", "/v1/status", Access.MONITOR, List.of(), _ -> status::getOverview);
        addCall(
                "GET",
                "/v1/monitor-token",
                Access.OPERATOR,
                List.of(),
                _ -> () -> Map.of("token", cluster.deriveMonitorToken()));
        addRoute(
                "GET",
                "/metrics",
                Access.MONITOR,
                _ -> () -> new Reply(200, "text/plain; version=0.0.4; charset=utf-8", monitor.formatMetrics()));
        addRoute("GET", "/healthz", Access.PUBLIC, _ -> () -> createHealthReply(monitor.isServing()));

        addResource("/", "/web/index.html", "text/html");
        for (String script : List.of("/dashboard.js", "/pages.js", "/charts.js", "/elements.js")) {
            addResource(script, "/web" + script, "text/javascript");
        }
        addResource("/dashboard.css", "/web/dashboard.css", "text/css");
        addResource("/uplot.js", UPLOT_DIRECTORY + "uPlot.esm.js", "text/javascript");
        addResource("/uplot.css", UPLOT_DIRECTORY + "uPlot.min.css", "text/css");
        addResource("/openapi.yaml", "/web/openapi.yaml", "application/yaml");
    }

    Invocation authorizeRequest(HttpRequest request, BooleanSupplier isConnected, ReplyLease lease) {
        QueryStringDecoder uri =
                QueryStringDecoder.builder().semicolonIsNormalChar(true).build(request.uri());
        Map<String, Route> routesByMethod = routesByPath.get(uri.rawPath());
        if (routesByMethod == null) {
            throw new HttpError(404, ErrorCode.INVALID_ARGUMENT.name(), "unknown path " + uri.rawPath());
        }
        Route route = routesByMethod.get(
                request.method().equals(HttpMethod.HEAD)
                        ? "GET"
                        : request.method().name());
        if (route == null) {
            throw new HttpError(
                    405, ErrorCode.INVALID_ARGUMENT.name(), uri.rawPath() + " takes " + routesByMethod.keySet());
        }
        String authorization = request.headers().get(HttpHeaderNames.AUTHORIZATION);
        authenticator.requireAccess(route.access(), authorization);
        boolean isRead = request.method().equals(HttpMethod.GET);
        try {
            Map<String, List<String>> query = uri.parameters();
            // The token may be revoked while the body arrives, or while a poll waits.
            return new Invocation(route.access() != Access.PUBLIC, body -> {
                Principal principal = authenticator.requireAccess(route.access(), authorization);
                Supplier<?> pending =
                        route.endpoint().start(new Parameters(query, body, principal, isConnected, lease));
                return () -> {
                    Object result = pending.get();
                    if (isRead) {
                        authenticator.requireAccess(route.access(), authorization);
                    }
                    return result;
                };
            });
        } catch (IllegalArgumentException exception) {
            throw Parameters.createInvalidArgument("invalid query: " + exception.getMessage());
        }
    }

    /** Adds a request of the API, which refuses parameters other than {@code names}. */
    private void addCall(String method, String path, Access access, List<String> names, Endpoint endpoint) {
        addRoute(method, path, access, parameters -> endpoint.start(parameters.checkNames(names)));
    }

    private void addSubscriptionCall(String method, String suffix, Endpoint endpoint, String... otherNames) {
        List<String> names = new ArrayList<>(SubscriptionEndpoints.NAMES);
        names.addAll(List.of(otherNames));
        addCall(method, "/v1/subscriptions" + suffix, Access.DEVICE, names, endpoint);
    }

    /** An unknown parameter in one item refuses the whole request. */
    private void addBulkCall(
            String method,
            String path,
            List<String> names,
            Function<List<Parameters>, List<CompletableFuture<?>>> starter) {
        addRoute(method, path, Access.DEVICE, allowBulk(items -> {
            items.forEach(item -> item.checkNames(names));
            return starter.apply(items);
        }));
    }

    private void addRoute(String method, String path, Access access, Endpoint endpoint) {
        routesByPath
                .computeIfAbsent(path, _ -> new TreeMap<>())
                .put(method, new Route(access, access == Access.DEVICE ? addHeaders(endpoint) : endpoint));
    }

    private Endpoint addHeaders(Endpoint endpoint) {
        return parameters -> {
            Supplier<?> result = endpoint.start(parameters);
            return () -> Reply.ofJson(200, result.get())
                    .withHeaders(Map.of("postrider-nodes", String.join(",", nodes.getAddresses())));
        };
    }

    private void addResource(String path, String resourcePath, String contentType) {
        byte[] content = TextResources.readText(resourcePath).getBytes(StandardCharsets.UTF_8);
        Reply reply = new Reply(200, contentType + "; charset=utf-8", content);
        addRoute("GET", path, Access.PUBLIC, _ -> () -> reply);
    }

    private static Reply createHealthReply(boolean serving) {
        return Reply.ofJson(serving ? 200 : 503, Map.of("serving", serving));
    }

    /** The refusal of one item becomes its result. */
    static List<CompletableFuture<?>> startEach(
            List<Parameters> items, Function<Parameters, CompletableFuture<?>> starter) {
        List<CompletableFuture<?>> results = new ArrayList<>(items.size());
        for (Parameters item : items) {
            try {
                results.add(starter.apply(item));
            } catch (PostriderException exception) {
                results.add(CompletableFuture.failedFuture(exception));
            }
        }
        return results;
    }

    /** For an array body, runs all items concurrently and answers with a result or an error for each. */
    private static Endpoint allowBulk(Function<List<Parameters>, List<CompletableFuture<?>>> starter) {
        return parameters -> {
            if (!parameters.body().isArray()) {
                return starter.apply(List.of(parameters)).getFirst()::join;
            }
            if (parameters.body().size() > MAX_BULK_ITEMS) {
                throw new PostriderException(
                        ErrorCode.LIMIT_EXCEEDED,
                        "the request has " + parameters.body().size() + " items; the limit is " + MAX_BULK_ITEMS);
            }
            List<Parameters> items = new ArrayList<>();
            for (JsonNode item : parameters.body()) {
                items.add(new Parameters(
                        parameters.query(),
                        item,
                        parameters.principal(),
                        parameters.isConnected(),
                        parameters.lease()));
            }
            List<CompletableFuture<?>> results = starter.apply(items);
            return () -> results.stream()
                    .map(result -> result.handle((value, failure) -> failure == null
                                    ? value
                                    : HttpError.convertFailure(failure).createBody())
                            .join())
                    .toList();
        };
    }
}
