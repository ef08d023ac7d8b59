package io.postrider.replication.disk;

import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.codec.Slice;
import java.io.IOException;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A small file that is replaced atomically and carries a format version and a checksum. All calls block. */
public record MetadataFile(Disk disk, String name) {
    private static final int FORMAT_VERSION = 5;
    private static final int HEADER_BYTES = 8;

    /** Returns null if the file does not exist, and throws if it is damaged or has an unknown format version. */
    public @Nullable Slice read() throws IOException {
        if (!disk.listFiles().contains(name)) {
            return null;
        }
        try (DiskFile file = disk.openFile(name)) {
            byte[] bytes = file.read(0, Math.toIntExact(file.getSize()));
            if (bytes.length < HEADER_BYTES || LittleEndian.getInt(bytes, 0) != computeChecksum(bytes)) {
                throw new DamagedFileException("file " + name + " is damaged: its checksum does not match");
            }
            int version = LittleEndian.getInt(bytes, 4);
            if (version < 1 || version > FORMAT_VERSION) {
                throw new IOException("file " + name + " has format version " + version
                        + ", but this release reads only versions 1 to " + FORMAT_VERSION);
            }
            return new Slice(bytes, HEADER_BYTES, bytes.length - HEADER_BYTES);
        }
    }

    /** Replaces the content durably. After a crash the file has the old or the new content. */
    public void write(Slice content) throws IOException {
        byte[] bytes = new byte[HEADER_BYTES + content.length()];
        LittleEndian.putInt(bytes, 4, FORMAT_VERSION);
        System.arraycopy(content.array(), content.offset(), bytes, HEADER_BYTES, content.length());
        LittleEndian.putInt(bytes, 0, computeChecksum(bytes));
        String temporaryName = name + ".tmp";
        disk.deleteFile(temporaryName);
        try (DiskFile file = disk.openFile(temporaryName)) {
            file.write(0, List.of(Slice.of(bytes)));
            file.sync();
        }
        disk.renameFile(temporaryName, name);
        disk.syncDirectory();
    }

    private static int computeChecksum(byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 4, bytes.length - 4);
        return (int) checksum.getValue();
    }
}
