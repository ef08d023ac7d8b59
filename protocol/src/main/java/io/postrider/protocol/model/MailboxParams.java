package io.postrider.protocol.model;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The params of one mailbox in a batch of creations that share the rest of their groups.
 *
 * @param groups one for each group of the batch
 * @param specHash replaces that of the batch; the directory's leader sets it
 */
public record MailboxParams(List<GroupParams> groups, long specHash) {
    /** The components are those of {@link GroupSpec}. */
    public record GroupParams(byte @Nullable [] params, boolean hasOrderedParams) {}

    public static MailboxParams of(List<GroupSpec> specs) {
        return new MailboxParams(
                specs.stream()
                        .map(spec -> new GroupParams(spec.params(), spec.hasOrderedParams()))
                        .toList(),
                0);
    }

    public static List<GroupSpec> removeParams(List<GroupSpec> specs) {
        return specs.stream().map(spec -> spec.withParams(null, false)).toList();
    }

    /** Returns {@code specs} with these params. */
    public List<GroupSpec> completeGroups(List<GroupSpec> specs) {
        return IntStream.range(0, specs.size())
                .mapToObj(index ->
                        specs.get(index).withParams(groups.get(index).params, groups.get(index).hasOrderedParams))
                .toList();
    }

    public long getByteCount() {
        return groups.stream()
                .mapToLong(group -> group.params == null ? 0 : group.params.length)
                .sum();
    }
}
