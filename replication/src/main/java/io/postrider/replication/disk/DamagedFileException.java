package io.postrider.replication.disk;

import java.io.IOException;

/** A file was read successfully, and its content is invalid. Any other I/O error says nothing about the content. */
public final class DamagedFileException extends IOException {
    private static final long serialVersionUID = 1;

    public DamagedFileException(String message) {
        super(message);
    }
}
