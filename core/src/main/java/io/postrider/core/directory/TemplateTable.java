package io.postrider.core.directory;

import io.postrider.core.directory.DirectoryCommand.PutTemplate;
import io.postrider.core.heap.HeapBudget;
import io.postrider.core.mailbox.MailboxSizes;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Glob;
import io.postrider.protocol.model.MailboxTemplate;
import io.postrider.protocol.rpc.Failure;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The mailbox templates. Each directory shard has all of them, so a lookup of a missing name needs no other shard. */
final class TemplateTable {
    private static final int MAX_TEMPLATE_COUNT = 256;
    private static final long MAX_BYTES = 16 << 20;

    /** A removal is kept, so that a late copy of an earlier change cannot undo it. */
    private static final int MAX_REMOVAL_COUNT = 1024;

    private static final Comparator<String> PRECEDENCE = Comparator.comparingInt(
                    (String glob) -> -glob.replace("*", "").length())
            .thenComparing(Comparator.naturalOrder());

    /** The last change of each glob, oldest first. */
    private final LinkedHashMap<String, PutTemplate> changes = new LinkedHashMap<>();

    private final Map<String, Entry> entries = new TreeMap<>(PRECEDENCE);

    record Entry(Glob glob, MailboxTemplate template, long version) {}

    void applyChange(PutTemplate change) {
        PutTemplate previous = changes.get(change.glob());
        if (previous != null && previous.version() >= change.version()) {
            return;
        }
        changes.putLast(change.glob(), change);
        MailboxTemplate template = change.template();
        if (template != null) {
            entries.put(change.glob(), new Entry(new Glob(change.glob()), template, change.version()));
            return;
        }
        entries.remove(change.glob());
        if (changes.size() - entries.size() > MAX_REMOVAL_COUNT) {
            changes.remove(changes.keySet().stream()
                    .filter(glob -> !entries.containsKey(glob))
                    .findFirst()
                    .orElseThrow());
        }
    }

    /** Returns the match with the most characters other than {@code *}, or null. */
    @Nullable
    Entry findEntry(String name) {
        return entries.values().stream()
                .filter(entry -> entry.glob().matchesName(name))
                .findFirst()
                .orElse(null);
    }

    List<MailboxTemplate> listTemplates() {
        return entries.values().stream().map(Entry::template).toList();
    }

    Collection<PutTemplate> listChanges() {
        return changes.values();
    }

    long measureBytes() {
        return listTemplates().stream()
                .mapToLong(TemplateTable::measureTemplate)
                .sum();
    }

    @Nullable
    Failure checkAddition(MailboxTemplate added, HeapBudget budget) {
        List<MailboxTemplate> others = listTemplates().stream()
                .filter(template -> !template.getGlob().equals(added.getGlob()))
                .toList();
        long byteCount = measureTemplate(added)
                + others.stream().mapToLong(TemplateTable::measureTemplate).sum();
        return others.size() < MAX_TEMPLATE_COUNT && byteCount <= MAX_BYTES
                ? CreationAdmission.checkTableGrowth(budget, byteCount - measureBytes())
                : new Failure(
                        ErrorCode.LIMIT_EXCEEDED,
                        "the cluster would have " + (others.size() + 1) + " templates with " + byteCount
                                + " bytes; the limits are " + MAX_TEMPLATE_COUNT + " and " + MAX_BYTES);
    }

    private static long measureTemplate(MailboxTemplate template) {
        return MailboxSizes.measureSpecs(template.spec().groups())
                + Objects.toString(template.spec().controller(), "").length();
    }
}
