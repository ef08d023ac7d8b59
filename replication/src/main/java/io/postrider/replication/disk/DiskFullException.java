package io.postrider.replication.disk;

import java.io.IOException;

/** A file could not be created or extended for lack of space. Unlike other I/O errors, it is not fatal. */
public final class DiskFullException extends IOException {
    private static final long serialVersionUID = 1;

    public DiskFullException(String message) {
        super(message);
    }
}
