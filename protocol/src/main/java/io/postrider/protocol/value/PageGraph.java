package io.postrider.protocol.value;

import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.model.BriefcaseChange.KeyChange;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.List;

/** The page ids of one {@link PagedBriefcase} and the references between its pages. */
public final class PageGraph {
    private static final int ROOT_ID = 0;

    private final Int2ObjectOpenHashMap<int[]> targetIdsByPageId = new Int2ObjectOpenHashMap<>(0);
    private final Int2IntOpenHashMap referenceCountsByPageId = new Int2IntOpenHashMap(0);

    /** Adds a committed page. It must not throw for a damaged one, which only fails the group that loads it. */
    public void addCommittedPage(int id, byte[] page) {
        try {
            putPage(id, PagedBriefcase.listTargetIds(page));
        } catch (MalformedDataException _) {
            putPage(id, IntArrays.EMPTY_ARRAY);
        }
    }

    /**
     * Throws {@link MalformedDataException} if one of {@code pages} is malformed, or if the change leaves a reference to a page
     * that does not exist. The graph is then invalid.
     */
    public void applyChange(List<KeyChange> pages) {
        for (KeyChange page : pages) {
            int id = Integer.parseInt(page.key());
            if (page.value() == null) {
                removePage(id);
            } else {
                putPage(id, PagedBriefcase.listTargetIds(page.value()));
            }
        }
        checkPageExists(ROOT_ID);
        ValueReader reader = new ValueReader();
        for (KeyChange page : pages) {
            int id = Integer.parseInt(page.key());
            if (page.value() != null) {
                PagedBriefcase.checkPage(page.value(), reader, this::checkPageExists);
            }
            if (referenceCountsByPageId.containsKey(id)) {
                checkPageExists(id);
            }
            for (int targetId : targetIdsByPageId.getOrDefault(id, IntArrays.EMPTY_ARRAY)) {
                checkPageExists(targetId);
            }
        }
    }

    private void checkPageExists(int id) {
        if (!targetIdsByPageId.containsKey(id)) {
            throw new MalformedDataException("briefcase has no page " + id);
        }
    }

    private void putPage(int id, int[] targetIds) {
        for (int targetId : targetIds) {
            referenceCountsByPageId.addTo(targetId, 1);
        }
        releaseReferences(targetIdsByPageId.getOrDefault(id, IntArrays.EMPTY_ARRAY));
        targetIdsByPageId.put(id, targetIds.length == 0 ? IntArrays.EMPTY_ARRAY : targetIds);
    }

    private void removePage(int id) {
        releaseReferences(targetIdsByPageId.getOrDefault(id, IntArrays.EMPTY_ARRAY));
        targetIdsByPageId.remove(id);
    }

    private void releaseReferences(int[] targetIds) {
        for (int targetId : targetIds) {
            if (referenceCountsByPageId.addTo(targetId, -1) == 1) {
                referenceCountsByPageId.remove(targetId);
            }
        }
    }
}
