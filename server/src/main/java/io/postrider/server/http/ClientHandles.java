package io.postrider.server.http;

import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.rpc.ClientId;
import io.postrider.protocol.runtime.Principal;
import io.postrider.transport.TokenSigner;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** The text form of client ids. It is signed, because timers would wait for a client on a shard that does not exist. */
record ClientHandles(TokenSigner signer) {
    String formatClientId(int shardId, long key, Principal principal) {
        String text = shardId + "." + Long.toHexString(key);
        Slice content = Slice.of((text + "." + principal.getName()).getBytes(StandardCharsets.UTF_8));
        return text + "." + signer.computeSignature("CLIENT", content);
    }

    @Nullable
    ClientId parseOptionalClientId(Parameters parameters) {
        return parameters.contains("clientId") ? parseClientId(parameters) : null;
    }

    ClientId parseClientId(Parameters parameters) {
        String text = parameters.getText("clientId");
        String[] parts = text.split("\\.", 3);
        try {
            if (parts.length == 3) {
                ClientId client = new ClientId(Integer.parseInt(parts[0]), Long.parseUnsignedLong(parts[1], 16), false);
                if (TokenSigner.areEqual(
                        formatClientId(client.shardId(), client.key(), parameters.principal()), text)) {
                    return client;
                }
            }
        } catch (NumberFormatException _) {
            // Reported like a wrong signature.
        }
        throw Parameters.createInvalidArgument("clientId is not a value that POST /v1/channels returned to this token");
    }
}
