package io.postrider.agent.follow;

import java.util.ArrayList;
import java.util.List;

/**
 * How far a followed file has been sent. It is stored in the same frame as the lines before it.
 *
 * @param fileKey the device and inode of the file that is being read, or empty
 * @param sent the content that has been sent of it
 * @param firstLine identifies a copy that lacks the last lines that were sent
 */
record FilePosition(String fileKey, Prefix sent, Prefix firstLine, Rotation rotation) {
    /** The first {@code length} bytes of a file; see {@link Fingerprinter}. */
    record Prefix(long length, int fingerprint) {
        static final Prefix EMPTY = new Prefix(0, 0);
    }

    /**
     * Which rotated files are sent, or precede the first start.
     *
     * @param fileKeys the sent files that were modified exactly at {@code modifiedAtNs}; earlier ones are all sent
     * @param name the name of the last of them, or empty
     */
    record Rotation(long modifiedAtNs, List<String> fileKeys, String name) {
        boolean coversEntry(OpenFile.Entry entry) {
            return entry.modifiedAtNs() < modifiedAtNs
                    || (entry.modifiedAtNs() == modifiedAtNs && fileKeys.contains(entry.key()));
        }

        Rotation withEntry(OpenFile.Entry entry) {
            if (coversEntry(entry)) {
                return this;
            }
            List<String> keys = new ArrayList<>(entry.modifiedAtNs() == modifiedAtNs ? fileKeys : List.of());
            keys.add(entry.key());
            return new Rotation(entry.modifiedAtNs(), keys, entry.getName());
        }
    }

    static FilePosition createAtStart(Rotation rotation) {
        return new FilePosition("", Prefix.EMPTY, Prefix.EMPTY, rotation);
    }

    long getOffset() {
        return sent.length();
    }
}
