package io.postrider.core.catalog;

import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.runtime.DeviceToken;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The valid device tokens, and the ids of the revoked ones. Tokens are signed, so nodes need only the latter. */
final class TokenTable {
    private static final int MAX_TOKEN_COUNT = 250_000;
    private static final int PAGE_SIZE = 4096;

    private final TreeMap<Long, DeviceToken> tokens =
            new TreeMap<>(Map.of(DeviceToken.SHARED.id(), DeviceToken.SHARED));
    private final LongLinkedOpenHashSet revokedIds = new LongLinkedOpenHashSet();

    Collection<DeviceToken> listTokens() {
        return tokens.values();
    }

    List<DeviceToken> readPage(long fromId) {
        List<DeviceToken> page = new ArrayList<>();
        Iterator<DeviceToken> iterator = tokens.tailMap(fromId).values().iterator();
        while (iterator.hasNext() && page.size() < PAGE_SIZE) {
            page.add(iterator.next());
        }
        return page;
    }

    List<Long> copyRevokedIds() {
        return new LongArrayList(revokedIds);
    }

    @Nullable
    Failure checkAddition(List<DeviceToken> additions) {
        long count = tokens.size()
                + additions.stream()
                        .filter(token -> !tokens.containsKey(token.id()))
                        .count();
        return count <= MAX_TOKEN_COUNT
                ? null
                : new Failure(
                        ErrorCode.LIMIT_EXCEEDED,
                        "the cluster would have " + count + " valid tokens; the limit is " + MAX_TOKEN_COUNT);
    }

    void addToken(DeviceToken token) {
        if (!revokedIds.contains(token.id())) {
            tokens.put(token.id(), token);
        }
    }

    /** Returns whether any of the tokens was not yet revoked. */
    boolean revokeTokens(List<Long> tokenIds) {
        tokenIds.forEach(tokens::remove);
        return revokedIds.addAll(tokenIds);
    }
}
