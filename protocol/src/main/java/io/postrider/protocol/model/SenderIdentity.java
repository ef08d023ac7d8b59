package io.postrider.protocol.model;

import io.postrider.protocol.codec.Field;
import java.util.List;
import java.util.stream.Stream;

/**
 * The sending end of a channel.
 *
 * @param name what handlers see as {@code message.sender}
 * @param generation for a named sender, its generation, which is allocated by the directory or provisional; otherwise a number unique to the sender
 * @param site the sender's site for traffic statistics, or empty
 * @param owner the name of the principal that opened the channel. The shard's leader sets it.
 * @param fencedGenerations in a mailbox's channel, those of earlier instances that {@code generation} does not imply
 */
public record SenderIdentity(
        Kind kind,
        String name,
        long generation,
        String site,
        String owner,
        @Field(5) List<Long> fencedGenerations) {
    /** Allocated generations are below this range, and all are exact in JSON. */
    public static final long MIN_PROVISIONAL_GENERATION = 1L << 52;

    public static final long PROVISIONAL_GENERATION_COUNT = 1L << 51;

    private static final int MAX_FENCED_PROVISIONAL_COUNT = 16;

    public SenderIdentity(Kind kind, String name, long generation, String site, String owner) {
        this(kind, name, generation, site, owner, List.of());
    }

    public SenderIdentity(Kind kind, String name, long generation, String site) {
        this(kind, name, generation, site, "");
    }

    /**
     * A provisional generation is a random number of an instance that could not reach the directory. Each mailbox orders it by its
     * first open there. See journal/design/cut-off-sites.md.
     */
    public static boolean isProvisional(long generation) {
        return generation >= MIN_PROVISIONAL_GENERATION
                && generation - MIN_PROVISIONAL_GENERATION < PROVISIONAL_GENERATION_COUNT;
    }

    /** Returns whether a mailbox that had {@code ownGeneration} and now has {@code currentGeneration} has fenced the former. */
    public static boolean isFencedBy(long ownGeneration, long currentGeneration) {
        return currentGeneration != ownGeneration
                && currentGeneration > (isProvisional(ownGeneration) ? 0 : ownGeneration);
    }

    /** Returns the highest generation of this instance and its predecessors that is not provisional, or 0. */
    public long getOrderedGeneration() {
        return isProvisional(generation)
                ? fencedGenerations.stream()
                        .filter(fenced -> !isProvisional(fenced))
                        .findFirst()
                        .orElse(0L)
                : generation;
    }

    /** Returns whether this holder of a name refuses {@code requested} as an earlier instance. */
    public boolean fencesInstance(SenderIdentity requested) {
        return requested.generation != generation
                && (isProvisional(requested.generation)
                        ? fencedGenerations.contains(requested.generation)
                        : requested.generation <= getOrderedGeneration());
    }

    /** Returns whether {@code requested} is a later instance than this holder of a name. */
    public boolean precedesInstance(SenderIdentity requested) {
        return requested.generation != generation && !fencesInstance(requested);
    }

    /** Returns this instance as the successor of {@code previous}, whose ordered generation stays fenced only if {@code isTrusted}. */
    public SenderIdentity withPredecessor(SenderIdentity previous, boolean isTrusted) {
        Stream<Long> provisional = Stream.concat(Stream.of(previous.generation), previous.fencedGenerations.stream())
                .filter(fenced -> isProvisional(fenced) && fenced != generation)
                .limit(MAX_FENCED_PROVISIONAL_COUNT);
        Stream<Long> ordered =
                isProvisional(generation) && isTrusted ? Stream.of(previous.getOrderedGeneration()) : Stream.empty();
        return new SenderIdentity(
                kind,
                name,
                generation,
                site,
                owner,
                Stream.concat(ordered, provisional).toList());
    }

    /** Also removes {@code fencedGenerations}, which no caller may supply. */
    public SenderIdentity withOwner(String newOwner) {
        return new SenderIdentity(kind, name, generation, site, newOwner);
    }

    /** A named sender fences lower generations of its name. Outbox channels do not expire once used. */
    public enum Kind {
        NAMED,
        UNNAMED,
        OUTBOX
    }
}
