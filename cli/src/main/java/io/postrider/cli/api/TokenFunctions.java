package io.postrider.cli.api;

import io.postrider.cli.runtime.Arguments;
import io.postrider.cli.runtime.Call;
import io.postrider.cli.runtime.Namespace;
import io.postrider.cli.runtime.Options;
import io.postrider.client.DeviceTokens;
import io.postrider.client.TokenSpec;
import io.postrider.protocol.runtime.DeviceToken;
import io.postrider.server.view.Trees;
import java.util.List;
import java.util.Map;
import org.graalvm.polyglot.Value;
import org.jspecify.annotations.Nullable;

/** The functions for device tokens. */
public final class TokenFunctions {
    private TokenFunctions() {}

    static void defineFunctions(Namespace globals) {
        globals.defineFunction("issueToken", 2, call -> {
            Options options = call.getOptions(1, "send", "subscribe");
            return issueTokens(call, options, List.of(readSpec(call.getString(0, "name"), options)))
                    .getFirst();
        });
        globals.defineFunction(
                "issueTokens",
                2,
                call -> issueTokens(call, call.getOptions(1), Arguments.readList(call.getValue(0), "specs", value -> {
                    Options spec = new Options(value, "spec", List.of("name", "send", "subscribe"));
                    return readSpec(spec.getString("name"), spec);
                })));
        globals.defineFunction(
                "listTokens",
                1,
                call -> call.awaitResult(getTokens(call, call.getOptions(0)).listTokens()).stream()
                        .map(TokenFunctions::describeToken)
                        .toList());
        globals.defineFunction("revokeTokens", 2, call -> {
            DeviceTokens.Revocation result = call.awaitResult(
                    getTokens(call, call.getOptions(1)).revokeTokens(readStrings(call.getValue(0), "namesOrIds")));
            return Trees.createObject("tokenCount", result.tokenCount());
        });
    }

    public static Map<String, @Nullable Object> describeToken(DeviceToken token) {
        return Trees.createObject(
                "id",
                token.formatId(),
                "name",
                token.name(),
                "send",
                token.send(),
                "subscribe",
                token.subscribe(),
                "issuedAtMs",
                token.issuedAtMs());
    }

    private static List<?> issueTokens(Call call, Options options, List<TokenSpec> specs) {
        return call.awaitResult(getTokens(call, options).issueTokens(specs)).stream()
                .map(issued -> {
                    Map<String, @Nullable Object> description = describeToken(issued.token());
                    description.put("token", issued.secret());
                    return description;
                })
                .toList();
    }

    private static DeviceTokens getTokens(Call call, Options options) {
        return call.getRuntime().getClient().getTokens().withOptions(options.getCallOptions());
    }

    private static TokenSpec readSpec(String name, Options options) {
        return new TokenSpec(
                name,
                readStrings(options.findValue("send"), "send"),
                readStrings(options.findValue("subscribe"), "subscribe"));
    }

    private static List<String> readStrings(@Nullable Value value, String parameterName) {
        if (value == null) {
            return List.of();
        }
        return value.isString()
                ? List.of(value.asString())
                : Arguments.readList(value, parameterName, element -> Arguments.readString(element, parameterName));
    }
}
